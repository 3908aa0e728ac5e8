package indexdb

import "github.com/barge-chain/barge/chain"

// Link names a header that a later header has as its parent.
type Link struct {
	Height uint64
	Hash   chain.Hash
}

// Span is a run of heights, with both ends included.
type Span struct{ Low, High uint64 }

// Bounds says which heights a store holds. None of them ever goes back, except that [store.Store.Widen] lowers Kept and the start of Older.
type Bounds struct {
	Tip chain.Anchor
	// Earliest is the first height inside this node's window from which it holds every block; 1 on an empty chain.
	Earliest uint64
	// Kept is the first height whose blobs and certificate have not been given up.
	// It trails the window a little, for peers that sync at the window's edge.
	Kept uint64
	// Older is the part of the window that lies before the last fast-forward, of which any block may still be missing: see the store's older.go.
	// Its end stays when the window has passed it. It is zero if this node has never skipped a block that it was to keep.
	Older Span
}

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
	return Bounds{tip, min(b.Earliest, tip.Height), min(b.Kept, tip.Height), older}
}
