package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

var smallArchive = Options{Archive: true, SegmentBytes: smallSegments.SegmentBytes}

// filled returns the disk of a closed store that has committed up to a height,
// with failed rounds in between, and has staged the next block.
func (c *history) filled(t testing.TB, options Options, tip uint64) (*vfs.MemFS, Bounds) {
	t.Helper()
	c.grow(tip + 1)
	fs := vfs.NewCrashableMem()
	s := c.open(t, fs, options)
	for height := uint64(0); height < tip; height = s.Bounds().Tip.Height {
		ok(t, s.Stage(c.blob(50)))
		ok(t, s.Commit(c.span(height+1, min(tip, height+1+c.rand.Uint64N(3)))...))
	}
	ok(t, errors.Join(s.Stage(c.blocks[tip+1].Blobs()...), s.Sync(), s.Prune(), s.Close()))
	return fs, s.Bounds()
}

// rebuild takes a store to the end of its rebuild, and counts the headers that it needed from peers.
func (c *history) rebuild(s *Store) (fetched int, err error) {
	for err == nil {
		progress, rebuilding := s.Rebuilding()
		if !rebuilding {
			break
		}
		if s.Bounds().Tip.Height > 0 {
			return 0, fmt.Errorf("the bounds are %+v in the middle of a rebuild", s.Bounds())
		}
		if missing := progress.Missing.Height; missing > 0 {
			headers := c.headers(missing-min(missing-1, 9), missing)
			fetched, err = fetched+len(headers), s.Backfill(chaintest.Outlines(headers))
		}
		if err == nil {
			err = s.StepRebuild()
		}
	}
	return fetched, err
}

// rebuilt opens a store that has no usable index, as a node does.
func (c *history) rebuilt(t testing.TB, fs vfs.FS, options Options) (s *Store, fetched int) {
	t.Helper()
	s, err := Open(fs, testDir, c.Genesis, options)
	if errors.Is(err, ErrCorrupt) {
		ok(t, DiscardIndex(fs, testDir))
		s, err = Open(fs, testDir, c.Genesis, options)
	}
	ok(t, err)
	closeAtEnd(t, s)
	fetched, err = c.rebuild(s)
	ok(t, err)
	return s, fetched
}

func spoilEntries(t testing.TB, c *history, fs vfs.FS, heights ...uint64) {
	t.Helper()
	catalog := newStore(fs, testDir, c.Genesis, Options{}).catalog
	for _, height := range heights {
		path := catalog.Path(height / catfile.EntriesPerFile)
		data := contents(t, fs, path)
		data[catalog.Offset(height)+c.rand.Int64N(200)] ^= 1
		rewrite(t, fs, path, data)
	}
}

func isWrite(op errorfs.Op) bool {
	return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && op.Kind != errorfs.OpFilePreallocate
}

func TestALostIndexIsRebuiltWithoutWritingABlob(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const tip = catfile.EntriesPerFile + 100
	for name, options := range map[string]Options{"archive": smallArchive, "pruned": smallSegments} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newHistory(1)
			fs, bounds := c.filled(t, options, tip)
			before := files(t, fs, testDir, segfile.SegmentSuffix)
			if got, want := len(files(t, fs, testDir, catfile.CatalogSuffix)), 2-int(bounds.Kept/catfile.EntriesPerFile); got != want {
				t.Errorf("there are %d catalog files, not %d", got, want)
			}
			ok(t, errors.Join(fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/witness")))
			var writes atomic.Int64
			s, fetched := c.rebuilt(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.HasSuffix(op.Path, segfile.SegmentSuffix) {
					writes.Add(1)
				}
				return nil
			})), options)

			next := c.blocks[tip+1].Blobs()
			if s.Bounds() != bounds || fetched != 0 {
				t.Fatalf("the bounds are %+v and were %+v; %d headers were fetched", s.Bounds(), bounds, fetched)
			}
			if !maps.Equal(files(t, fs, testDir, segfile.SegmentSuffix), before) || writes.Load() > int64(len(next)) {
				t.Errorf("the segments have changed, with %d writes", writes.Load())
			}
			for _, blob := range next {
				if _, staged := s.Staged(blob.Commitment()); !staged {
					t.Error("a blob of the next block is no longer staged")
				}
			}
			c.agrees(t, s)
			c.commitTo(t, s, tip+40)
			ok(t, s.Prune())
			c.agrees(t, s)
		})
	}
}

