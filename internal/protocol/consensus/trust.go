package consensus

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/draft"
)

// This file has the rule by which a header gets its prevote before its rows are here. The header turns it on, by having
// shard roots. No such header is valid yet, so only the model checker runs it. It takes the rows' last two hops off the way
// to a polka. journal/prevote-on-the-header.md has the argument, and what must be built before such headers are allowed.

// Examiner is a [World] that can judge the rows of any header of the height. Without one, no header with shard roots is precommitted.
type Examiner interface {
	// BearsOut reports whether a header's rows, which are held, are valid. All honest validators that can tell must agree.
	BearsOut(*chain.Header) bool
}

// OnTrust reports whether a round's prevotes for a header need no rows. Their polka then shows neither that the rows exist nor that they are valid.
func OnTrust(h *chain.Header, round int) bool {
	return round == 0 && (len(h.ShardRoots) > 0 || draft.Trust > 0)
}

// IsOnTrust reports whether a polka is made of such prevotes. A height has one at most.
func IsOnTrust(p chain.Polka) bool { return !p.IsZero() && OnTrust(p.Header(), p.Round()) }

// HasRows reports whether a header's rows are here, and have been judged if its polka may be on trust.
// A validator needs that to lock on a block, or to propose it again.
func HasRows(w World, h *chain.Header) bool {
	if !OnTrust(h, 0) {
		return w.Holds(h)
	}
	examiner, ok := w.(Examiner)
	return ok && w.Holds(h) && examiner.BearsOut(h)
}

// Signed returns the last step that was signed in the current round.
func (m *Machine) Signed() chain.Step { return m.current.signed }
