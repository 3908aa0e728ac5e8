package store

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Stage appends blobs of the undecided height, once each, without an fsync.
func (s *Store) Stage(blobs ...chain.Blob) error { return s.StageFor(anyHeight, blobs...) }

// StageFor is [Store.Stage] for a caller that a commit may overtake. It does nothing once the height is committed.
func (s *Store) StageFor(height uint64, blobs ...chain.Blob) error {
	return s.write(&s.writing, func() (err error) {
		if height > s.Bounds().Tip.Height {
			_, err = s.stage(recordsOf(blobs...))
		}
		return err
	})
}

// AllStaged lists the staged blobs, in the order in which they were written.
func (s *Store) AllStaged() []chain.Hash { return allStaged(&s.staged, &s.staged.blobs) }

// Unstage is [Store.UnstageRows] for blobs that are in no row.
func (s *Store) Unstage(keep []chain.Hash) error {
	return s.write(&s.writing, func() error {
		ch, weight := s.genesis.NewestCharter(), 0
		kept := slices.DeleteFunc(s.AllStaged(), func(c chain.Hash) bool { return !slices.Contains(keep, c) })
		for _, c := range kept {
			e, _ := findStaged(&s.staged, &s.staged.blobs, c)
			weight += ch.Weight(e.size)
		}
		if !s.staged.isLittered(ch, weight, 0) {
			return nil
		}
		return s.restage(kept, nil)
	})
}