func TestARebuildingStoreTakesNoBlock(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 5)
	ok(t, DiscardIndex(fs, testDir))
	s := c.open(t, fs, smallArchive)
	fails(t, s.Commit(c.blocks[1]), ErrRebuilding)
	fails(t, s.Stage(c.blob(10)), ErrRebuilding)
	ok(t, errors.Join(s.Prune(), s.Close()))
	_, err := c.verify(fs)
	fails(t, err, ErrRebuilding)
}

func TestAnIndexThatIsOlderThanTheBlobsIsRebuilt(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 10)
	backup := copyOf(fs, c)
	s := c.open(t, fs, smallArchive)
	c.commitTo(t, s, 30)
	ok(t, errors.Join(s.Close(), fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/witness")))
	_, err := vfs.Clone(backup, fs, testDir+"/index", testDir+"/index")
	ok(t, err)

	_, err = c.verify(fs)
	fails(t, err, ErrCorrupt)
	if s, _ = c.rebuilt(t, fs, smallArchive); s.Bounds().Tip.Height != 30 {
		t.Fatalf("the bounds are %+v", s.Bounds())
	}
	c.agrees(t, s)
	if _, err := fs.Stat(testDir + "/" + indexdb.DamagedIndex); err == nil {
		t.Error("the old index outlives the rebuild")
	}
}

func TestBlocksWithoutAnEntryLoseOnlyTheirCertificates(t *testing.T) {
	t.Parallel()
	c, spoiled := newHistory(2), []uint64{1, 2, 7, 9, 11, 13, 15, 17, 19, 21, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 59}
	fs, bounds := c.filled(t, smallArchive, 60)
	spoilEntries(t, c, fs, spoiled...)
	ok(t, DiscardIndex(fs, testDir))
	s, _ := c.rebuilt(t, fs, smallArchive)
	if s.Bounds() != bounds {
		t.Fatalf("the bounds are %+v and were %+v", s.Bounds(), bounds)
	}
	c.agrees(t, s, ErrDamaged)
	for _, height := range spoiled {
		_, err := s.Blobs(height)
		ok(t, err)
		fails(t, s.Check(height), ErrDamaged)
		ok(t, errors.Join(s.Repair(c.blocks[height]), s.Check(height)))
	}
	c.agrees(t, s)
}

func TestBlobsThatARebuildCannotFindAreRepairedAndSurviveTheNext(t *testing.T) {
	t.Parallel()
	c := newHistory(3)
	fs, _ := c.filled(t, smallArchive, 40)
	for height := uint64(1); height < 30; height++ {
		spoilEntries(t, c, fs, height)
	}
	ok(t, errors.Join(fs.Remove(folder.NumberedPath(fs, testDir+"/blobs", 2, segfile.SegmentSuffix)), DiscardIndex(fs, testDir)))
	s, _ := c.rebuilt(t, fs, smallArchive)
	c.agrees(t, s, ErrDamaged)
	lost := 0
	for _, b := range c.span(1, 40) {
		if _, err := s.Blobs(b.Header().Height); err != nil {
			lost++
		}
		ok(t, s.Repair(b))
	}
	if lost == 0 || lost > 10 {
		t.Errorf("%d blocks lacked a blob", lost)
	}
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	s, fetched := c.rebuilt(t, fs, smallArchive)
	for range 2 * garbageBlocks * c.MaxBlobs {
		ok(t, errors.Join(s.stageRow(randomBlob(10)), s.keepRow()))
	}
	if c.agrees(t, s); fetched > 0 {
		t.Errorf("%d headers were fetched, although every entry had been repaired", fetched)
	}
}

func TestTheCatalogIsRepairedFromTheIndex(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, smallArchive)
	c.commitTo(t, s, 10)
	ok(t, s.SyncCatalog())
	ok(t, s.Commit(c.span(11, 20)...))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	spoilEntries(t, c, fs, 5, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20) // The last ten are as after a power cut in their commit.

	s = c.open(t, fs, smallArchive)
	fails(t, s.Check(5), ErrDamaged)
	ok(t, errors.Join(s.RepairCatalog(5), s.Check(5), s.SyncCatalog()))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	ok(t, DiscardIndex(fs, testDir))
	s, fetched := c.rebuilt(t, fs, smallArchive)
	if c.agrees(t, s); fetched > 0 || s.Bounds().Tip.Height != 20 {
		t.Errorf("%d headers were fetched, and the bounds are %+v", fetched, s.Bounds())
	}
}

