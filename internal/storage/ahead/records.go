package ahead

import (
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Positions is [store.Store.Positions].
func (s *Store) Positions(height uint64) (chain.Positions, error) {
	above := s.above()
	if above.At(height) == nil {
		return s.Store.Positions(height)
	}
	above = above[:height-above[0].anchor.Height+1]
	known := len(above)
	for known > 0 && above[known-1].positions.Load() == nil {
		known--
	}
	var p chain.Positions
	var err error
	if known > 0 {
		p = *above[known-1].positions.Load()
	} else if p, err = s.Store.Positions(above[0].anchor.Height - 1); err != nil {
		return chain.Positions{}, err
	}
	for _, h := range above[known:] {
		if p = p.After(h.Header().Blobs); p.Hash() != h.Header().Positions {
			return chain.Positions{}, fmt.Errorf("block %d: %w", h.anchor.Height, store.ErrNoPositions)
		}
		h.positions.Store(new(p))
	}
	return p, nil
}

// FindRecord is [store.Store.FindRecord].
func (s *Store) FindRecord(ns chain.Namespace, number uint64) (store.Placement, error) {
	for _, h := range slices.Backward(s.above()) {
		if index, found := h.Header().FindRecord(ns, number); found {
			return store.PlacementIn(h.Header(), index), nil
		}
	}
	return s.Store.FindRecord(ns, number)
}
