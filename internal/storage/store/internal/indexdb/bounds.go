package indexdb

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Link names a header that a later header has as its parent.
type Link struct {
	Height uint64
	Hash   chain.Hash
}

// Span is a run of heights, with both ends included.
type Span struct{ Low, High uint64 }

// Overlaps reports whether any height from low through high is in the span. The zero span has none.
func (s Span) Overlaps(low, high uint64) bool { return s.High > 0 && low <= s.High && s.Low <= high }

// Has reports whether a height is in the span.
func (s Span) Has(height uint64) bool { return s.Overlaps(height, height) }

// Bounds says which heights a store holds. Apart from its [Debt], none of them ever goes back, except that [store.Store.Widen] lowers Kept and the start of Older.
type Bounds struct {
	Tip chain.Anchor
	// Earliest is the first height inside this node's window from which it holds every block, or owes it; 1 on an empty chain.
	Earliest uint64
	// Kept is the first height whose blobs and certificate have not been given up.
	// It trails the window a little, for peers that sync at the window's edge.
	Kept uint64
	// Older is the part of the window that lies before the last fast-forward, of which any block may still be missing: see the store's older.go.
	// Its end stays when the window has passed it. It is zero if this node has never skipped a block that it was to keep.
	// Below a base it reaches above Earliest.
	Older Span
	Debt
}

// Debt is what a store has put off so as to be of use soon: see the store's base.go and past.go. In the end it is zero.
type Debt struct {
	// Lacks is the highest block from Earliest on that is not held, or zero.
	Lacks uint64
	// Unlinked is the heights whose headers are missing. Nothing is known of them, unless a later header shows that they have expired.
	Unlinked Span
	// Unhinted is expired heights whose headers are held, and whose blobs no lookup finds yet.
	Unhinted Span
}

// IsFilling reports whether the store lacks a block of its window, or any header.
func (d Debt) IsFilling() bool { return d.Lacks > 0 || d.Unlinked.High > 0 }

// HidesAny reports whether a lookup would miss the blobs of any block from low through high.
func (d Debt) HidesAny(low, high uint64) bool {
	return d.Unlinked.Overlaps(low, high) || d.Unhinted.Overlaps(low, high)
}

// Linked returns a height if its header is held, and otherwise the next one whose header is.
func (d Debt) Linked(height uint64) uint64 {
	if d.Unlinked.Has(height) {
		return d.Unlinked.High + 1
	}
	return height
}

// Unplaced returns the heights whose blocks cannot be stored yet. A block's place follows from all the headers of its shelf.
func (d Debt) Unplaced() Span {
	if d.Unlinked.High == 0 {
		return Span{}
	}
	return Span{d.Unlinked.Low, d.Unlinked.High | (segfile.HeightsPerShelf - 1)}
}

// Whole returns the first height inside the window from which every block can be read.
func (b Bounds) Whole() uint64 { return max(b.Earliest, b.Lacks+1, b.Unlinked.High+1) }

// Owes reports whether a block is owed, if it is not held.
func (b Bounds) Owes(height uint64) bool { return b.Earliest <= height && height <= b.Lacks }

// Oldest returns the first height inside this node's window, whether or not that block is held.
func (b Bounds) Oldest() uint64 {
	if b.Older.High == 0 || b.Older.Low > b.Older.High {
		return b.Earliest
	}
	return b.Older.Low
}

// UpTo returns what is left of the bounds with an earlier tip.
func (b Bounds) UpTo(tip chain.Anchor) Bounds {
	older := Span{min(b.Older.Low, tip.Height), min(b.Older.High, tip.Height-1)}
	return Bounds{tip, min(b.Earliest, tip.Height), min(b.Kept, tip.Height), older, Debt{min(b.Lacks, older.High), b.Unlinked, b.Unhinted}}
}
