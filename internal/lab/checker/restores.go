package checker

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// Restore lets a validator's whole machine be put back, once, to before the height. That happens after it has precommitted a block.
// The others remember nothing that it has signed, and all of that may still arrive.
type Restore struct {
	Validator int
	// Unheard never answers it. So its wait can end only by the rule of the proved third.
	Unheard int
}

// putBack boots on an empty disk, with a start that is not proved.
func (t *turn) putBack() {
	t.runner.disk.frames, t.held, t.restored = nil, 0, true
	t.bootWith(voter.Start{})
	t.changed = true
	t.run()
}

// restores returns the moves of a validator that may be put back: that itself, and afterwards the answers to its wait.
func (s *search) restores(at state, self int8) []*move {
	i := slices.IndexFunc(s.Restored, func(r Restore) bool { return r.Validator == int(self) })
	id := at.locals[self]
	switch l := s.locals[id]; {
	case i < 0:
	case !l.restored && l.voter.LockProof() != nil:
		return []*move{s.move(id, nil, putBack)}
	case !voter.IsProved(l.voter):
		var answers []message
		for peer := range s.living(at) {
			if peer != self && int(peer) != s.Restored[i].Unheard {
				answers = append(answers, s.vouchOf(at.locals[peer], self)...)
			}
		}
		return []*move{s.move(id, answers, handshake)}
	}
	return nil
}

// vouchOf returns a peer's real answer to a start that is not proved.
func (s *search) vouchOf(peer localID, asker int8) []message {
	t := s.begin(peer)
	reply := t.voter.Answer(int(asker), &wire.Recall{Start: 1}, nil)
	parts := []message{{kind: answer, from: t.self}}
	if reply.Proved != nil {
		parts = append(parts, message{kind: vouch, from: t.self, round: int8(reply.Proved.Round)})
	}
	if reply.Polka != nil {
		parts = append(parts, t.name(&wire.Quorum{Proof: *reply.Polka}, int(asker)))
	}
	return parts
}

func (s *search) hasRestored(at state) bool {
	return slices.ContainsFunc(at.locals[:], func(id localID) bool { return id != 0 && s.locals[id].restored })
}

// isHarmless reports whether a statement may be signed again. An open or a pass has no digest, so it conflicts with nothing.
func (t *turn) isHarmless(s chain.Statement) bool {
	return t.restored && (s.Step == chain.Open || s.Step == chain.Pass)
}
