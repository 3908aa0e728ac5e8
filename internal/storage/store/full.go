package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// pruneAtStart gives up what has expired under the options of this start,
// without waiting for a commit, for which a full disk would have no room.
func (s *Store) pruneAtStart() error {
	next := *s.current.Load()
	if err := s.expire(&next.Bounds, s.index.header); err != nil {
		return err
	}
	if next.Bounds != s.Bounds() {
		if err := s.apply(s.index.newBatch(), next); err != nil {
			return err
		}
		if err := s.copyEntry(next.Tip.Height); err != nil {
			return err
		}
	}
	// A rebuild takes its bounds from the tip's entry, so that must be durable before any blob goes.
	if err := s.catalog.sync(); err != nil {
		return err
	}
	return s.prune()
}

// makeRoom unlinks the segments that have expired, in a store that cannot be opened
// for writing. It reports whether there were any. It goes by the index if that is
// whole, and otherwise by the catalog.
//
// Only here and in a rebuild are blobs removed before the index says so, and the label says it meanwhile: see [cut].
func makeRoom(fs vfs.FS, dir string, g *chain.Genesis, options Options) (freed bool, err error) {
	freed, err = newStore(fs, dir, g, options).pruneByIndex(fs, dir)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRebuilding) {
		return newStore(fs, dir, g, options).pruneByCatalog()
	}
	return freed, err
}

func (s *Store) pruneByIndex(fs vfs.FS, dir string) (freed bool, err error) {
	if err := s.load(fs, dir, true); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	bounds := s.Bounds()
	if err := s.expire(&bounds, s.index.header); err != nil || bounds.Tip.Height == 0 {
		return false, err
	}
	l, err := s.firstLayout(bounds.Kept)
	if err != nil {
		return false, err
	}
	return s.unlinkExpired(bounds, l)
}

// pruneByCatalog needs no index. It leaves the catalog's own files alone, because they may have the last copies of their headers.
func (s *Store) pruneByCatalog() (freed bool, err error) {
	_, bounds, err := s.boundsByCatalog()
	if err != nil || bounds.Tip.Height == 0 {
		return false, err
	}
	first, err := s.catalog.read(bounds.Kept)
	if err != nil {
		return false, err
	} else if first == nil {
		return s.unlinkExpired(bounds, layout{}) // Only shelves can go.
	}
	return s.unlinkExpired(bounds, first.layout)
}

// boundsByCatalog returns the bounds of the catalog's last entry, and what these options leave of them. Both are zero if it has none.
func (s *Store) boundsByCatalog() (held, left Bounds, err error) {
	top, err := s.catalog.last(0)
	if top == nil {
		return held, left, err
	}
	held = top.bounds()
	left = held
	err = s.expire(&left, func(height uint64) (*chain.Header, error) {
		for ; height < top.Header.Height; height++ {
			if e, err := s.catalog.read(height); err != nil {
				return nil, err
			} else if e != nil {
				return e.Header, nil
			}
			height = max(height, held.Older.High) // Years of blocks may have been skipped.
		}
		return top.Header, nil
	})
	return held, left, err
}

// unlinkExpired removes the segments below those of the first block that is kept, and reports whether there were any.
func (s *Store) unlinkExpired(bounds Bounds, first layout) (freed bool, err error) {
	// A file system that copies on write needs room even to overwrite the label. The node could never start if that kept it from making room.
	if refusal := s.noteCut(bounds.Tip.Hash); errors.Is(refusal, diskerr.ErrFull) {
		defer func() { err = errors.Join(err, s.noteCut(bounds.Tip.Hash)) }()
	} else if refusal != nil {
		return false, refusal
	}
	if freed, err = s.segments.removeShelves(bounds.Kept); err != nil {
		return false, err
	}
	numbers, err := s.segments.list()
	if err != nil || len(numbers) == 0 || numbers[0] >= first.Floor {
		return freed, err
	}
	s.options.Logger.Warn("deleting the blobs that have expired, to make room for the index", "below_height", bounds.Kept)
	return true, s.segments.remove(numbers[0], first.Floor)
}
