package store

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Spares returns those blobs of a block that are damaged in their own place and intact in another, for [Store.PutSome].
// It reads no blob that was committed only once, but for a registry, which is also a document.
// It notes in nowhere the bytes that are intact in no place, and does not look for those again.
func (s *Store) Spares(height uint64, nowhere map[chain.Hash]bool) ([]chain.Blob, error) {
	return read(s, func() (spares []chain.Blob, err error) {
		h, err := s.ledger.Header(height)
		if err != nil {
			return nil, err
		}
		for i, ref := range h.Blobs {
			if nowhere[ref.Commitment] {
				continue
			}
			own, ownIsDamaged := Placement{Height: height, Index: i}, false
			if document, ok := s.spareDocument(ref, own); ok {
				spares = append(spares, document)
				continue
			}
			found, err := s.findOtherPlacement(ref.Commitment, own, func(p Placement) bool {
				if !ownIsDamaged {
					if _, err := s.placed(own); !Repairable(err) {
						return true
					}
					ownIsDamaged = true
				}
				b, err := s.placed(p)
				if err == nil {
					spares = append(spares, b)
				}
				return err == nil
			})
			if err != nil {
				return nil, err
			}
			nowhere[ref.Commitment] = !found
		}
		return spares, s.fuse.Err()
	})
}

// findOtherPlacement visits where else than at one place some bytes were committed, from the tip down to [Bounds.Kept], until one suits.
func (s *Store) findOtherPlacement(c chain.Hash, own Placement, suits func(Placement) bool) (found bool, err error) {
	bounds := s.Bounds()
	err = s.copies(byBytes(c), bounds.Tip.Height, func(at uint64, _ int) (bool, error) {
		if at < bounds.Kept {
			return false, nil
		}
		all, err := s.placements(at, indexdb.NoIndex, byBytes(c))
		found = slices.ContainsFunc(all, func(p Placement) bool { return (p.Height != own.Height || p.Index != own.Index) && suits(p) })
		return !found, err
	})
	return found, err
}
