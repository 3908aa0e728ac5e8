// Package ahead holds the certified headers above a follower's tip, and reads them together with its store.
//
// A certificate shows that a quorum has a block's blobs on disk, so a receipt needs nothing else. The block is not committed
// at this node for all that. Its headers are only in memory, and no bound of the store counts them.
package ahead

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// Run is certified headers without a gap, of which the first follows a block of the store. It is never changed, so any goroutine may read it.
type Run []*Header

// Header is one of a [Run].
type Header struct {
	chain.Certified
	// BearsOnCharter says that it has a document, or lies where a charter is pending.
	BearsOnCharter bool

	anchor chain.Anchor

	// These are made when they are first needed.
	indexed, grown sync.Once
	first          map[chain.Hash]int // the index of each commitment's first blob
	trees          *chain.Paths
	positions      atomic.Pointer[chain.Positions]
}

// With returns r and the header that follows it.
func (r Run) With(c chain.Certified) Run {
	h := c.Header()
	bears := h.Charter.IsPending() || slices.ContainsFunc(h.Blobs, chain.BlobRef.IsDocument)
	return append(slices.Clip(r), &Header{Certified: c, BearsOnCharter: bears, anchor: h.Anchor()})
}

func (h *Header) paths() *chain.Paths {
	h.grown.Do(func() { h.trees = h.Header().Paths() })
	return h.trees
}

// Above returns the part of r that is above a height.
func (r Run) Above(height uint64) Run {
	if len(r) == 0 || height < r[0].anchor.Height {
		return r
	}
	return r[min(height-r[0].anchor.Height+1, uint64(len(r))):]
}

// At returns the header at a height, or nil.
func (r Run) At(height uint64) *Header {
	if rest := r.Above(height - 1); len(rest) > 0 && rest[0].anchor.Height == height {
		return rest[0]
	}
	return nil
}

// Head returns the last header, or a store's tip if that is no lower.
func (r Run) Head(tip chain.Anchor) chain.Anchor {
	if len(r.Above(tip.Height)) == 0 {
		return tip
	}
	return r[len(r)-1].anchor
}

// Blobs returns how many the headers list.
func (r Run) Blobs() (count int) {
	for _, h := range r {
		count += len(h.Header().Blobs)
	}
	return count
}

// find returns the index of the last blob with a commitment that matches. A blob that the header skips is not found.
func (h *Header) find(commitment chain.Hash, matches func(chain.BlobRef) bool) (index int, found bool) {
	h.indexed.Do(func() {
		h.first = make(map[chain.Hash]int, len(h.Header().Blobs))
		for i, ref := range slices.Backward(h.Header().Blobs) {
			h.first[ref.Commitment] = i
		}
	})
	first, isListed := h.first[commitment]
	for i, refs := len(h.Header().Blobs)-1, h.Header().Blobs; isListed && i >= first; i-- {
		if refs[i].Commitment == commitment && matches(refs[i]) {
			return i, true
		}
	}
	return 0, false
}