func TestBlobsThatNoCatalogDescribesAreSetAside(t *testing.T) {
	c, dir, options := newHistory(1), t.TempDir(), Options{SegmentBytes: 1}
	s, err := Open(vfs.Default, dir, c.Genesis, options)
	ok(t, err)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Commit(c.add(0, c.blob(100)))))
	locked := c.blob(100)
	ok(t, errors.Join(s.Stage(locked), s.Close(), DiscardIndex(vfs.Default, dir)))
	ok(t, errors.Join(os.Remove(s.catalog.Path(0)), os.Truncate(s.segments.Path(2), salvage.MaxUndescribed+1)))
	s, err = Open(vfs.Default, dir, c.Genesis, options)
	ok(t, err)
	ok(t, s.Close()) // A second start must keep what the first has set aside.
	s, err = Open(vfs.Default, dir, c.Genesis, options)
	ok(t, err)
	defer s.Close()
	if _, staged := s.Staged(locked.Commitment()); !staged {
		t.Error("the staged blob is gone")
	}
	c.jumpTo(t, s, 60)
	c.commitTo(t, s, 120)
	a, err := s.Adoption()
	ok(t, errors.Join(err, s.Prune()))
	var saved []chain.Blob
	for _, path := range a.Files {
		ok(t, s.salvage.ScanAside(path, func(r segfile.Record) error { saved = append(saved, r.Blob); return nil }))
	}
	for _, h := range c.headers(1, 2) {
		if !slices.ContainsFunc(saved, h.Blobs[0].Matches) {
			t.Errorf("the blob of block %d is not in %v", h.Height, a.Files)
		}
	}
}

// The first failed rounds fill the segment that has committed blobs, later ones a second, and a crash leaves a third with the kept blobs.
func TestWhatAStallHasStagedDoesNotKeepARebuildFromStarting(t *testing.T) {
	const block, vouched = 255 * (segfile.RecordHeadSize + chain.MaxBlobSize), 256 * (segfile.RecordHeadSize + chain.MaxBlobSize)
	const stalled = (garbageBlocks+2)*block + vouched
	for _, run := range []struct {
		maxBlobs int
		bytes    int64
		options  Options
		saves    bool
	}{
		{255, 2*stalled + block + vouched, Options{}, false},
		{255, 1 << 30, Options{}, true},
		{6, salvage.MaxUndescribed + 1, Options{}, true},
		// These may have the only copy, so they take nothing for merely staged.
		{255, salvage.MaxUndescribed + 1, Options{Archive: true}, true},
		{255, salvage.MaxUndescribed + 1, Options{Keep: 1000 * time.Hour}, true},
	} {
		c, dir := newHistory(1), t.TempDir()
		c.Network = chaintest.New(1, func(p *chain.Params) { p.MaxBlobs = run.maxBlobs })
		s, err := Open(vfs.Default, dir, c.Genesis, run.options)
		ok(t, err)
		ok(t, s.Commit(c.add(0, c.blob(100))))
		committed := int64(s.segments.End.Offset)
		ok(t, errors.Join(s.Stage(c.blob(100)), s.Close(), DiscardIndex(vfs.Default, dir), os.Truncate(s.segments.Path(1), committed+run.bytes)))
		s, err = Open(vfs.Default, dir, c.Genesis, run.options)
		ok(t, err)
		ok(t, s.Close())
		if saved := files(t, vfs.Default, dir, salvage.PackSuffix); (len(saved) > 0) != run.saves {
			t.Errorf("with %d blobs a block and %d MiB after the last, it saves %v", run.maxBlobs, run.bytes>>20, saved)
		}
	}
}

func TestTheLargestBlockFitsItsSlot(t *testing.T) {
	c := newHistory(1)
	var blobs []chain.Blob
	for range c.MaxBlobs {
		blobs = append(blobs, c.blob(10))
	}
	ok(t, c.open(t, vfs.NewMem(), Options{}).Commit(c.Block(c.Anchor(), chain.Namespace(strings.Repeat("z", chain.MaxNamespaceLength)), blobs...)))
}

