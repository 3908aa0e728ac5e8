package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARaisedWindowCountsWhatWasGivenUpAsSkipped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, options := range []Options{{Archive: true}, {Keep: 1100 * time.Second}} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		s := c.open(t, fs, Options{})
		ok(t, errors.Join(s.Commit(c.span(1, 1199)...), s.Commit(c.span(1200, 1200)...), s.Prune(), s.Widen()))
		before := s.Bounds()
		if ok(t, s.Close()); before.Older != (Span{}) {
			t.Fatalf("with the chain's window its bounds are %+v", before)
		}

		s = c.open(t, fs, options)
		ok(t, s.Widen())
		after := s.Bounds()
		gaps, _, err := s.Gaps(1)
		if ok(t, err); after.Earliest != before.Earliest || (after.Oldest() == 1) != options.Archive || after.Oldest() > 100 ||
			len(gaps) != 1 || gaps[0] != (Span{Low: after.Oldest(), High: before.Kept - 1}) {
			t.Fatalf("from %+v it has gone to %+v, with the gaps %v", before, after, gaps)
		}
		ok(t, errors.Join(s.Fill(c.span(gaps[0].Low, gaps[0].High)...), s.Prune(), s.Widen()))
		for _, loseIndex := range []bool{false, true} {
			disk := fs.CrashClone(vfs.CrashCloneCfg{})
			if loseIndex {
				ok(t, DiscardIndex(disk, testDir))
			}
			s, _ := c.rebuilt(t, disk, options)
			if s.Bounds() != after {
				t.Fatalf("after a power cut its bounds are %+v, not %+v", s.Bounds(), after)
			}
			for height := after.Oldest(); height <= 1200; height++ {
				ok(t, s.Check(height))
				_, err := s.Blobs(height)
				ok(t, err)
			}
		}
	}
}

func TestWhatARaisedWindowHasSkippedIsNotDamagedOnceTheIndexIsLost(t *testing.T) {
	c, fs, archive := newHistory(1), vfs.NewMem(), Options{Archive: true}
	s := c.open(t, fs, Options{SegmentBytes: 1})
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, errors.Join(s.Prune(), s.Close()))
	s = c.open(t, fs, archive)
	ok(t, errors.Join(s.Widen(), s.Close(), DiscardIndex(fs, testDir)))
	s, fetched := c.rebuilt(t, fs, archive)
	if _, err := s.Blobs(1); !errors.Is(err, ErrSkipped) || fetched > 0 {
		t.Errorf("it has fetched %d headers, and reads a block that was given up with %v", fetched, err)
	}
}

func TestPrunedBlobsThatShareASegmentWithHeldOnesMakeNoSkippedBlockDamaged(t *testing.T) {
	c, fs, archive := newHistory(1), vfs.NewMem(), Options{Archive: true}
	s := c.open(t, fs, Options{})
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Prune())
	kept := s.Bounds().Kept
	ok(t, s.Close())
	s = c.open(t, fs, archive)
	ok(t, errors.Join(s.Widen(), s.Close(), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	for height := uint64(1); height < kept; height++ {
		if _, err := s.Blobs(height); !errors.Is(err, ErrSkipped) {
			t.Fatalf("it reads block %d, which was given up, with %v", height, err)
		}
	}
	ok(t, s.Fill(c.span(1, kept-1)...))
	for height := uint64(1); height <= 100; height++ {
		ok(t, s.Check(height))
	}
}

func TestAnIndexThatIsLostWhileARaisedWindowIsFilledCostsNoBlobAtTheNextStart(t *testing.T) {
	c, fs, archive := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 1}
	s := c.open(t, fs, Options{SegmentBytes: 1})
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, errors.Join(s.Prune(), s.Close()))
	s = c.open(t, fs, archive)
	ok(t, errors.Join(s.Widen(), s.Fill(c.span(1, 10)...)))
	disk := fs.CrashClone(vfs.CrashCloneCfg{})
	ok(t, DiscardIndex(disk, testDir))
	s, _ = c.rebuilt(t, disk, archive)
	ok(t, errors.Join(s.Fill(c.span(1, 99)...), s.Repair(c.span(1, 100)...), s.Close()))
	s = c.open(t, disk, archive)
	ok(t, s.Prune())
	for height := uint64(1); height <= 100; height++ {
		_, err := s.Blobs(height)
		ok(t, errors.Join(err, s.Check(height)))
	}
}

// Each store has bytes of blocks that it does not hold, and no entry that says so, or none for their shelf.
func TestLeftoverBytesMakeNoSkippedBlockDamagedInARebuild(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	archive := Options{Archive: true}
	widened := func(t *testing.T, c *history, fs vfs.FS, s *Store) *Store {
		ok(t, errors.Join(s.Prune(), s.Close()))
		s = c.open(t, fs, archive)
		ok(t, s.Widen())
		return s
	}
	for name, prepare := range map[string]func(*testing.T, *history, vfs.FS) *Store{
		"staged before a jump": func(t *testing.T, c *history, fs vfs.FS) *Store {
			s := c.open(t, fs, archive)
			c.commitTo(t, s, 40)
			for _, b := range c.span(41, 45) {
				ok(t, s.Stage(b.Blobs()...))
			}
			c.jump(t, s, 300)
			ok(t, s.Fill(c.span(100, 110)...))
			return s
		},
		"staged before a jump onto lost certificates, which came later": func(t *testing.T, c *history, fs vfs.FS) *Store {
			s := c.open(t, fs, archive)
			c.commitTo(t, s, 40)
			for _, b := range c.span(41, 45) {
				ok(t, s.Stage(b.Blobs()...))
			}
			c.shelve(t, s, 299, c.span(298, 299))
			ok(t, errors.Join(s.Bridge(298, c.span(300, 300)[0]), s.Repair(c.span(298, 299)...)))
			return s
		},
		"pruned, with their file of the catalog": func(t *testing.T, c *history, fs vfs.FS) *Store {
			s := c.open(t, fs, Options{})
			ok(t, errors.Join(s.Commit(c.span(1, 1000)...), s.Commit(c.span(1001, 1100)...), s.Commit(c.span(1101, 1101)...)))
			return widened(t, c, fs, s)
		},
		"pruned, on a shelf that stays": func(t *testing.T, c *history, fs vfs.FS) *Store {
			s := c.open(t, fs, Options{Keep: 200 * time.Second})
			c.commitTo(t, s, 5)
			c.jump(t, s, 150)
			ok(t, s.Fill(c.span(6, 149)...))
			c.commitTo(t, s, 300)
			return widened(t, c, fs, s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			for range 1101 {
				c.add(0, c.blob(20))
			}
			s := prepare(t, c, fs)
			gaps, _, err := s.Gaps(1)
			for ok(t, err); len(gaps) > 0; gaps = gaps[1:] {
				ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
				s, _ = c.rebuilt(t, fs, archive)
				if c.agrees(t, s, ErrSkipped); len(surveyed(t, s)) > 0 {
					t.Fatalf("the survey finds damage at %v", surveyed(t, s))
				}
				ok(t, s.Fill(c.span(gaps[0].Low, gaps[0].High)...))
			}
			ok(t, errors.Join(s.Prune(), s.Close()))
			c.lacks(t, c.open(t, fs, archive))
		})
	}
}
