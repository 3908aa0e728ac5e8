package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A node that keeps more than the chain does loses nothing in a fast-forward. What it held and what it skipped
// both become its older blocks, [Bounds.Older], and it may fill in the skipped ones at any time and in any order.
//
// A skipped block has a header and no other record. Once it is filled in, its blobs lie on a shelf: a segment for a fixed
// run of heights, in which the headers alone say where each belongs. In the active segment they would outlast their window by another.
const (
	shelfSuffix     = ".old"
	heightsPerShelf = 256
	firstShelf      = 1 << 48 // as the number of a segment

	// heightsPerSearch bounds the time of one call of [Store.Gaps], which Close waits for.
	heightsPerSearch = 64 << 10
)

// ErrSkipped is the [ErrPruned] of an older block that has not been filled in.
var ErrSkipped error = skippedError{}

type skippedError struct{}

func (skippedError) Error() string        { return "skipped in a jump, and not fetched since" }
func (skippedError) Is(target error) bool { return target == ErrPruned }

// Oldest returns the first height inside this node's window, whether or not that block is held.
func (b Bounds) Oldest() uint64 {
	if b.Older.High == 0 || b.Older.Low > b.Older.High {
		return b.Earliest
	}
	return b.Older.Low
}

// upTo returns what is left of the bounds with an earlier tip.
func (b Bounds) upTo(tip chain.Anchor) Bounds {
	older := Span{min(b.Older.Low, tip.Height), min(b.Older.High, tip.Height-1)}
	return Bounds{tip, min(b.Earliest, tip.Height), min(b.Kept, tip.Height), older}
}

// Widen makes older blocks of all that this store has given up although they are inside its window, as
// after that window was raised. They count as skipped, so a node that is set to keep them knows that it lacks them.
func (s *Store) Widen() error {
	return s.write(&s.writing, func() error {
		s.pruning.Lock()
		defer s.pruning.Unlock()
		next, window := *s.current.Load(), s.ownLabel().Window
		if !s.keepsMore() || next.Oldest() == 1 {
			return nil
		}
		oldest, err := firstNot(1, next.Oldest(), func(height uint64) (bool, error) {
			child, err := s.index.brief(height + 1)
			return err == nil && window != forGood && s.genesis.WindowLeft(window, child.Anchor(), next.Tip) < 0, err
		})
		if err != nil || oldest == next.Oldest() {
			return err
		}
		if err := s.noteExpired(next.Kept - 1); err != nil {
			return err
		}
		s.catalog.unprune()
		if err := s.disownEntries(oldest, next.Kept); err != nil {
			return err
		}
		first, err := s.firstHeld(next.Kept)
		if err != nil {
			return err
		}
		l, err := s.layout(first)
		if err != nil {
			return err
		}
		changes := s.index.newBatch()
		l.Skipped = 1
		changes.set(key(tagLayout, first), l.encode())
		changes.sweep(next.Swept, next.Kept) // Their blobs may be gone already.
		next.Older, next.Kept = Span{oldest, next.Earliest - 1}, min(next.Kept, oldest)
		next.Swept, s.oldestShelf = next.Kept, 0
		if err := s.apply(changes, next); err != nil {
			return err
		}
		for _, height := range []uint64{first, next.Tip.Height} {
			if err := s.copyEntry(height); err != nil {
				return err
			}
		}
		return s.catalog.sync()
	})
}

// disownEntries durably marks as skipped the entries that the catalog still has of the pruned blocks in [from, kept).
// A rebuild would take those blocks for held, and their repairs would go to segments below the floor, which a start deletes.
// The entries stay, since they may have the only copies of their headers outside the index.
func (s *Store) disownEntries(from, kept uint64) error {
	later, err := s.firstLayout(kept)
	if err != nil {
		return err
	}
	var shelf shelver
	for from < kept {
		e, err := s.catalog.read(from)
		if e == nil && err == nil {
			e, err = s.catalog.first(from)
		}
		if err != nil {
			return err
		} else if e == nil || e.Header.Height >= kept {
			break
		}
		e.layout, from = layout{Floor: later.Floor}, e.Header.Height+1
		places, err := shelf.places(s.index, e.Header)
		if err != nil {
			return err
		}
		e.layout.Runs = runsOf(e.Header, places)
		if err := s.catalog.write(e); err != nil {
			return err
		}
	}
	return s.catalog.sync()
}

// FirstHeld returns the first height from one on that has not been skipped.
// If the index fails it returns that same height, whose read then says why.
func (s *Store) FirstHeld(from uint64) uint64 {
	first, _ := read(s, func() (uint64, error) { return s.firstHeld(from) })
	return max(from, first)
}

func (s *Store) firstHeld(from uint64) (first uint64, err error) {
	last := s.Bounds().Older.High
	if from > last {
		return from, nil
	}
	err = s.index.heights(tagLayout, from, func(height uint64) bool {
		first = height
		return false
	})
	return max(from, min(first, last+1)), err
}

