package connector

import (
	"context"

	"github.com/barge-chain/barge/chain"
)

// HasReached reports whether the chain has a block at a height. It says no only on a quorum's word from after the call,
// and yes only after [Backend.Vouch]. While no new block can be had, a host's stored blocks tell.
func (h *Host) HasReached(ctx context.Context, height uint64) (bool, error) {
	if err := h.Vouch(ctx); err != nil {
		return false, h.Failure(err)
	}
	if h.StalledFor() > 0 && len(h.known(ctx, height)) > 0 {
		return true, nil
	}
	latest, err := h.Latest(ctx)
	if err == nil && height > latest.Height { // Another host may have confirmed that block already.
		var last chain.Proof
		last, err = h.Confirm(ctx)
		latest = last.Header
	}
	if err == nil {
		return height <= latest.Height, nil
	} else if len(h.known(ctx, height)) > 0 {
		return true, nil
	}
	return false, h.Failure(err)
}
