package store

import (
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

// A node that keeps more than the chain does loses nothing in a fast-forward. What it held and what it skipped
// both become its older blocks, [Bounds.Older], and it may fill in the skipped ones at any time and in any order.
// So are the blocks below a base, at any node: see base.go.
//
// A skipped block has a header and no other record. Once it is filled in, its blobs lie on a shelf: a segment for a fixed
// run of heights, in which the headers alone say where each belongs. In the active segment they would outlast their window by another.

// heightsPerSearch bounds the time of one call of [Store.Gaps], which Close waits for.
const heightsPerSearch = 64 << 10

// Widen makes older blocks of all that this store has given up although they are inside its window, as
// after that window was raised. They count as skipped, so a node that is set to keep them knows that it lacks them.
// It does nothing while headers or hints are missing.
func (s *Store) Widen() error {
	return s.write(&s.writing, func() error {
		s.pruning.Lock()
		defer s.pruning.Unlock()
		next, window := *s.ledger.State(), s.ownLabel().Window
		if !s.keepsMore() || next.Oldest() == 1 || next.HidesAny(1, next.Tip.Height) {
			return nil
		}
		oldest, err := firstNot(1, next.Oldest(), func(height uint64) (bool, error) {
			child, err := s.index.Brief(height + 1)
			return err == nil && window != labelfile.ForGood && s.genesis.WindowLeft(window, child.Anchor(), next.Tip) < 0, err
		})
		if err != nil || oldest == next.Oldest() {
			return err
		}
		if err := s.salvage.NoteExpired(next.Kept - 1); err != nil {
			return err
		}
		s.catalog.Unprune()
		if err := s.catalog.DisownEntries(oldest, next.Kept); err != nil {
			return err
		}
		first, err := s.ledger.FirstHeld(next.Kept)
		if err != nil {
			return err
		}
		l, err := s.ledger.Layout(first)
		if err != nil {
			return err
		}
		changes := s.index.NewBatch()
		l.Skipped = 1
		changes.Set(indexdb.Key(indexdb.TagLayout, first), l.Encode())
		changes.Sweep(next.Swept, next.Kept) // Their blobs may be gone already.
		next.Older, next.Kept = Span{Low: oldest, High: max(next.Older.High, next.Earliest-1)}, min(next.Kept, oldest)
		next.Swept, s.oldestShelf = next.Kept, 0
		if err := s.ledger.Apply(changes, next); err != nil {
			return err
		}
		for _, height := range []uint64{first, next.Tip.Height} {
			if err := s.catalog.CopyEntry(height); err != nil {
				return err
			}
		}
		return s.catalog.Sync()
	})
}

// FirstHeld returns the first height from one on that has not been skipped.
// If the index fails it returns that same height, whose read then says why.
func (s *Store) FirstHeld(from uint64) uint64 {
	first, _ := read(s, func() (uint64, error) { return s.ledger.FirstHeld(from) })
	return max(from, first)
}

// LastHeld returns the last height up to one that has been neither skipped nor pruned, or zero if there is none.
func (s *Store) LastHeld(through uint64) (uint64, error) {
	return read(s, func() (uint64, error) {
		last, err := s.index.LastHeight(indexdb.TagLayout, min(through, s.Bounds().Tip.Height))
		if last < s.Bounds().Kept {
			return 0, err
		}
		return last, err
	})
}

// Gaps returns some runs of older blocks that are still to be filled in, from a
// height on, and the height at which to go on, which is zero if there are no more.
func (s *Store) Gaps(from uint64) (gaps []Span, next uint64, err error) {
	older, seen := s.Bounds().Older, 0
	next = max(1, from, older.Low)
	_, err = read(s, func() (struct{}, error) {
		return struct{}{}, s.index.Heights(indexdb.TagLayout, next, func(held uint64) bool {
			if gap := (Span{Low: next, High: min(held-1, older.High)}); gap.Low <= gap.High {
				gaps = append(gaps, gap)
			}
			next, seen = held+1, seen+1
			return next <= older.High && seen < heightsPerSearch
		})
	})
	if next > older.High {
		next = 0
	}
	return gaps, next, err
}