// interrupted is a rebuild that needs every stage, from the discarding of the index on.
type interrupted struct {
	*history
	disk   *vfs.MemFS
	bounds Bounds
}

func newInterrupted(t *testing.T) interrupted {
	c := newHistory(4)
	disk, bounds := c.filled(t, smallSegments, 60)
	spoilEntries(t, c, disk, 40, 41, 50)
	return interrupted{c, disk, bounds}
}

func (r interrupted) run(disk *vfs.MemFS, inject func() error) error {
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isWrite(op) {
			return inject()
		}
		return nil
	}))
	if err := DiscardIndex(fs, testDir); err != nil {
		return err
	}
	s, err := Open(fs, testDir, r.Genesis, smallSegments)
	if err != nil {
		return err
	}
	_, err = r.rebuild(s)
	return errors.Join(err, s.Close())
}

func (r interrupted) resumes(t *testing.T, fs vfs.FS) {
	t.Helper()
	s, _ := r.rebuilt(t, fs, smallSegments)
	defer s.Close()
	if s.Bounds() != r.bounds {
		t.Fatalf("the bounds are %+v and were %+v", s.Bounds(), r.bounds)
	}
	for _, b := range r.span(r.bounds.Kept, r.bounds.Tip.Height) {
		_, err := s.Blobs(b.Header().Height)
		ok(t, errors.Join(err, s.Repair(b)))
	}
	r.agrees(t, s)
}

func TestAPowerCutAtEveryWriteOfARebuild(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r, random := newInterrupted(t), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	var cuts []vfs.FS
	ok(t, r.run(r.disk, func() error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 1 + random.IntN(100)} {
			cuts = append(cuts, r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}))
	r.allResume(t, cuts)
	t.Log(len(cuts), "power cuts")
}

func (r interrupted) allResume(t *testing.T, disks []vfs.FS) {
	const parts = 4
	for part := range parts {
		t.Run(fmt.Sprint("part ", part), func(t *testing.T) {
			t.Parallel()
			for i := part; i < len(disks); i += parts {
				r.resumes(t, disks[i])
				disks[i] = nil
			}
		})
	}
}

func TestAFailureOfEveryWriteOfARebuild(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	r := newInterrupted(t)
	var disks []vfs.FS
	for failing := int32(1); ; failing++ {
		var writes atomic.Int32
		disk := copyOf(r.disk, r.history)
		err := r.run(disk, func() error {
			if writes.Add(1) == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		if writes.Load() < failing {
			ok(t, err)
			t.Log(failing-1, "failures")
			r.allResume(t, disks)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("write %d failed, and the store said %v", failing, err)
		}
		disks = append(disks, disk)
	}
}

// The catalog's last entry holds the bounds that a rebuild restores, and a start can move them without a commit.
func TestARebuildDoesNotTakeBackWhatAStartHasPruned(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 100)
	s := c.open(t, fs, Options{Shorten: true, SegmentBytes: smallSegments.SegmentBytes})
	pruned := s.Bounds()
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	ok(t, DiscardIndex(fs, testDir))
	if s, _ = c.rebuilt(t, fs, smallArchive); s.Bounds() != pruned || pruned.Kept == 1 {
		t.Fatalf("the range starts at %d, and had started at %d", s.Bounds().Earliest, pruned.Earliest)
	}
	c.agrees(t, s)
}

// A rebuild chooses a new place for a blob that it cannot find. That block may be the top entry of a later rebuild.
func TestASecondRebuildKeepsWhatTheFirstHasRepaired(t *testing.T) {
	const top, tip = 4, 5
	c, fs, options := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 1000}
	for range tip + 1 {
		c.add(0, c.blob(2000)) // a segment each
	}
	s := c.open(t, fs, options)
	c.commitTo(t, s, tip)

	// The index, one block's entry and that block's segment are lost. The store repairs all three.
	places := placesOf(t, s, top)
	ok(t, errors.Join(s.Close(), fs.Remove(s.segments.Path(places[0].Segment)), DiscardIndex(fs, testDir)))
	spoilEntries(t, c, fs, top)
	s, _ = c.rebuilt(t, fs, options)
	ok(t, s.Repair(c.blocks[top]))
	c.agrees(t, s)

	// The index is lost again, and with it the entries above that block.
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	spoilEntries(t, c, fs, tip)
	if s, _ = c.rebuilt(t, fs, options); s.Bounds().Tip.Height != top {
		t.Fatalf("the bounds are %+v", s.Bounds())
	}
	if _, err := s.Blobs(top); err != nil {
		t.Fatal("the second rebuild itself lost the blob:", err)
	}
	for range 2 * garbageBlocks * c.MaxBlobs {
		ok(t, errors.Join(s.stageRow(c.blob(10)), s.keepRow()))
	}
	if _, err := s.Blobs(top); err != nil {
		t.Errorf("Unstage has removed the blob of committed block %d: %v", top, err)
	}
}

