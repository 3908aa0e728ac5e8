package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// smallKeeper keeps about 600 blocks, and 60 more for its peers.
var smallKeeper = Options{Keep: 10 * time.Minute, SegmentBytes: smallSegments.SegmentBytes}

func (c *history) jump(t *testing.T, s *Store, edge uint64) {
	t.Helper()
	ok(t, errors.Join(s.Backfill(c.expired(1, edge-1)), s.FastForward(c.span(edge, edge)[0]), s.Prune()))
}

// jumped returns a keeper that has committed the blocks 1-40, 300-320 and 500-520.
func (c *history) jumped(t *testing.T) (*Store, *vfs.MemFS) {
	fs := vfs.NewCrashableMem()
	s := c.open(t, fs, smallKeeper)
	c.commitTo(t, s, 40)
	for _, edge := range []uint64{300, 500} {
		c.jump(t, s, edge)
		c.commitTo(t, s, edge+20)
	}
	return s, fs
}

// lacks checks that a store has every block of its window, except for exactly some gaps.
func (c *history) lacks(t *testing.T, s *Store, want ...Span) {
	t.Helper()
	if gaps, next, err := s.Gaps(0); !slices.Equal(gaps, want) || next != 0 || err != nil {
		t.Fatalf("the gaps are %v, not %v: %v", gaps, want, err)
	}
	c.agrees(t, s, ErrSkipped)
	for height := s.Bounds().Oldest(); height <= s.Bounds().Tip.Height; height++ {
		first := height
		if i := slices.IndexFunc(want, func(gap Span) bool { return gap.Low <= height && height <= gap.High }); i >= 0 {
			first = want[i].High + 1
		}
		if _, err := s.Blobs(height); errors.Is(err, ErrSkipped) != (first > height) || s.FirstHeld(height) != first || s.Check(height) != nil {
			t.Fatalf("block %d gives %v, and the first from there on is %d", height, err, s.FirstHeld(height))
		}
	}
	if damaged := surveyed(t, s); len(damaged) > 0 {
		t.Fatalf("the survey finds damage at %v", damaged)
	}
}

func TestAKeeperLosesNothingInAFastForwardAndFillsInWhatItSkipped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	s, fs := c.jumped(t)
	if got := s.Bounds(); got != (Bounds{Tip: c.anchor(520), Earliest: 500, Kept: 1, Older: Span{Low: 1, High: 499}}) {
		t.Fatalf("the bounds are %+v", got)
	}
	c.lacks(t, s, Span{Low: 41, High: 299}, Span{Low: 321, High: 499})
	ok(t, errors.Join(s.Fill(c.span(250, 330)...), s.Fill(c.span(100, 110)...), s.Repair(c.blocks[50])))
	fails(t, s.Fill(newHistory(2).span(60, 60)...), nil)
	gaps := []Span{{Low: 41, High: 49}, {Low: 51, High: 99}, {Low: 111, High: 249}, {Low: 331, High: 499}}
	c.lacks(t, s, gaps...)

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	s = c.open(t, fs, smallKeeper)
	c.lacks(t, s, gaps...)
	ok(t, fs.Remove(s.segments.Path(segfile.FirstShelf+1)))
	for _, height := range surveyed(t, s) {
		ok(t, s.Repair(c.blocks[height]))
	}
	c.lacks(t, s, gaps...)
	ok(t, s.Close())
	if damage, err := c.verify(fs); len(damage) > 0 || err != nil {
		t.Fatalf("Verify finds %v, %v", damage, err)
	}

	s = c.open(t, fs, smallKeeper)
	ok(t, s.Fill(c.span(1, 520)...))
	if c.lacks(t, s); s.Bounds().Earliest != 500 {
		t.Errorf("the range has gone back: %+v", s.Bounds())
	}
}

func TestOlderBlocksLeaveTheDiskWithTheirWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	s, fs := c.jumped(t)
	ok(t, s.Fill(c.span(200, 400)...))
	for _, step := range []struct {
		tip     uint64
		shelves int
	}{{750, 2}, {970, 1}, {1250, 0}} {
		ok(t, errors.Join(s.Commit(c.span(s.Bounds().Tip.Height+1, step.tip)...), s.Prune()))
		gaps := []Span{{Low: s.Bounds().Oldest(), High: 199}, {Low: 401, High: 499}}
		c.lacks(t, s, gaps[2-step.shelves:]...)
		if got, want := s.Bounds().Oldest(), c.firstWithin(smallKeeper.Keep, step.tip); got != want || len(files(t, fs, testDir, segfile.ShelfSuffix)) != step.shelves {
			t.Errorf("at %d the window starts at %d, not %d, with the shelves %v", step.tip, got, want, files(t, fs, testDir, segfile.ShelfSuffix))
		}
	}
	if ok(t, s.Fill(c.span(401, 499)...)); len(files(t, fs, testDir, segfile.ShelfSuffix)) > 0 {
		t.Error("it has stored blocks that have expired")
	}
}

