package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// reboots returns the moves in which a validator starts without proof. Two that wait at once need every answer, which the liar can refuse.
func (s *search) reboots(at state, self int8) []*move {
	id := at.locals[self]
	waits := func(id localID) bool { return id != 0 && !s.locals[id].voter.Handshake().IsProved() }
	if !slices.Contains(s.Rebooted, int(self)) || s.locals[id].restored || slices.ContainsFunc(at.locals[:], waits) {
		return nil
	}
	if s.HearsAll {
		return []*move{s.move(id, nil, putBack), s.move(id, nil, reboot)}
	}
	return []*move{s.move(id, nil, putBack)}
}

// hearAtOnce has a validator get answers before anything else happens, and reports whether one has. That holds for the first answers after
// a reboot, since to get them later is like rebooting later. It also holds on a timely network, where slower answers would only add passes.
func (s *search) hearAtOnce(at state, visit visitor) bool {
	for self := range s.living(at) {
		if s.Rebooted == nil || !at.isTimely() && s.locals[at.locals[self]].voter.Handshake().Confirmed() || s.hearing(at, self, self, true) == nil {
			continue
		}
		for _, m := range s.hearings(at, self) {
			s.apply(at, self, m, visit)
		}
		return true
	}
	return false
}

// forgetsDecision reports whether a move ends a wait, and leaves the validator free to vote against a block that was decided with its precommit.
func (s *search) forgetsDecision(at state, self int8, m *move) bool {
	if s.Rebooted == nil || m.to == 0 {
		return false
	}
	l := s.locals[m.to]
	if s.locals[at.locals[self]].voter.Handshake().IsProved() || !l.voter.Handshake().IsProved() || l.voter.LockProof() != nil {
		return false
	}
	return slices.ContainsFunc(l.signed.Statements(), func(own chain.Statement) bool {
		return own.Step == chain.Precommit && slices.Contains(s.sets.members[at.sent], message{kind: commit, block: s.forge.block(own.Digest)})
	})
}

// noteShown remembers the latest polka in the answers to a wait.
func (t *turn) noteShown(m message) {
	if t.restored && (t.runner.Trust || t.runner.Rebooted != nil) && (t.shown.kind != polka || m.since > t.shown.round) {
		t.shown = message{kind: polka, round: m.since, block: m.block}
	}
}

// hearings returns the moves in which a validator that has rebooted gets answers. Until the network is timely, the last honest one
// is silent and no rows follow the answers, though they may come by themselves. With [Config.HearsAll], all may answer sooner.
func (s *search) hearings(at state, self int8) (moves []*move) {
	if s.Rebooted == nil || !s.locals[at.locals[self]].voter.Handshake().Asking() {
		return nil
	}
	try := func(silent int8, rows bool) {
		if silent == self || s.Liar == Nobody { // Otherwise it would have no quorum.
			moves = append(moves, s.hearing(at, self, silent, rows)...)
		}
		if s.Liar != Nobody {
			moves = append(moves, s.hearing(at, self, silent, rows, s.vouchOfLiar(at, self)...)...)
		}
	}
	if at.isTimely() || s.HearsAll {
		try(self, true)
	}
	if !at.isTimely() {
		others := slices.DeleteFunc(slices.Collect(s.living(at)), func(peer int8) bool { return peer == self })
		if try(others[len(others)-1], false); s.HearsAll {
			try(self, false)
		}
	}
	return moves
}

// hearing returns the move, if it has any effect, in which the liar's answer and the real ones of all others but one arrive.
func (s *search) hearing(at state, self, silent int8, rows bool, lie ...message) []*move {
	id := at.locals[self]
	if !s.locals[id].voter.Handshake().Asking() {
		return nil
	}
	var answers []message
	for peer := range s.living(at) {
		if peer != self && peer != silent {
			answers = append(answers, s.answerToWait(at.locals[peer], id)...)
		}
	}
	if !rows {
		answers = withoutBlobs(answers)
	}
	if m := s.move(id, append(lie, answers...), handshake); m.acts() {
		return []*move{m}
	}
	return nil
}

// answerToWait returns a peer's real answer to a validator's real question.
func (s *search) answerToWait(peer, asker localID) []message {
	key := [2]localID{peer, asker}
	if _, ok := s.answers[key]; !ok {
		s.answers[key] = nil
		if question := s.begin(asker).voter.Handshake().Question(int(s.locals[peer].self)); question != nil {
			s.answers[key] = s.vouchOf(peer, s.locals[asker].self, question)
		}
	}
	return s.answers[key]
}

// vouchOfLiar has the liar vouch, and show the latest polka that it could be locked on. Its rows may follow, or not.
// It denies no polka and no round, since a restored validator that is lied to in that way counts as a second fault.
func (s *search) vouchOfLiar(at state, asker int8) []message {
	liar := int8(s.Liar)
	word, lock := message{kind: vouch, from: liar}, message{since: chain.NoRound}
	for _, m := range s.sets.members[at.sent] {
		switch {
		case m.kind == statement && m.step >= chain.Precommit:
			word.round = max(word.round, m.round+1)
		case m.kind == statement:
			word.round = max(word.round, m.round)
		case m.kind == polka && m.round > lock.since:
			lock = message{kind: report, from: liar, to: asker, block: m.block, since: m.round}
		}
	}
	if lock.kind == report {
		return []message{{kind: answer, from: liar}, word, lock}
	}
	return []message{{kind: answer, from: liar}, word}
}