// The blobs that are repaired after a rebuild lie apart from all others, and the index may be lost again before the next commit.
func TestRepairedBlobsDoNotKeepASecondRebuildFromStarting(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const lost = 260 // full blocks, which are a little over maxUndescribed
	c, fs, options := newHistory(1), vfs.NewMem(), Options{Archive: true, SegmentBytes: 1000}
	var heights []uint64
	for i := range uint64(lost + 2) {
		var blobs []chain.Blob
		for range c.MaxBlobs {
			blobs = append(blobs, c.blob(chain.MaxBlobSize))
		}
		if c.add(0, blobs...); 0 < i && i <= lost {
			heights = append(heights, i)
		}
	}
	s := c.open(t, fs, options)
	c.commitTo(t, s, lost+1)
	for _, height := range heights {
		ok(t, fs.Remove(s.segments.Path(placesOf(t, s, height)[0].Segment)))
	}
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	spoilEntries(t, c, fs, heights...)
	s, _ = c.rebuilt(t, fs, options)
	ok(t, s.Repair(c.blocks[1:lost+1]...))
	c.agrees(t, s)

	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	s, err := Open(fs, testDir, c.Genesis, options)
	if err != nil {
		t.Fatal("every blob and every entry is intact, and yet:", err)
	}
	ok(t, s.Close())
}

func TestAPowerCutThatAlsoTakesTheIndexTakesBackNoHeight(t *testing.T) {
	c, disk := newHistory(1), vfs.NewCrashableMem()
	var s *Store
	var mu sync.Mutex
	cuts := map[*vfs.MemFS]uint64{} // with the height that readers saw
	cut := func() {
		mu.Lock()
		defer mu.Unlock()
		seen := s.Bounds().Tip.Height
		cuts[disk.CrashClone(vfs.CrashCloneCfg{})] = seen
	}
	var armed atomic.Bool
	s = c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && isWrite(op) {
			cut()
		}
		return nil
	})), Options{})
	armed.Store(true)
	c.commitTo(t, s, 4)
	armed.Store(false)
	cut()
	for fs, seen := range cuts {
		ok(t, DiscardIndex(fs, testDir))
		if after, _ := c.rebuilt(t, fs, Options{}); after.Bounds().Tip.Height < seen {
			t.Fatalf("it is back at %d, from %d", after.Bounds().Tip.Height, seen)
		}
	}
}

func TestARebuildNeedsNoPeerForTheHeadersOfPrunedOrSkippedBlocks(t *testing.T) {
	t.Parallel()
	const edge, tip = catfile.EntriesPerFile + 10, 3*catfile.EntriesPerFile + 100
	c, disk := newHistory(1), vfs.NewCrashableMem()
	for range tip {
		c.add(0)
	}
	s := c.open(t, disk, Options{})
	ok(t, errors.Join(s.Backfill(c.expired(1, edge-1)), s.FastForward(c.blocks[edge]), s.Commit(c.span(edge+1, tip)...), s.Prune(), s.Close()))
	if left := files(t, disk, testDir, catfile.CatalogSuffix); len(left) != 1 {
		t.Fatalf("the catalog has %v", left)
	}
	ok(t, DiscardIndex(disk, testDir))
	s, fetched := c.rebuilt(t, disk.CrashClone(vfs.CrashCloneCfg{}), Options{})
	if c.agrees(t, s); fetched > 0 {
		t.Errorf("%d headers were fetched", fetched)
	}

	// A damaged copy is not believed, and a peer is asked for that header alone.
	path := folder.NumberedPath(disk, s.headerFiles.Dir(), 1, hdrfile.HeadersSuffix)
	data := contents(t, disk, path)
	data[len(data)-20] ^= 1
	rewrite(t, disk, path, data)
	s, fetched = c.rebuilt(t, disk, Options{})
	if c.agrees(t, s); fetched == 0 || fetched > 10 {
		t.Errorf("%d headers were fetched", fetched)
	}
}

