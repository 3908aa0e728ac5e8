package ahead

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Store is a store whose headers, receipts and lookups go on above its tip, through a [Run].
// Its bounds and its blobs' bytes are the store's own.
type Store struct {
	*store.Store
	genesis *chain.Genesis
	run     func() Run
}

// Over takes a function that returns the latest run. That may drop a header only once the store has its block.
func Over(s *store.Store, g *chain.Genesis, run func() Run) *Store { return &Store{s, g, run} }

// above returns the headers that the store lacks. It takes the run first, so that a block which is being committed is in one of the two.
func (s *Store) above() Run {
	if run := s.run(); len(run) > 0 {
		return run.Above(s.Bounds().Tip.Height)
	}
	return nil
}

// Head returns the last certified header.
func (s *Store) Head() chain.Anchor { return s.run().Head(s.Bounds().Tip) }

// Lacks reports whether the block at a height is certified, and not yet in the store.
func (s *Store) Lacks(height uint64) bool { return s.above().At(height) != nil }

// Header is [store.Store.Header].
func (s *Store) Header(height uint64) (*chain.Header, error) {
	if h := s.above().At(height); h != nil {
		return h.Header(), nil
	}
	return s.Store.Header(height)
}

// Brief is [store.Store.Brief].
func (s *Store) Brief(height uint64) (*chain.Brief, error) {
	if h := s.above().At(height); h != nil {
		return h.Header().Brief(), nil
	}
	return s.Store.Brief(height)
}

// BriefProof is [store.Store.BriefProof].
func (s *Store) BriefProof(height uint64) (chain.Proof, error) {
	if h := s.above().At(height); h != nil {
		return chain.Proof{Header: h.Header().Brief().Header(), Certificate: h.Certificate()}, nil
	}
	return s.Store.BriefProof(height)
}

// Ref is [store.Store.Ref].
func (s *Store) Ref(height uint64, index int) (chain.BlobRef, error) {
	h := s.above().At(height)
	if h == nil {
		return s.Store.Ref(height, index)
	} else if err := h.checkIndexes(index); err != nil {
		return chain.BlobRef{}, err
	}
	return h.Header().Blobs[index], nil
}

// Path is [store.Store.Path].
func (s *Store) Path(height uint64, index int) (chain.Path, error) {
	h := s.above().At(height)
	if h == nil {
		return s.Store.Path(height, index)
	} else if err := h.checkIndexes(index); err != nil {
		return chain.Path{}, err
	}
	return h.paths().Of(index), nil
}

// Receipt is [store.Store.Receipt].
func (s *Store) Receipt(height uint64, index int) (chain.Receipt, error) {
	if !s.Lacks(height) {
		return s.Store.Receipt(height, index)
	}
	receipts, err := s.Receipts(height, []int{index})
	if err != nil {
		return chain.Receipt{}, err
	}
	return receipts[0], nil
}

// Receipts is [store.Store.Receipts].
func (s *Store) Receipts(height uint64, indexes []int) ([]chain.Receipt, error) {
	h := s.above().At(height)
	if h == nil {
		return s.Store.Receipts(height, indexes)
	} else if err := h.checkIndexes(indexes...); err != nil {
		return nil, err
	}
	entries := make([]chain.Entry, len(indexes))
	for i, index := range indexes {
		entries[i] = chain.Entry{Index: index, BlobRef: h.Header().Blobs[index]}
	}
	return s.genesis.ReceiptsOf(h.Header(), entries...), nil
}

func (h *Header) checkIndexes(indexes ...int) error {
	for _, index := range indexes {
		if index < 0 || index >= len(h.Header().Blobs) {
			return fmt.Errorf("block %d has no blob %d", h.anchor.Height, index)
		}
	}
	return nil
}

