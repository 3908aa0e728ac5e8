package signer

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// This file keeps a node that was taken over from leaving a [Server] with a record that the next node cannot use.

// mostVouched is above what a node vouches for under any charter.
const mostVouched = max(256, 4*chain.MaxRowsPerBlock)

// allowsFloor reports whether a record's floor may be some height, which the chain will soon have passed.
func (r *record) allowsFloor(floor, certified uint64) bool {
	return floor <= max(r.floor, r.Height(), certified+uncertifiedHeights)
}

// checkBounds refuses an entry that goes further than the chain, is too large, or takes a promise back.
func (v *Server) checkBounds(r *record, e entry) error {
	switch {
	case e.era != nil || e.under != nil:
		return refuse("only an order changes its era, and only the chain its charter")
	case !reaches(e.height(), r.Height(), v.certified):
		return refuse("it has been at height %d, and has seen no commit that leads to height %d", r.Height(), e.height())
	case e.floor != nil && !r.allowsFloor(*e.floor, v.certified):
		return refuse("it has seen no commit that leads to a floor at height %d", *e.floor)
	case e.floor != nil && *e.floor < r.floor && !v.isRecovering(*e.floor+1):
		return refuse("it signs nothing through height %d: to lower that, %s", r.floor, askTheOperator)
	case e.loss != nil && e.loss.Recovered > max(r.loss.Recovered, r.floor+2):
		return refuse("a recovery covers two heights above the floor, and not height %d", e.loss.Recovered)
	case e.vouched != nil && len(e.vouched.rows) > mostVouched:
		return refuse("it keeps at most %d rows on its list", mostVouched)
	}
	return nil
}

// dropForgeries checks the others' signatures in the record, for which there is no time while the chain waits for a vote.
// A node would be banned for passing a false one on, and would stop at a false polka.
func (s *Signer) dropForgeries() {
	isForged := func(observed chain.Statement) bool { return s.charter.VerifyStatement(observed) != nil }
	for i := range s.Observations.memories {
		memory := s.Observations.Of(i)
		if all := memory.Statements(); slices.ContainsFunc(all, isForged) {
			*memory, s.replacesLog = Memory{}, true
			for _, genuine := range slices.DeleteFunc(all, isForged) {
				memory.add(genuine)
			}
		}
	}
	for i := range s.own {
		if lock := s.own[i].lock; lock != nil && lock.Polka != nil && s.charter.Governs(lock.At.Height) {
			if _, err := s.charter.CertifyPolka(*lock.Polka); err != nil {
				s.own[i].lock, s.replacesLog = &Lock{At: lock.At, Digest: lock.Digest}, true
			}
		}
	}
}
