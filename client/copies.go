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

// search reads the blocks after a recent copy, to tell whether that was the last as of a call's start.
type search struct {
	begin   func(chain.Receipt) (isRecent bool)
	highest atomic.Uint64 // of the later copies that it has seen
	isWhole atomic.Bool
	changed chan struct{} // gets a value when the search has ended
}

// searchCopies returns a search that starts at the first recent copy that it is given, once the nodes have had [lookAfter] to make that needless.
func (c *Client) searchCopies(ctx context.Context, began time.Time, areCopies sameness) *search {
	s := &search{changed: make(chan struct{}, 1)}
	var once sync.Once
	s.begin = func(r chain.Receipt) bool {
		if !c.isRecent(r, began) {
			return false
		}
		once.Do(func() {
			go func() {
				s.isWhole.Store(c.readCopies(ctx, r, areCopies, s.highest.Store))
				s.changed <- struct{}{}
			}()
		})
		return true
	}
	return s
}

// proves reports whether a confirmed copy is the last.
func (s *search) proves(r chain.Receipt) bool {
	return s.begin(r) && s.isWhole.Load() && r.Height >= s.highest.Load()
}

// readCopies notes the height of each copy after one, in order, and reports whether it has read every block.
func (c *Client) readCopies(ctx context.Context, r chain.Receipt, areCopies sameness, note func(height uint64)) bool {
	if sleep(ctx, lookAfter); ctx.Err() != nil {
		return false
	}
	tip, err := c.Testified(ctx)
	if err != nil {
		return false
	}
	last, err := c.block(ctx, brief, r.Height)
	if err != nil {
		return false
	}
	height, end := r.Height, tip.Header().Height
	take := func(block chain.Certified) {
		if height++; slices.ContainsFunc(block.Header().Blobs, func(ref chain.BlobRef) bool { return areCopies(ref, r.BlobRef) }) {
			note(height)
		}
	}
	if height < end { // A request for each block can take minutes, so that is only for what no stream brings.
		for block := range c.stream(ctx, c.preferred.Load(), whole, last) {
			if take(block.Certified); height == end {
				break
			}
		}
	}
	next := height + 1
	read := func(ctx context.Context, i int) (chain.Certified, error) { return c.Block(ctx, next+uint64(i)) }
	for block, err := range inOrder(ctx, new(window(firstPieces)), int(max(end, height)-height), read) {
		if err != nil {
			return false
		}
		take(block)
	}
	return true
}
