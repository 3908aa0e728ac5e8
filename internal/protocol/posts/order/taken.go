package order

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Taken is the blobs of a block with their sizes, for asking about many posts. No block may hold a blob twice in one namespace.
type Taken map[takenBlob]int

type takenBlob struct {
	namespace  chain.Namespace
	commitment chain.Hash
	manifest   bool
	mark       chain.Mark
}

// NewTaken returns the set of some blobs.
func NewTaken(refs []chain.BlobRef) Taken {
	t := make(Taken, len(refs))
	t.Add(refs)
	return t
}

// Add takes more blobs.
func (t Taken) Add(refs []chain.BlobRef) {
	for _, ref := range refs {
		t[takenBlob{ref.Namespace, ref.Commitment, ref.Manifest, ref.Mark}] = ref.Size
	}
}

// Overlaps reports whether any of some blobs is taken.
func (t Taken) Overlaps(refs []chain.BlobRef) bool { return slices.ContainsFunc(refs, t.Has) }

// Has reports whether a blob is taken.
func (t Taken) Has(ref chain.BlobRef) bool {
	_, isTaken := t[takenBlob{ref.Namespace, ref.Commitment, ref.Manifest, ref.Mark}]
	return isTaken
}

// SizeOf returns the size of the taken blob that ref repeats, whatever size ref states, or zero if there is none.
func (t Taken) SizeOf(ref chain.BlobRef) int {
	return t[takenBlob{ref.Namespace, ref.Commitment, ref.Manifest, ref.Mark}]
}
