package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// scan is a search of the archive's blocks for one blob.
type scan struct {
	done   chan struct{}
	height uint64
}

type scanKey struct {
	era        chain.Era
	commitment chain.Hash
}

// HeightOf returns a height at which the chain has a blob that was posted since the last order, or else since any. It returns zero if it finds none.
// The search goes on after ctx has ended, and serves a later call. It begins only for a blob that the store has.
func (a *Archive) HeightOf(ctx context.Context, commitment chain.Hash) uint64 {
	if _, err := a.loadBlob(ctx, commitment); err != nil {
		return 0
	}
	key := scanKey{a.client.Era(), commitment}
	entry, isOld := a.scans.LoadOrStore(key, &scan{done: make(chan struct{})})
	s := entry.(*scan)
	if !isOld {
		go func() {
			defer close(s.done)
			if s.height = (checker{a}).find(context.WithoutCancel(ctx), commitment); s.height == 0 {
				a.scans.Delete(key)
			}
		}()
	}
	select {
	case <-s.done:
		return s.height
	case <-ctx.Done():
		return 0
	}
}

func (c checker) find(ctx context.Context, commitment chain.Hash) uint64 {
	order, _ := c.client.Genesis().Obeyed()
	held, ref := c.snapshot().Held, chain.BlobRef{Namespace: c.namespace, Commitment: commitment}
	since := Range{order.Height + 1, everyHeight.To}
	for blocks, err := range c.walk(ctx, slices.Concat(held.within(heights{since}), held.without(since))...) {
		if err != nil && !errors.Is(err, ErrLacks) {
			break
		}
		if slices.ContainsFunc(blocks, func(b Block) bool { return b.names(ref) && c.Proves(ctx, b) }) {
			return blocks[0].Header().Height
		}
	}
	return 0
}
