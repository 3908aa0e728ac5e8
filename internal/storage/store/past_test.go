package store

import (
	"errors"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

// A chain that ends at pastTip has more expired heights below a base's headers than are indexed at once.
const pastTip, pastReach = salvage.LongPast + 6500, salvage.LongPast + 2200

// crowded is the height of a block whose traces take three records.
const crowded = 700

var chainWithAPast = sync.OnceValue(func() *history {
	c := newHistory(1)
	c.Network = chaintest.New(1, chaintest.Current, func(p *chain.Params) { p.Retention.Duration, p.MaxBlobs = testRetention, 512 })
	for height := 1; height <= pastTip; height++ {
		var blobs []chain.Blob
		for len(blobs) == 0 && height%7 == 0 || len(blobs) < 300 && height == crowded {
			blobs = append(blobs, c.blob(20))
		}
		c.add(0, blobs...)
	}
	return c
})

// hidesItsPast checks that lookups say that they cannot know, but for those that name their block.
func (c *history) hidesItsPast(t *testing.T, s *Store, height uint64) {
	t.Helper()
	ref := c.blocks[height].Header().Blobs[0]
	_, _, errOld := s.Newest(ref.Commitment)
	_, _, errNone := s.Newest(chain.Hash{1})
	_, errList := s.List("a", 1, 0, pastTip, 10)
	for _, err := range []error{errOld, errNone, errList} {
		fails(t, err, ErrUnlinked)
	}
	place, _, errNamed := s.NewestOf(ref, height)
	list, errOne := s.List("a", height, 0, height, 10)
	if ok(t, errors.Join(errNamed, errOne, s.Check(height))); place.Height != height || len(list) != 1 {
		t.Fatalf("block %d has %+v and %+v", height, place, list)
	}
}

// indexesItsPast cuts the power after each step.
func (c *history) indexesItsPast(t *testing.T, fs *vfs.MemFS) {
	t.Helper()
	for steps := 0; ; steps++ {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		s := c.open(t, fs, Options{})
		if b := s.Bounds(); b.Debt == (Debt{}) {
			c.isFull(t, s)
			for i, blob := range c.blocks[crowded].Blobs() {
				if place, _, err := s.Newest(blob.Commitment()); place.Height != crowded || place.Index != i {
					t.Fatalf("blob %d is found at %+v: %v", i, place, err)
				}
			}
			if _, found, err := s.Newest(chain.Hash{1}); found || err != nil || steps < 2 {
				t.Fatalf("after %d steps a blob that was never posted gives %v", steps, err)
			}
			return
		} else if b.IsFilling() {
			t.Fatalf("the bounds are %+v", b)
		}
		c.hidesItsPast(t, s, 7)
		ok(t, s.AddHints())
	}
}

func TestALongPastIsIndexedAfterTheStoreIsFull(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, fs := chainWithAPast(), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(c.takeBase(s, pastReach, pastTip), c.payDebt(s), s.Close()))
	if damage, err := c.verify(fs); len(damage) > 0 || err != nil {
		t.Fatalf("Verify finds %v, %v", damage, err)
	}
	c.indexesItsPast(t, fs)
}

func TestARebuildEndsWithTheWindowAndLinksItsPastFromItsOwnFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, fs := chainWithAPast(), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.blocks[1:]...), s.Prune(), s.Prune(), s.Prune(), s.Close(), DiscardIndex(fs, testDir)))
	ok(t, fs.Remove(s.headerFiles.Path(3, ".hdr")))
	s, fetched := c.rebuilt(t, fs, Options{})
	if b := s.Bounds(); fetched > 0 || b.Unlinked.High <= salvage.LongPast || b.Lacks > 0 {
		t.Fatalf("it fetched %d headers, and has the bounds %+v", fetched, b)
	}
	for c.deniesNothing(t, s); s.Bounds().IsFilling(); {
		linked, err := s.LinkOwn()
		if next := s.Bounds().Unlinked.High; !linked && err == nil {
			fetched, err = fetched+1024, s.Link(c.expired(next-1023, next))
		}
		ok(t, err)
	}
	if ok(t, s.Close()); fetched != 1024 {
		t.Fatalf("it fetched %d headers, though only one file is lost", fetched)
	}
	c.indexesItsPast(t, fs)
}

var pastBlobs = flag.Int("past-blobs", 1_000_000, "expired blobs for BenchmarkAPast, which keeps 50 bytes of each in memory")

// BenchmarkAPast times both passes over expired blocks of 216 blobs, and the longest call, which bounds what a commit waits.
func BenchmarkAPast(b *testing.B) {
	c := newHistory(1)
	c.Network = chaintest.New(1, func(p *chain.Params) { p.Retention.Duration, p.MaxBlobs = testRetention, 256 })
	heights, tip := max(*pastBlobs/216, 1), c.Anchor()
	past := make([]chain.Outline, 0, heights)
	for height := 1; height <= heights+pastTip; height++ { // The empty blocks make the past long, and give the base its headers.
		var blobs []chain.Blob
		for i := 0; i < 216 && height <= heights; i++ {
			blobs = append(blobs, c.blob(8))
		}
		h := c.Header(tip, "a", blobs...)
		past, tip = append(past, h.Outline().Expired()), h.Anchor()
	}
	base := c.Block(tip, "a")
	for b.Loop() {
		s, err := Open(vfs.Default, b.TempDir(), c.Genesis, Options{})
		ok(b, err)
		ok(b, errors.Join(s.Backfill(past[len(past)-4300:]), s.Base(base), s.Link(past[heights:len(past)-4300])))
		pass := func(unit string, isLeft func() bool, step func() error) {
			began, longest := time.Now(), time.Duration(0)
			for isLeft() {
				for !s.HasSlack() {
					time.Sleep(50 * time.Millisecond)
				}
				called := time.Now()
				ok(b, step())
				longest = max(longest, time.Since(called))
			}
			b.ReportMetric(float64(time.Since(began).Microseconds())/float64(216*heights), "µs/"+unit)
			b.ReportMetric(longest.Seconds(), "s-longest-"+unit)
		}
		pass("trace", func() bool { return s.Bounds().Unlinked.High > 0 }, func() error {
			next := int(s.Bounds().Unlinked.High)
			return s.Link(past[max(0, next-80):next]) // So many fill a reply.
		})
		pass("hint", func() bool { return s.Bounds().Unhinted.High > 0 }, s.AddHints)
		ok(b, s.Close())
	}
}
