package validator

import (
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// echoes has the nonces that validators have asked to see in a block, at most one of each.
type echoes struct{ wanted []echo }

type echo struct {
	validator int
	nonce     uint64
}

func (e *echoes) ask(validator int, nonce uint64) {
	e.wanted = append(slices.DeleteFunc(e.wanted, func(old echo) bool { return old.validator == validator }), echo{validator, nonce})
	slices.SortFunc(e.wanted, func(a, b echo) int { return a.validator - b.validator })
}

// pick returns the nonce for the child of a block, or zero. That block's hash draws the lot, so that Byzantine nodes who ask all the time cannot crowd anybody out.
func (e *echoes) pick(parent chain.Hash) uint64 {
	if len(e.wanted) == 0 {
		return 0
	}
	return e.wanted[binary.BigEndian.Uint64(parent[:])%uint64(len(e.wanted))].nonce
}

func (e *echoes) committed(h *chain.Header) {
	e.wanted = slices.DeleteFunc(e.wanted, func(old echo) bool { return old.nonce == h.Echo })
}