func TestOlderBlocksOutliveTheIndex(t *testing.T) {
	t.Parallel()
	c := newHistory(1)
	s, fs := c.jumped(t)
	ok(t, errors.Join(s.Fill(c.span(100, 110)...), s.Close()))
	bounds := s.Bounds()
	var spoilt []uint64 // a block that was committed here, and one that was filled in
	for _, height := range []uint64{20, 103} {
		for len(c.blocks[height].Blobs()) == 0 {
			height++
		}
		spoilt = append(spoilt, height)
	}
	spoilEntries(t, c, fs, spoilt...)
	ok(t, DiscardIndex(fs, testDir))
	s = c.open(t, fs, smallKeeper)
	for progress, _ := s.Rebuilding(); progress.Stage != LocatingBlobs || progress.Left > 300; progress, _ = s.Rebuilding() {
		if missing := progress.Missing.Height; missing > 0 {
			ok(t, s.Backfill(chaintest.Outlines(c.headers(1, missing))))
		}
		ok(t, s.StepRebuild())
	}
	ok(t, s.Close())
	if s, _ = c.rebuilt(t, fs, smallKeeper); s.Bounds() != bounds {
		t.Fatalf("the bounds are %+v, not %+v", s.Bounds(), bounds)
	}
	for _, height := range spoilt {
		_, err := s.Blobs(height)
		ok(t, err)
	}
	for _, height := range surveyed(t, s) {
		ok(t, s.Repair(c.blocks[height]))
	}
	for _, held := range []Span{{Low: 1, High: 40}, {Low: 100, High: 110}, {Low: 300, High: 320}} {
		for height := held.Low; height <= held.High; height++ {
			_, err := s.Proof(height)
			ok(t, err)
		}
	}
	ok(t, s.Fill(c.span(1, 499)...))
	c.commitTo(t, s, 530)
	c.lacks(t, s)
}

func TestAPowerCutLeavesABlockThatIsFilledInWholeOrSkipped(t *testing.T) {
	t.Parallel()
	c := newHistory(1)
	s, disk := c.jumped(t)
	ok(t, s.Close())
	var images []*vfs.MemFS
	filling := make(chan bool, 1)
	s = c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		select {
		case <-filling:
			if isWrite(op) {
				images = append(images, copyOf(disk, c))
			}
			filling <- true
		default:
		}
		return nil
	})), smallKeeper)
	filling <- true
	ok(t, s.Fill(c.span(254, 257)...))
	<-filling
	for _, fs := range append(images, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s = c.open(t, fs, smallKeeper)
		var want error
		if s.FirstHeld(254) > 254 {
			want = ErrSkipped
		}
		for height := uint64(254); height <= 257; height++ {
			if _, err := s.Blobs(height); !errors.Is(err, want) || s.Check(height) != nil {
				t.Fatalf("block %d gives %v, not %v, and its check %v", height, err, want, s.Check(height))
			}
		}
		ok(t, errors.Join(s.Fill(c.span(255, 255)...), s.Check(255)))
		ok(t, s.Close())
	}
	if s.FirstHeld(254) != 254 || len(images) == 0 {
		t.Error("no power cut was tried")
	}
}

func TestAShorterWindowDropsOlderBlocksOnlyOnceItIsConfirmed(t *testing.T) {
	t.Parallel()
	c := newHistory(1)
	s, fs := c.jumped(t)
	ok(t, errors.Join(s.Fill(c.span(100, 110)...), s.Commit(c.span(521, 524)...), s.Close()))
	lose(t, fs, []string{labelfile.Name})
	refuses(t, fs, c.Genesis, Options{}, ErrShorter)
	ok(t, Shorten(fs, testDir, c.Genesis, Options{}))
	if c.lacks(t, c.open(t, fs, Options{})); len(files(t, fs, testDir, segfile.ShelfSuffix)) > 0 {
		t.Error("a shelf is left")
	}
}

func TestARewindToAnOlderBlockKeepsThoseBeforeIt(t *testing.T) {
	t.Parallel()
	c := newHistory(1)
	s, _ := c.jumped(t)
	fails(t, s.Rewind(400), ErrSkipped)
	ok(t, s.Rewind(310))
	c.commitTo(t, s, 520)
	c.lacks(t, s, Span{Low: 41, High: 299})
}