func TestSkippedHeadersOutliveTheIndexBeforeTheirFileIsWhole(t *testing.T) {
	t.Parallel()
	const far = catfile.EntriesPerFile + 20
	c := newHistory(1)
	for range far + 10 {
		c.add(0)
	}
	for name, test := range map[string]struct {
		run    func(t *testing.T, s *Store)
		drafts int
	}{
		"a jump": {func(t *testing.T, s *Store) { c.jumpTo(t, s, 40) }, 1},
		"two jumps": {func(t *testing.T, s *Store) {
			c.jumpTo(t, s, 40)
			c.commitTo(t, s, 50)
			c.jumpTo(t, s, 90)
			c.commitTo(t, s, 95)
		}, 1},
		"a jump into the next file": {func(t *testing.T, s *Store) {
			c.jumpTo(t, s, 40)
			c.jump(t, s, far)
		}, 1},
		"a file that becomes whole": {func(t *testing.T, s *Store) {
			c.jumpTo(t, s, catfile.EntriesPerFile-10)
			ok(t, errors.Join(s.Commit(c.span(catfile.EntriesPerFile-9, far)...), s.Prune()))
		}, 0},
		"a rewind into a whole file": {func(t *testing.T, s *Store) {
			c.jumpTo(t, s, catfile.EntriesPerFile-10)
			ok(t, errors.Join(s.Commit(c.span(catfile.EntriesPerFile-9, far)...), s.Prune(), s.Rewind(catfile.EntriesPerFile-5)))
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := c.open(t, disk, smallArchive)
			test.run(t, s)
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			ok(t, DiscardIndex(crashed, testDir))
			rebuilt, fetched := c.rebuilt(t, crashed, smallArchive)
			if fetched > 0 || rebuilt.Bounds() != s.Bounds() {
				t.Fatalf("%d headers were fetched, and the bounds went from %+v to %+v", fetched, s.Bounds(), rebuilt.Bounds())
			}
			c.agrees(t, rebuilt, ErrSkipped)
			if drafts, err := folder.ListNumbered(disk, s.headerFiles.Dir(), hdrfile.DraftSuffix); err != nil || len(drafts) != test.drafts {
				t.Errorf("the drafts are %v: %v", drafts, err)
			}
		})
	}
}

func TestARebuildKeepsTheHeadersThatItFetchedOutsideTheIndex(t *testing.T) {
	t.Parallel()
	c, disk := newHistory(1), vfs.NewCrashableMem()
	c.grow(40)
	s := c.open(t, disk, smallArchive)
	c.jumpTo(t, s, 40)
	ok(t, disk.Remove(folder.NumberedPath(disk, s.headerFiles.Dir(), 0, hdrfile.DraftSuffix)))
	for _, want := range []int{39, 0} {
		ok(t, errors.Join(s.Close(), DiscardIndex(disk, testDir)))
		var fetched int
		if s, fetched = c.rebuilt(t, disk, smallArchive); fetched != want {
			t.Fatalf("%d headers were fetched, not %d", fetched, want)
		}
	}
}

// Both nodes have lost their index. Each has one damaged header, of which the other has an intact copy.
func TestTwoRebuildsGiveEachOtherTheHeadersThatTheyLack(t *testing.T) {
	t.Parallel()
	const tip = 3*catfile.EntriesPerFile + 100
	c := newHistory(1)
	for range tip {
		c.add(0)
	}
	var stores [2]*Store
	for i := range stores {
		disk := vfs.NewMem()
		s := c.open(t, disk, Options{})
		ok(t, errors.Join(s.Commit(c.span(1, tip)...), s.Prune(), s.Close(), DiscardIndex(disk, testDir)))
		path := folder.NumberedPath(disk, s.headerFiles.Dir(), uint64(i+1), hdrfile.HeadersSuffix)
		data := contents(t, disk, path)
		data[len(data)-20] ^= 1
		rewrite(t, disk, path, data)
		stores[i] = c.open(t, disk, Options{})
	}
	for range 100 {
		for i, s := range stores {
			progress, _ := s.Rebuilding()
			if header, err := stores[1-i].Outline(progress.Missing.Height, true); err == nil {
				ok(t, s.Backfill([]chain.Outline{header}))
			}
			ok(t, s.StepRebuild())
		}
	}
	for i, s := range stores {
		if progress, rebuilding := s.Rebuilding(); rebuilding {
			t.Errorf("store %d still waits for header %d", i, progress.Missing.Height)
		}
	}
}

