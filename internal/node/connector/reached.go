package connector

import (
	"context"
	"sync"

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
	latest, err := h.latestOrConfirmed(ctx, func(latest *chain.Header) bool { return height <= latest.Height })
	if err == nil {
		return latest != nil, nil
	} else if len(h.known(ctx, height)) > 0 {
		return true, nil
	}
	return false, err
}

// Reaching is [Host.HasReached] for a test that all headers from some height on pass. It returns one of those, or nil if there is none yet.
func (h *Host) Reaching(ctx context.Context, ns chain.Namespace, passes func(*chain.Header) bool) (*chain.Header, error) {
	if err := h.Vouch(ctx); err != nil {
		return nil, h.Failure(err)
	}
	stored := sync.OnceValue(func() *chain.Header {
		if height := h.LastStored(); height > 0 {
			if block, err := h.Block(ctx, ns, height); err == nil && passes(block.Header()) {
				return block.Header()
			}
		}
		return nil
	})
	if h.StalledFor() > 0 && stored() != nil {
		return stored(), nil
	}
	latest, err := h.latestOrConfirmed(ctx, passes)
	if err != nil && stored() != nil {
		return stored(), nil
	}
	return latest, err
}

// latestOrConfirmed returns nil if the chain's last header does not pass, on a quorum's word from after the call.
func (h *Host) latestOrConfirmed(ctx context.Context, passes func(*chain.Header) bool) (*chain.Header, error) {
	latest, err := h.Latest(ctx)
	if err == nil && !passes(latest) { // Another host may have confirmed a later block already.
		var last chain.Proof
		last, err = h.Confirm(ctx)
		latest = last.Header
	}
	if err != nil || !passes(latest) {
		return nil, h.Failure(err)
	}
	return latest, nil
}
