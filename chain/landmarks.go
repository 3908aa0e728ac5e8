package chain

import "iter"

// A header names two earlier ones besides its parent: the last whose height is a multiple of each of these.
// So a path from a block to any ancestor takes at most 127 + 511 headers, and one more for each 65,536 heights.
const NearStride, FarStride = 128, 1 << 16

// Landmarks are the hashes of those two, the near one first. One is zero if there is no such block,
// or if a header of version 0, which names only its parent, has come since.
type Landmarks [2]Hash

var strides = [len(Landmarks{})]uint64{NearStride, FarStride}

// landmarksAfter returns those of a block's child.
func landmarksAfter(parent Anchor) Landmarks {
	marks := parent.Landmarks
	for i, stride := range strides {
		if parent.Height > 0 && parent.Height%stride == 0 {
			marks[i] = parent.Hash
		}
	}
	return marks
}

// Ancestor is a block that a later header names.
type Ancestor struct {
	Height uint64
	Hash   Hash
}

// Ancestors yields those that b names, the parent first and then downward. Two may be the same.
func (b *Brief) Ancestors() iter.Seq[Ancestor] {
	return func(yield func(Ancestor) bool) {
		parent := b.Height - 1
		if !yield(Ancestor{parent, b.Parent}) {
			return
		}
		for i, hash := range b.Landmarks {
			if !hash.IsZero() && !yield(Ancestor{parent - parent%strides[i], hash}) {
				return
			}
		}
	}
}

// Toward returns the next step of the shortest path from b down to a lower height.
func (b *Brief) Toward(height uint64) (next Ancestor) {
	for a := range b.Ancestors() {
		if a.Height >= height {
			next = a
		}
	}
	return next
}
