package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// boot makes a new Voter from what is on the disk.
func (t *turn) boot() { t.bootWith(voter.Start{Proved: true}) }

func (t *turn) bootWith(start voter.Start) {
	record, err := t.runner.openSigner(t.self)
	if t.fail(err); err == nil {
		t.voter, t.asked = voter.New(t.runner.forge.Charter, record, t.runner.forge.height, start), 0
	}
}

// restart boots, and has everybody answer with the statements in the batch.
func (t *turn) restart() {
	var own []chain.Statement
	for _, m := range t.batch {
		own = append(own, t.runner.forge.statement(m.from, m.round, m.step, m.block).Statement())
	}
	t.boot()
	t.hearAll(own)
}

// cross boots a validator that has been running since before the charter. Unless it is the newcomer, it has signed the last block under another index.
func (t *turn) cross() {
	f := t.runner.forge
	if key := f.Keys[t.self]; f.before.IndexOfVoter(key.Public()) >= 0 {
		old := must(signer.Open(f.before.Charter, key, t.runner.disk, nil))
		must(old.Vote(chain.Position{Height: f.height - 1, Step: chain.Precommit}, chain.Hash{1}))
	}
	t.bootWith(voter.Start{Fresh: true})
	t.hearAll(nil)
}

func (t *turn) hearAll(own []chain.Statement) {
	for peer := range validators {
		if question := t.voter.Handshake().Question(peer); question != nil {
			_, err := t.voter.Handshake().TakeResponse(peer, &wire.RecoveryResponse{Nonce: question.Nonce, Own: own})
			t.fail(err)
		}
	}
	t.run()
}

// loseAndRecover loses the blobs or the whole disk, and has the operator run barge recover.
// The validator signs nothing in between, so all of it can be one move.
func (t *turn) loseAndRecover() {
	t.held = 0
	if t.event == wipe {
		t.runner.disk.frames = nil
		t.boot()
		t.shakeHands()
	}
	if !t.done && t.voter.Handshake().Recover(t, t.runner.namedLost()) {
		t.shakeHands()
	}
}

// namedLost returns whose answers a recovery does without: the liar's, or else those of whoever is silent.
func (r *runner) namedLost() (lost chain.Set) {
	for v := range validators {
		if r.Liar == Nobody || v == r.Liar {
			lost.Add(v)
		}
	}
	return lost
}

// shakeHands gives the Voter the answers in the batch.
//
// With a liar, the Voter must be content with the answer of every honest validator. A recovery that
// goes on without one counts as a second fault, which four validators do not bear, so that move is left out.
func (t *turn) shakeHands() {
	f := t.runner.forge
	for _, m := range t.batch {
		if m.kind == statement {
			t.deliver(m)
		}
	}
	for _, a := range t.batch {
		question := t.voter.Handshake().Question(int(a.from))
		if a.kind != answer || question == nil {
			continue
		}
		reply := &wire.RecoveryResponse{Nonce: question.Nonce}
		for _, m := range t.batch {
			switch {
			case m.kind == recalled && m.to == a.from:
				reply.Own = append(reply.Own, f.statement(m.from, m.round, m.step, m.block).Statement())
			case m.kind == vouch && m.from == a.from:
				reply.Proved = &wire.Reach{Height: f.height, Round: int(m.round)}
			case m.kind == noted && m.from == a.from:
				reply.Restored = true
			case m.kind == report && m.from == a.from:
				reply.Polka = new(f.polka(t.notIn(m.since), m.since, m.block).Proof())
				t.offerBlobs(m)
			}
		}
		_, err := t.voter.Handshake().TakeResponse(int(a.from), reply)
		t.fail(err)
		if liar := t.runner.Liar; liar != Nobody && int(a.from) != liar && t.voter.Handshake().Question(int(a.from)) != nil {
			t.changed, t.done = false, true
		}
	}
	t.run()
}

// notIn returns whom to leave out of a polka in an answer. A vote shows that its signer has come to a
// round, and the handshake depends on that, so one that is still behind must not stand in for a signer.
func (t *turn) notIn(round int8) int8 {
	for _, a := range t.batch {
		opened := func(m message) bool { return m.kind == statement && m.from == a.from && m.round >= round }
		if a.kind == answer && int(a.from) != t.runner.Liar && round > 0 && !t.restored && !slices.ContainsFunc(t.batch, opened) {
			return a.from
		}
	}
	return t.self
}

// restarts returns what comes of a restart if the others have seen nothing that the validator signed, and if they have seen it all.
func (s *search) restarts(id localID) []*move {
	var own []message
	for _, signed := range s.locals[id].signed.Statements() {
		m := s.forge.name(signed)
		m.kind = recalled
		own = append(own, m)
	}
	return []*move{s.move(id, nil, restart), s.move(id, own, restart)}
}

// answerOf returns a peer's real answer to a validator all of whose statements have reached it, and the sign of its round.
func (s *search) answerOf(peer, asker localID) []message {
	if known, ok := s.answers[[2]localID{peer, asker}]; ok {
		return known
	}
	t, l := s.begin(peer), s.locals[asker]
	for _, own := range l.signed.Statements() {
		t.deliver(s.forge.name(own))
	}
	reply := t.voter.Handshake().Answer(int(l.self), &wire.RecoveryRequest{}, nil)
	parts := []message{{kind: answer, from: t.self}}
	if t.round() > 0 {
		parts = append(parts, message{kind: statement, from: t.self, round: t.round(), step: chain.Open})
	}
	for _, own := range reply.Own {
		m := s.forge.name(own)
		m.kind, m.to = recalled, t.self
		parts = append(parts, m)
	}
	if reply.Polka != nil {
		parts = append(parts, t.name(&wire.Quorum{Proof: *reply.Polka}, int(l.self)))
	}
	s.answers[[2]localID{peer, asker}] = parts
	return parts
}

// handshakes returns the moves in which a validator is answered. The liar stays silent, or shows any polka or
// none. Without a liar one honest validator may stay silent instead, until the network is timely.
func (s *search) handshakes(at state, self int8, e event) (moves []*move) {
	try := func(silent int8, lie ...message) {
		for peer, id := range at.locals {
			if id != 0 && int8(peer) != self && int8(peer) != silent {
				lie = append(lie, s.answerOf(id, at.locals[self])...)
			}
		}
		if m := s.move(at.locals[self], lie, e); m.acts() && !slices.ContainsFunc(moves, m.equals) {
			moves = append(moves, m)
		}
	}
	try(self)
	if s.Liar == Nobody {
		for silent := range int8(validators) {
			if !at.isTimely() {
				try(silent)
			}
		}
		return moves
	}
	lie := message{kind: answer, from: int8(s.Liar)}
	open := message{kind: statement, from: lie.from, round: s.locals[at.locals[self]].round(), step: chain.Open}
	try(self, lie, open)
	for _, p := range polkasIn(s.sets.members[at.sent]) {
		try(self, lie, open, message{kind: report, from: lie.from, to: self, block: p.block, since: p.round, blobs: p.blobs})
	}
	return moves
}