// LastHeld returns the last height up to one that has been neither skipped nor pruned, or zero if there is none.
func (s *Store) LastHeld(through uint64) (uint64, error) {
	return read(s, func() (uint64, error) {
		last, err := s.index.lastHeight(tagLayout, min(through, s.Bounds().Tip.Height))
		if last < s.Bounds().Kept {
			return 0, err
		}
		return last, err
	})
}

// firstLayout returns that of the first block from a height on that is held.
func (s *Store) firstLayout(from uint64) (layout, error) {
	for {
		first, err := s.firstHeld(max(from, s.Bounds().Kept))
		if err != nil {
			return layout{}, err
		}
		if l, err := s.layout(first); errors.Is(err, ErrSkipped) {
			from = first + 1
		} else if !errors.Is(err, ErrPruned) { // Otherwise commits have overtaken us.
			return l, err
		}
	}
}

// Gaps returns some runs of older blocks that are still to be filled in, from a
// height on, and the height at which to go on, which is zero if there are no more.
func (s *Store) Gaps(from uint64) (gaps []Span, next uint64, err error) {
	older, seen := s.Bounds().Older, 0
	next = max(1, from, older.Low)
	_, err = read(s, func() (struct{}, error) {
		return struct{}{}, s.index.heights(tagLayout, next, func(held uint64) bool {
			if gap := (Span{next, min(held-1, older.High)}); gap.Low <= gap.High {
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

// Fill durably stores older blocks that were skipped. It ignores any that are held or have been pruned.
func (s *Store) Fill(blocks ...chain.Block) error {
	return s.write(&s.writing, func() error {
		var skipped []WholeBlock
		for _, b := range blocks {
			if _, err := s.placesOfOwn(b.Header()); errors.Is(err, ErrSkipped) {
				skipped = append(skipped, WholeBlock{b.Proof(), b.Blobs()})
			} else if err != nil && !errors.Is(err, ErrPruned) {
				return err
			}
		}
		return s.fill(skipped)
	})
}

// fill takes blocks of this store's own chain that are known to be skipped.
func (s *Store) fill(blocks []WholeBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	var shelf shelver
	var entries []*entry
	var places []location
	var records []record
	lowest := slices.MinFunc(blocks, func(a, b WholeBlock) int { return cmp.Compare(a.Proof.Header.Height, b.Proof.Header.Height) })
	if err := s.noteFetched(lowest.Proof.Header.Height); err != nil {
		return err
	}
	for _, b := range blocks {
		l, err := s.firstLayout(b.Proof.Header.Height) // A shelf is pruned by its heights, so the floor is that of the later blocks.
		if err != nil {
			return err
		}
		shelved, err := shelf.places(s.index, b.Proof.Header)
		if err != nil {
			return err
		}
		l.Runs = runsOf(b.Proof.Header, shelved)
		entries = append(entries, newEntry(b.Proof, l, s.Bounds()))
		places, records = shelf.withRefs(b.Proof.Header, append(places, shelved...), append(records, recordsOf(b.Blobs...)...))
	}
	// Each is written even if it reads well, since an earlier try may have left it only in the page cache.
	if err := s.putRecords(places, records); err != nil {
		return err
	}
	// The index comes last. Its state does not say which of these entries are durable, so no start would write one again.
	changes := s.index.newBatch()
	for _, e := range entries {
		if err := s.insertEntry(e); err != nil {
			return s.fuse.blow(err)
		}
		changes.setBlock(e.Proof, e.layout)
	}
	if err := s.catalog.sync(); err != nil {
		return err
	}
	return s.apply(changes, *s.current.Load())
}

// removeShelves unlinks those that have blobs only below a height, and reports whether there were any.
func (s *segments) removeShelves(kept uint64) (removed bool, err error) {
	numbers, err := listNumbered(s.fs, s.dir, shelfSuffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, s.fuse.readFailed(err)
	}
	for _, n := range numbers {
		if n >= kept/heightsPerShelf {
			break
		}
		if err := s.remove(firstShelf+n, firstShelf+n+1); err != nil {
			return false, err
		}
		removed = true
	}
	return removed, nil
}

// firstShelfAbove returns the number of the first shelf that has no block at or below a height.
func firstShelfAbove(height uint64) uint64 { return min(height, height/heightsPerShelf+1) }

// shelvedAbove returns how many bytes the shelves have that begin above a height.
func (s *segments) shelvedAbove(height uint64) (bytes int64, err error) {
	numbers, err := listNumbered(s.fs, s.dir, shelfSuffix)
	if err != nil {
		return 0, s.fuse.readFailed(err)
	}
	for _, n := range numbers {
		if n < firstShelfAbove(height) {
			continue
		}
		info, err := s.fs.Stat(s.path(firstShelf + n))
		if err != nil {
			return 0, s.fuse.readFailed(err)
		}
		bytes += info.Size()
	}
	return bytes, nil
}

// absent is [Store.pruned] for a record that the index does not have.
func (s *Store) absent(height uint64) error {
	if err := s.pruned(height); err != nil || height > s.Bounds().Older.High {
		return err
	}
	return fmt.Errorf("block %d: %w", height, ErrSkipped)
}
