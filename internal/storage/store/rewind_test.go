package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
)

func TestARewoundArchiveKeepsItsHistoryAndTakesTheOtherBranch(t *testing.T) {
	t.Parallel()
	const common, abandoned = catfile.EntriesPerFile - 5, catfile.EntriesPerFile + 20
	c, disk := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, disk, smallArchive)
	ok(t, errors.Join(s.Commit(c.span(1, abandoned)...), s.Prune()))
	fails(t, s.Rewind(0), ErrNotFound)
	fails(t, s.Rewind(abandoned+1), ErrNotFound)
	ok(t, s.Rewind(common))

	c.blocks = slices.Clone(c.blocks[:common+1])
	c.add(time.Millisecond, c.blob(100))
	for _, losesIndex := range []bool{false, true} {
		fs := disk.CrashClone(vfs.CrashCloneCfg{})
		if losesIndex {
			ok(t, DiscardIndex(fs, testDir))
		}
		s, _ := c.rebuilt(t, fs, smallArchive)
		if got := s.Bounds(); got != (Bounds{Tip: c.anchor(common), Earliest: 1, Kept: 1}) {
			t.Fatalf("the bounds are %+v", got)
		}
		ok(t, errors.Join(s.Commit(c.span(common+1, abandoned+5)...), s.Prune()))
		c.agrees(t, s)
		if err := errors.Join(errorOf(fs.Stat(s.headerFiles.Path(0, hdrfile.HeadersSuffix))), s.headerFiles.Check(catfile.EntriesPerFile-1)); err != nil {
			t.Errorf("the copies of the headers are the abandoned branch's: %v", err)
		}
		ok(t, s.Close())
		if damaged, err := c.verify(fs); err != nil || len(damaged) > 0 {
			t.Errorf("a check finds %v: %v", damaged, err)
		}
	}
}

// The abandoned tip has moved the window past blocks that the chosen branch has not expired yet.
func TestARewoundStoreKeepsAllThatTheAbandonedTipHadLeft(t *testing.T) {
	t.Parallel()
	for _, common := range []uint64{69, 75, 79, 95} {
		for _, losesIndex := range []bool{false, true} {
			c, fs := newHistory(1), vfs.NewCrashableMem()
			s := c.open(t, fs, smallSegments)
			c.commitTo(t, s, 100)
			before := s.Bounds()
			ok(t, errors.Join(s.Prune(), s.Rewind(common), s.Prune()))
			c.blocks = slices.Clone(c.blocks[:common+1])
			c.add(time.Millisecond, c.blob(100))
			if fs = fs.CrashClone(vfs.CrashCloneCfg{}); losesIndex {
				ok(t, DiscardIndex(fs, testDir))
			}
			s, _ = c.rebuilt(t, fs, smallSegments)
			if got := s.Bounds(); got != (Bounds{Tip: c.anchor(common), Earliest: min(common, before.Earliest), Kept: before.Kept}) {
				t.Fatalf("the bounds went from %+v to %+v", before, got)
			}
			for _, tip := range []uint64{common + 1, 140} {
				c.commitTo(t, s, tip)
				ok(t, s.Prune())
				c.agrees(t, s)
			}
			ok(t, s.Close())
			if damaged, err := c.verify(fs); err != nil || len(damaged) > 0 {
				t.Errorf("a check finds %v: %v", damaged, err)
			}
		}
	}
}
