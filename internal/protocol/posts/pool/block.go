package pool

import "github.com/barge-chain/barge/chain"

// block is a committed one, for asking about many posts.
type block struct {
	charter  *chain.Charter
	header   *chain.Header
	places   map[chain.BlobRef]int // without their sizes, as [chain.BlobRef.Repeats] compares them
	receipts []chain.Receipt       // nil until one is needed
	weight   int
	commons  int // of that weight
	isFull   bool
}

func newBlock(charter *chain.Charter, w World, h *chain.Header) *block {
	b := &block{
		charter: charter, header: h, places: make(map[chain.BlobRef]int, len(h.Blobs)),
		weight: charter.WeightOf(h.Blobs), isFull: w.Shares().IsFull(h),
	}
	for i, ref := range h.Blobs {
		if _, isRegistered := w.Registry().Lookup(ref.Namespace); !isRegistered {
			b.commons += charter.Weight(ref.Size)
		}
		ref.Size = 0
		b.places[ref] = i
	}
	return b
}

func (b *block) find(ref chain.BlobRef) (index int, found bool) {
	ref.Size = 0
	index, found = b.places[ref]
	return index, found
}

// sizeOf returns the size of the blob that ref repeats, or zero if the block has none.
func (b *block) sizeOf(ref chain.BlobRef) int {
	if index, found := b.find(ref); found {
		return b.header.Blobs[index].Size
	}
	return 0
}

func (b *block) overlaps(refs []chain.BlobRef) bool {
	for _, ref := range refs {
		if _, found := b.find(ref); found {
			return true
		}
	}
	return false
}

// receiptsFor returns a receipt for each blob, which is zero unless the block has that blob.
func (b *block) receiptsFor(refs []chain.BlobRef) []chain.Receipt {
	if b.receipts == nil {
		b.receipts = b.charter.Receipts(b.header)
	}
	receipts := make([]chain.Receipt, len(refs))
	for i, ref := range refs {
		if index, found := b.find(ref); found {
			receipts[i] = b.receipts[index]
		}
	}
	return receipts
}

// hadRoomFor reports whether the block could have taken a post too.
func (b *block) hadRoomFor(post *Post) bool {
	return !b.isFull && b.weight+b.charter.WeightOf(post.Pending()) <= b.charter.MaxBlockBytes()
}

// owedRoomTo reports whether an honest proposer would have taken a post. A rollup's goes before most of the commons.
func (b *block) owedRoomTo(post *Post, isRegistered bool) bool {
	return b.hadRoomFor(post) || isRegistered && 2*b.commons > b.weight && b.commons >= post.weight
}
