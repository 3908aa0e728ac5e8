package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// sameness says which blobs count as copies of each other.
type sameness func(a, b chain.BlobRef) bool

func inAnyNamespace(a, b chain.BlobRef) bool { return a.Commitment == b.Commitment }

func inOwnNamespace(a, b chain.BlobRef) bool {
	return inAnyNamespace(a, b) && a.Namespace == b.Namespace
}

// searchCopies returns a function that reports whether the blocks show no later copy than some confirmed one, as of a call's start.
// The first recent copy that it is given starts the search, once the nodes have had [lookAfter] to make that needless.
func (c *Client) searchCopies(ctx context.Context, began time.Time, areCopies sameness) (isLast func(chain.Receipt) bool, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	var once sync.Once
	var last atomic.Uint64
	return func(r chain.Receipt) bool {
		if c.isRecent(r, began) {
			once.Do(func() { go func() { last.Store(c.lastHeightOf(ctx, r, areCopies)) }() })
		}
		height := last.Load()
		return height > 0 && r.Height >= height
	}, stop
}

// lastHeightOf reads every block after a copy's, and returns the height of the last copy, or zero if it fails.
func (c *Client) lastHeightOf(ctx context.Context, r chain.Receipt, areCopies sameness) uint64 {
	if sleep(ctx, lookAfter); ctx.Err() != nil {
		return 0
	}
	tip, err := c.Testified(ctx)
	if err != nil {
		return 0
	}
	last, later := r.Height, max(tip.Header().Height, r.Height)-r.Height
	read := func(ctx context.Context, i int) (chain.Certified, error) { return c.Block(ctx, r.Height+1+uint64(i)) }
	for block, err := range inOrder(ctx, new(window(firstPieces)), int(later), read) {
		if err != nil {
			return 0
		} else if slices.ContainsFunc(block.Header().Blobs, func(ref chain.BlobRef) bool { return areCopies(ref, r.BlobRef) }) {
			last = block.Header().Height
		}
	}
	return last
}
