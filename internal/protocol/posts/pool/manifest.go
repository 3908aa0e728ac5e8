package pool

import (
	"cmp"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// CheckPieces says whether a block may have a manifest. The pool, the proposer's plan and the judge of a block all go by it.
// sizeOf returns the size of the blob that has a piece's commitment, or zero if the block cannot count on one.
//
// A manifest that is not ready waits for its pieces, unless there is an error: then no block can ever have it, since a commitment fixes its blob's size.
func CheckPieces(ref chain.BlobRef, manifest chain.Blob, sizeOf func(piece chain.BlobRef) int) (ready bool, never error) {
	waits := false
	err := chain.CheckManifest(ref, manifest.Bytes(), func(piece chain.BlobRef) bool {
		size := sizeOf(piece)
		if waits = size == 0; !waits && size != piece.Size {
			never = fmt.Errorf("%w: by its size the piece %s has %d bytes, but that blob has %d", chain.ErrFalseManifest, piece.Commitment, piece.Size, size)
		}
		return size == piece.Size
	})
	if waits {
		return false, nil
	}
	return err == nil, cmp.Or(never, err)
}

// checkManifest returns a [chain.ErrFalseManifest] if some blobs are a manifest that no block can have, even if all its missing pieces come.
func checkManifest(refs []chain.BlobRef, blobs []chain.Blob, sizeOf func(piece chain.BlobRef) int) error {
	if !refs[0].Manifest {
		return nil
	}
	_, never := CheckPieces(refs[0], blobs[0], func(piece chain.BlobRef) int { return cmp.Or(sizeOf(piece), piece.Size) })
	return never
}
