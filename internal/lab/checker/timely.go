package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// turnTimely returns the state in which the network has just turned timely. The mortal validator dies at
// that moment: to die sooner is no different from being slow. Of all that was sent before,
// only what the validators send again on a new session is sure to arrive.
func (s *search) turnTimely(at state) state {
	var sure []message
	for _, id := range at.locals {
		if id != 0 {
			at.target = max(at.target, s.locals[id].round())
		}
	}
	if s.Mortal != Nobody {
		at.locals[s.Mortal] = 0
	}
	for _, id := range at.locals {
		if id != 0 {
			sure = append(sure, s.resent(id)...)
		}
	}
	for range 1 + s.SpareRounds {
		for at.target++; at.locals[s.proposer(int(at.target))] == 0; at.target++ {
		}
	}
	at.recovered = false
	return s.record(at, nil, sure)
}

func (s *search) resent(id localID) []message {
	if _, ok := s.resends[id]; !ok {
		t := s.begin(id)
		for peer := range validators {
			for _, m := range t.resend(t.voter, peer) {
				s.resends[id] = append(s.resends[id], t.name(m, peer))
			}
		}
	}
	return s.resends[id]
}

// sureOf returns the honest messages that must reach a validator before any timer fires.
func (s *search) sureOf(at state, self int8) []message {
	l := s.locals[at.locals[self]]
	return s.sets.members[s.sets.filter(at.sure, func(m message) bool {
		return m.round >= l.round() && (m.kind == proposal || m.from != self) && (m.kind != report || m.to == self)
	})]
}

// expandTimely visits what can follow a state once the network is timely. Messages still
// arrive in any order, and the liar's at any time, but a timer fires only when no honest
// message has anything left to cause. It returns a failure if nothing can follow without the liar.
func (s *search) expandTimely(at state, visit visitor) (failure string) {
	var sure [validators][]message
	var armed [validators][consensus.Timers]bool
	var urgent, reports, timers [validators][]*move
	for self := range s.living(at) {
		sure[self] = s.sureOf(at, self)
		m := s.move(at.locals[self], sure[self], nothing)
		if m.decided != 0 {
			return ""
		}
		if armed[self] = m.armed; m.acts() {
			urgent[self] = append(urgent[self], m)
		}
		if s.Rebooted == nil && s.locals[at.locals[self]].voter.Handshake().Asking() {
			urgent[self] = append(urgent[self], s.handshakes(at, self, handshake)...)
		}
	}
	waiting, reporting := isEmpty(urgent), false
	for self := range s.living(at) {
		for timer := range consensus.Timers {
			if !waiting || !armed[self][timer] {
				continue
			}
			if m := s.move(at.locals[self], sure[self], event(timer)); m.acts() {
				timers[self], reporting = append(timers[self], m), reporting || timer == consensus.Reports
			}
		}
		if waiting {
			reports[self] = s.lateReports(at, self, sure[self])
		}
	}
	if waiting && isEmpty(timers) {
		return "progress is broken: every honest message has arrived, and no timer will end the wait"
	}
	for self := range s.living(at) {
		round := s.locals[at.locals[self]].round()
		honest := at.locals[s.proposer(int(round))] != 0
		var optional []*move
		if !s.Quiet {
			optional = slices.Concat(s.possibleMoves(at.locals[self], at.sent), s.hearings(at, self))
		}
		optional = slices.DeleteFunc(optional, func(m *move) bool {
			// The wait for reports ends on all that has arrived, not on a part.
			return m.event == event(consensus.Reports) || honest && (m.event == giveUpEarly || m.rejects() && round > at.lastUntimely(s.Config))
		})
		for _, m := range slices.Concat(urgent[self], timers[self], reports[self], optional) {
			if !m.event.isTimer() || waiting && !(reporting && outlastsReports(m.event, int(round))) {
				s.apply(at, self, m, visit)
			}
		}
	}
	return ""
}

// lastUntimely returns the last round that may have begun before the network turned timely, or
// is the liar's. An honest header of a later round arrives in time to be judged valid.
func (at state) lastUntimely(c Config) int8 {
	round := at.target
	for range c.SpareRounds {
		for round--; at.locals[c.proposer(int(round))] == 0; round-- {
		}
	}
	return round - 1
}

// lateReports returns what can come of the wait for reports if the liar adds any polka to the honest ones.
func (s *search) lateReports(at state, self int8, sure []message) (moves []*move) {
	if s.Liar == Nobody {
		return nil
	}
	id := at.locals[self]
	batch := append(slices.Clip(sure), message{kind: statement, from: int8(s.Liar), round: s.locals[id].round(), step: chain.Open})
	if !s.move(id, batch, nothing).armed[consensus.Reports] {
		return nil
	}
	moves = append(moves, s.move(id, batch, event(consensus.Reports)))
	for _, p := range polkasIn(s.sets.members[at.sent]) {
		moves = append(moves, s.move(id, append(slices.Clip(batch), p), event(consensus.Reports)))
	}
	return moves
}

// outlastsReports reports whether a timer is longer than the longest wait for reports, which begins no later.
func outlastsReports(e event, round int) bool {
	// In a later round the waits for votes end no sooner than that for a proposal would.
	isWait := e == event(consensus.Proposal) || e == event(consensus.Prevotes) || e == event(consensus.Precommits)
	return isWait && timing.ReproposalTimeout(round) > timing.ReportsTimeout(round)+timing.FetchTimeout(round)
}

func isEmpty(moves [validators][]*move) bool {
	return !slices.ContainsFunc(moves[:], func(of []*move) bool { return len(of) > 0 })
}
