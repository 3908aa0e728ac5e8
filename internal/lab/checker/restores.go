package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// Restore lets a validator's whole machine be put back, once, to before the height. That happens as soon as it has precommitted a block in round 0, and
// runs in which it does not are left out: it would then forget no lock, and the search would be far larger.
// The others remember nothing that it has signed, and all of that may still arrive.
type Restore struct {
	Validator int
	// Unheard never answers it. So its wait can end only by the rule of the proved third, or by the operator.
	Unheard int
}

// putBack boots on an empty disk, with a start that is not proved.
func (t *turn) putBack() {
	t.runner.disk.frames, t.held, t.restored = nil, 0, true
	t.bootWith(voter.Start{Restored: t.runner.HasNotes, FromBackup: t.runner.FromBackup})
	t.changed = true
	t.run()
}

func (c Config) restoreOf(self int8) *Restore {
	if i := slices.IndexFunc(c.Restored, func(r Restore) bool { return r.Validator == int(self) }); i >= 0 {
		return &c.Restored[i]
	}
	return nil
}

func (s *search) awaitsRestore(l *local) bool { return s.restoreOf(l.self) != nil && !l.restored }

// isBesideRestores reports whether a search with restores leaves out a validator's state. It does if that is to be put back and can no
// longer lock in round 0. It also leaves out nil prevotes and nil precommits of the last round, which add to no quorum for a block.
func (s *search) isBesideRestores(l *local) bool {
	last := l.signed.Latest()
	isNil := last.Step.IsVote() && last.Digest.IsZero()
	if s.awaitsRestore(l) {
		return l.round() > 0 || isNil
	}
	return s.Restored != nil && isNil && (last.Step == chain.Prevote || last.Round == s.Rounds-1)
}

// putBack restores a validator whose time has come, and reports whether there is one.
func (s *search) putBack(at state, visit visitor) bool {
	for self := range s.living(at) {
		if id := at.locals[self]; s.awaitsRestore(s.locals[id]) && s.locals[id].voter.LockProof() != nil {
			s.apply(at, self, s.move(id, nil, putBack), visit)
			return true
		}
	}
	return false
}

// vouchings returns the move in which a validator that waits gets the others' answers.
func (s *search) vouchings(at state, self int8) []*move {
	id := at.locals[self]
	if s.locals[id].voter.Handshake().IsProved() {
		return nil
	}
	var answers []message
	for peer := range s.living(at) {
		if peer != self && int(peer) != s.restoreOf(self).Unheard {
			answers = append(answers, s.vouchOf(at.locals[peer], self)...)
		}
	}
	return []*move{s.move(id, answers, handshake)}
}

// vouchOf returns a peer's real answer to a start that is not proved.
func (s *search) vouchOf(peer localID, asker int8) []message {
	t := s.begin(peer)
	reply := t.voter.Handshake().Answer(int(asker), &wire.RecoveryRequest{Start: 1}, nil)
	parts := []message{{kind: answer, from: t.self}}
	if reply.Proved != nil {
		parts = append(parts, message{kind: vouch, from: t.self, round: int8(reply.Proved.Round)})
	}
	if reply.Restored {
		parts = append(parts, message{kind: noted, from: t.self})
	}
	if reply.Polka != nil {
		parts = append(parts, t.name(&wire.Quorum{Proof: *reply.Polka}, int(asker)))
	}
	return parts
}

// resume has the operator excuse all whose answers a validator lacks.
func (t *turn) resume() {
	h := t.voter.Handshake()
	if w := h.Waiting(); w != nil && !t.done {
		var everybody chain.Set
		for v := range validators {
			everybody.Add(v)
		}
		t.changed = h.Resume(chain.Resume{Starts: []chain.Start{{Validator: int(t.self), Nonce: w.Nonce}}, Without: everybody}) || t.changed
		t.run()
	}
}

func (s *search) hasRestored(at state) bool {
	return slices.ContainsFunc(at.locals[:], func(id localID) bool { return id != 0 && s.locals[id].restored })
}

// isHarmless reports whether a statement may be signed again. An open or a pass has no digest, so it conflicts with nothing.
// A search in which the operator resumes without notes is meant to fail, and goes on until it has found a fork.
func (t *turn) isHarmless(s chain.Statement) bool {
	return t.restored && (s.Step == chain.Open || s.Step == chain.Pass || t.runner.Resumes && !t.runner.HasNotes)
}