func TestShelvesThatNoCatalogDescribesAreLeftAlone(t *testing.T) {
	c, dir := newHistory(1), t.TempDir()
	s, err := Open(vfs.Default, dir, c.Genesis, smallKeeper)
	ok(t, err)
	c.jump(t, s, 30)
	ok(t, errors.Join(s.Fill(c.span(1, 29)...), s.Close(), DiscardIndex(vfs.Default, dir)))
	ok(t, errors.Join(os.Remove(s.catalog.Path(0)), os.Truncate(s.segments.Path(segfile.FirstShelf), salvage.MaxUndescribed+1)))
	s, err = Open(vfs.Default, dir, c.Genesis, smallKeeper)
	ok(t, err)
	defer s.Close()
	c.jumpTo(t, s, 60)
	adopt(t, s)
	c.servesBlobs(t, s, 1, 29)
}

func TestAFilledBlockHidesNoLostEntryFromTheSurvey(t *testing.T) {
	c := newHistory(1)
	s, fs := c.jumped(t)
	ok(t, errors.Join(s.catalog.CloseFile(), fs.Remove(s.catalog.Path(0))))
	ok(t, s.Fill(c.span(400, 400)...))
	surveyed(t, s)
	for _, height := range []uint64{1, 40, 300, 320, 400} {
		if e, err := s.catalog.Read(height); e == nil {
			t.Errorf("block %d has no entry: %v", height, err)
		}
	}
}

// The power fails at any write of a keeper that jumps again, fills in and prunes, and may take the index with it.
func TestAPowerCutCostsAKeeperWithGapsNoBlockThatItHeld(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	c.grow(800)
	s, disk := c.jumped(t)
	ok(t, errors.Join(s.Fill(c.span(250, 260)...), s.Close()))
	var mu sync.Mutex
	var images []*vfs.MemFS
	s = c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mu.Lock(); isWrite(op) && !strings.Contains(op.Path, "/index") {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}), copyOf(disk, c))
		}
		mu.Unlock()
		return nil
	})), smallKeeper)
	c.jump(t, s, 760)
	ok(t, errors.Join(s.Fill(c.span(511, 514)...), s.Fill(c.span(600, 601)...), s.Commit(c.span(761, 762)...), s.Prune(), s.Close()))
	checkCuts(t, images, func(t *testing.T, i int, fs *vfs.MemFS) {
		if i%3 == 1 {
			ok(t, DiscardIndex(fs, testDir))
		}
		s, _ := c.rebuilt(t, fs, smallKeeper)
		for _, held := range []Span{{Low: 250, High: 260}, {Low: 300, High: 320}, {Low: 500, High: 520}} {
			for height := held.Low; height <= held.High; height++ {
				_, errProof := s.Proof(height)
				_, errBlobs := s.Blobs(height)
				ok(t, errors.Join(errProof, errBlobs))
			}
		}
		for height := s.Bounds().Oldest(); height <= s.Bounds().Tip.Height; height++ {
			if _, err := s.Blobs(height); err != nil && !errors.Is(err, ErrSkipped) && !slices.Contains(surveyed(t, s), height) {
				t.Fatalf("after write %d, block %d gives %v, and nothing would repair it", i, height, err)
			}
		}
		ok(t, s.Close())
	})
}

// A skipped block repeats the blobs x and y. The segments beside the gap have x, and only earlier ones have y.
func TestARebuildTakesNoSkippedBlockForHeldAndHidesNoBlob(t *testing.T) {
	for _, spoilt := range [][]uint64{nil, {31}, {31, 32}} {
		c := newHistory(1)
		x, y := c.blob(100), c.blob(100)
		c.add(0, y)
		for range 29 {
			c.add(0, c.blob(3000), c.blob(3000))
		}
		c.add(0, x)
		c.add(0, c.blob(100))
		c.add(time.Minute, x, y)
		c.add(0)
		c.add(time.Minute, x)
		fs := vfs.NewCrashableMem()
		s := c.open(t, fs, smallKeeper)
		c.commitTo(t, s, 32)
		c.jump(t, s, 35)
		ok(t, s.Close())
		spoilEntries(t, c, fs, spoilt...)
		ok(t, DiscardIndex(fs, testDir))
		s, _ = c.rebuilt(t, fs, smallKeeper)

		// With the entries from 31 on lost, nothing says which of the blocks 31 and 33 the record of x belongs to.
		if damaged := surveyed(t, s); len(spoilt) < 2 && !slices.Equal(damaged, spoilt) {
			t.Errorf("without the entries %v, the survey finds damage at %v", spoilt, damaged)
		}
		_, err := s.Blobs(31)
		ok(t, err)
		place, _, err := s.Copy(y.Commitment())
		if _, errBlob := s.Blob(place.Height, place.Index); err != nil || errBlob != nil {
			t.Errorf("without the entries %v, it looks for y in block %d: %v, %v", spoilt, place.Height, err, errBlob)
		}
	}
}
