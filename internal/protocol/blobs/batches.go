package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

// BatchOf returns how many of a block's blobs are worth coding together. Each batch costs every validator a
// message to every other. But a relay cannot begin before its shard is whole, so a large block goes in several.
func BatchOf(blockBlobs int) int { return max(min(6, blockBlobs), blockBlobs/8) }

// Spread deals those of some blobs that it has not yet in the current round, in rows without posts. It is for a stream that names blobs, not rows.
func (sp *Spreader) Spread(h *pending.Height, blobs []chain.Blob) {
	s := sp.open(h, h.Round())
	blobs = slices.DeleteFunc(slices.Clone(blobs), func(blob chain.Blob) bool {
		defer func() { s.ownBlobs[blob.Commitment()] = true }()
		return s.ownBlobs[blob.Commitment()]
	})
	for len(blobs) > 0 {
		count, bytes := 0, 0
		for ; count < len(blobs) && bytes+blobs[count].Size() <= sp.env.Charter.RowBytes(); count++ {
			bytes += blobs[count].Size()
		}
		sp.Deal(h, BareRow(blobs[:count]...))
		blobs = blobs[count:]
	}
}

// BareRow returns the row in which [Spreader.Spread] deals some blobs.
func BareRow(blobs ...chain.Blob) *chain.Row {
	var refs []chain.BlobRef
	for _, blob := range blobs {
		refs = append(refs, blob.Ref("a"))
	}
	return chain.NewRow(refs, blobs, nil)
}
