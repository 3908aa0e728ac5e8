package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// pruneAtStart gives up what has expired under the options of this start,
// without waiting for a commit, for which a full disk would have no room.
func (s *Store) pruneAtStart() error {
	next := *s.current.Load()
	if err := s.expire(&next.Bounds, nil); err != nil {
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

// makeRoom unlinks the segments that have expired, in a store that is too full
// to be opened for writing. It reports whether there were any.
//
// Only here are blobs removed before the index says so. The next Open records
// it, as its first write. If that never happens and the window is then raised
// again, those blobs are found missing: they are refused, and never wrong.
func makeRoom(fs vfs.FS, dir string, g *chain.Genesis, options Options) (freed bool, err error) {
	s := newStore(fs, dir, g, options)
	if err := s.load(fs, dir, true); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	bounds := s.Bounds()
	if err := s.expire(&bounds, nil); err != nil || bounds.Tip.Height == 0 {
		return false, err
	}
	l, err := s.layout(bounds.Kept)
	if err != nil {
		return false, err
	}
	numbers, err := s.segments.list()
	if err != nil || len(numbers) == 0 || numbers[0] >= l.Floor {
		return false, err
	}
	s.options.Logger.Warn("the disk is full: deleting the blobs that have expired", "below_height", bounds.Kept)
	return true, s.segments.remove(numbers[0], l.Floor)
}
