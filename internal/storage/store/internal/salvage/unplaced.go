package salvage

import (
	"fmt"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// An [Adoption] finds blobs by their bytes, and so meets blocks that the store never held, but of which a blob was posted again.
// Those have lost nothing, and must not keep a search open.

// errNoName means that only the name of a namespace keeps a block from being placed. Any later block may bring that.
var errNoName = fmt.Errorf("%w, and a namespace is forgotten", indexdb.ErrNoRefs)

// doubt is what the files have of a block that cannot be placed.
type doubt struct {
	blobs    []chain.Hash
	nameless bool
}

func (a *Adoption) lacksNames() bool {
	for _, d := range a.unplaced {
		if d.nameless {
			return true
		}
	}
	return false
}

// Unplaced returns the blocks, in order, that the store may have held and of which it has blobs only in the files, or that only lack a name.
// They can become fewer as the store gets more blocks.
func (a *Adoption) Unplaced() ([]uint64, error) {
	return readBy(a.keeper, func() ([]uint64, error) {
		for height, d := range a.unplaced {
			for ; len(d.blobs) > 0; d.blobs = d.blobs[1:] {
				if held, err := a.store.holdsCopy(d.blobs[0]); err != nil {
					return nil, err
				} else if !held {
					break
				}
			}
			if a.unplaced[height] = d; len(d.blobs) == 0 && !d.nameless {
				delete(a.unplaced, height)
			}
		}
		return slices.Sorted(maps.Keys(a.unplaced)), nil
	})
}

// holdsCopy reports whether a block that is held has some bytes.
func (s *Salvager) holdsCopy(c chain.Hash) (held bool, err error) {
	bounds := s.Ledger.Bounds()
	err = s.Index.Hints(indexdb.CommitmentTopic(chain.Trace(c)), bounds.Tip.Height, func(height uint64, _ int) (bool, error) {
		if _, err := s.Ledger.Layout(height); err == nil {
			h, err := s.Ledger.Header(height)
			held = err == nil && slices.ContainsFunc(h.Blobs, func(ref chain.BlobRef) bool { return ref.Commitment == c })
		}
		return !held && height > bounds.Kept, s.Fuse.Err()
	})
	return held, err
}