func TestARebuildShowsOnlyTheHeadersThatAreLinkedToItsLastCommit(t *testing.T) {
	const gap, tip = 20, 30
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, tip)
	ok(t, DiscardIndex(fs, testDir))
	spoilEntries(t, c, fs, gap)
	s := c.open(t, fs, smallArchive)
	for range 10 {
		ok(t, s.StepRebuild())
	}
	for height := range uint64(tip + 2) {
		h, err := s.Outline(height, true)
		if linked := gap < height && height <= tip; linked && (err != nil || h.Hash() != c.blocks[height].Hash()) || !linked && !errors.Is(err, ErrNotFound) {
			t.Errorf("header %d: %v", height, err)
		}
	}
}

func TestBlocksWithoutCertificatesAreCommittedOnlyWithTheOneThatProvesThem(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, smallArchive)
	c.commitTo(t, s, 4)
	end := c.span(9, 9)[0]
	forged := slices.Clone(c.span(6, 6)[0].Blobs())
	for _, run := range [][]chain.Block{c.span(6, 8), c.span(5, 7), slices.Concat(c.span(5, 5), c.span(7, 8)), newHistory(2).span(5, 8)} {
		s := c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), smallArchive)
		if _, err := s.Shelve(c.headers(5, 5)[0], c.span(5, 5)[0].Blobs()); err == nil {
			t.Fatal("it has shelved a block whose header it lacks")
		}
		c.shelve(t, s, 8, run)
		if taken, err := s.Shelve(c.headers(6, 6)[0], append(forged, c.blob(9))); taken || err != nil || s.Bridge(5, end) == nil {
			t.Fatal("it has committed blocks that nothing proves, or that it does not hold")
		}
	}
	c.shelve(t, s, 8, c.span(5, 8))
	if b := s.Bounds(); b.Tip.Height != 4 {
		t.Fatalf("its bounds are %+v", b)
	}
	ok(t, s.Bridge(5, end))
	for _, loseIndex := range []bool{false, true} {
		disk := fs.CrashClone(vfs.CrashCloneCfg{})
		if loseIndex {
			ok(t, DiscardIndex(disk, testDir))
		}
		s, _ := c.rebuilt(t, disk, smallArchive)
		for height := uint64(5); height <= 9; height++ {
			_, err := s.Blobs(height)
			ok(t, err)
		}
		if damaged := surveyed(t, s); len(damaged) != 4 {
			t.Fatalf("the survey finds damage at %v", damaged)
		}
		ok(t, s.Repair(c.span(5, 8)...))
		c.agrees(t, s)
	}
}

func TestAnAuditCountsTheBlobsOfBlocksWithoutCertificates(t *testing.T) {
	t.Parallel()
	for _, hasLostBlobs := range []bool{false, true} {
		c := newHistory(3)
		fs, _ := c.filled(t, smallArchive, 40)
		for height := uint64(1); height < 30; height++ {
			spoilEntries(t, c, fs, height)
		}
		if ok(t, DiscardIndex(fs, testDir)); hasLostBlobs {
			ok(t, fs.Remove(folder.NumberedPath(fs, testDir+"/blobs", 2, segfile.SegmentSuffix)))
		}
		s, _ := c.rebuilt(t, fs, smallArchive)
		var lost uint64
		for height := uint64(1); height <= 40; height++ {
			if _, err := s.Blobs(height); err != nil {
				lost++
			}
		}
		held, _, err := s.Audit(t.Context(), func(string) bool { return true })
		if ok(t, err); (lost > 0) != hasLostBlobs || held.Damaged != lost || held.Count() != 40-lost {
			t.Errorf("%d blocks lack a blob, and the audit finds %+v", lost, held)
		}
	}
}