// List is [store.Store.List].
func (s *Store) List(ns chain.Namespace, fromHeight uint64, fromIndex int, toHeight uint64, limit int) (list []store.Placement, err error) {
	above, stored := s.above(), toHeight
	if len(above) > 0 {
		stored = min(stored, above[0].anchor.Height-1)
	}
	if list, err = s.Store.List(ns, fromHeight, fromIndex, stored, limit); err != nil {
		return list, err
	}
	for _, h := range above {
		if height := h.anchor.Height; fromHeight <= height && height <= toHeight {
			for i, ref := range h.Header().Blobs {
				if ref.Namespace == ns && len(list) < limit && (height > fromHeight || i >= fromIndex) {
					list = append(list, store.PlacementIn(h.Header(), i))
				}
			}
		}
	}
	return list, nil
}

// newest finds the last blob of the run that matches, up to a height.
func (s *Store) newest(commitment chain.Hash, through uint64, matches func(chain.BlobRef) bool) (store.Placement, bool) {
	for _, h := range slices.Backward(s.above()) {
		if index, found := h.find(commitment, matches); found && h.anchor.Height <= through {
			return store.PlacementIn(h.Header(), index), true
		}
	}
	return store.Placement{}, false
}

func anywhere(chain.BlobRef) bool { return true }

// sharesTrace matches as the store does, which goes by traces and so ignores a [chain.Mark].
func sharesTrace(ref chain.BlobRef) func(chain.BlobRef) bool {
	return func(other chain.BlobRef) bool { return ref.Unmarked().Repeats(other.Unmarked()) }
}

// Newest is [store.Store.Newest].
func (s *Store) Newest(c chain.Hash) (store.Placement, bool, error) {
	if place, found := s.newest(c, math.MaxUint64, anywhere); found {
		return place, true, nil
	}
	return s.Store.Newest(c)
}

// NewestIn is [store.Store.NewestIn].
func (s *Store) NewestIn(ns chain.Namespace, c chain.Hash) (store.Placement, bool, error) {
	if place, found := s.newest(c, math.MaxUint64, func(ref chain.BlobRef) bool { return ref.Namespace == ns }); found {
		return place, true, nil
	}
	return s.Store.NewestIn(ns, c)
}

// NewestOf is [store.Store.NewestOf].
func (s *Store) NewestOf(ref chain.BlobRef, through uint64) (store.Placement, bool, error) {
	if place, found := s.newest(ref.Commitment, through, sharesTrace(ref)); found {
		return place, true, nil
	}
	return s.Store.NewestOf(ref, through)
}

// Repeat is [store.Store.Repeat].
func (s *Store) Repeat(ref chain.BlobRef, asOf time.Duration) (store.Placement, bool, error) {
	if place, found := s.newest(ref.Commitment, math.MaxUint64, sharesTrace(ref)); found && s.genesis.CharterAt(place.Height).IsRepeat(asOf, place.Elapsed) {
		return place, true, nil
	}
	return s.Store.Repeat(ref, asOf)
}

// Copy is [store.Store.Copy].
func (s *Store) Copy(c chain.Hash) (store.Placement, bool, error) {
	return s.copyOr(c, anywhere, func() (store.Placement, bool, error) { return s.Store.Copy(c) })
}

// CopyOf is [store.Store.CopyOf].
func (s *Store) CopyOf(ref chain.BlobRef) (store.Placement, bool, error) {
	return s.copyOr(ref.Commitment, sharesTrace(ref), func() (store.Placement, bool, error) { return s.Store.CopyOf(ref) })
}

// copyOr takes a copy of the run only if the store has none that it can read, and that is unexpired at the head. The run's bytes need a peer.
func (s *Store) copyOr(c chain.Hash, matches func(chain.BlobRef) bool, stored func() (store.Placement, bool, error)) (store.Placement, bool, error) {
	certified, isCertified := s.newest(c, math.MaxUint64, matches)
	place, found, err := stored()
	if !isCertified {
		return place, found, err
	}
	if found && s.Standing(place.Height) == store.Held && s.Head().Elapsed-place.Elapsed <= s.genesis.CharterAt(place.Height).Retention.Duration {
		if _, err := s.Blob(place.Height, place.Index); err == nil {
			return place, true, nil
		}
	}
	return certified, true, nil
}
