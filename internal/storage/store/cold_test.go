package store

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

var hdds = []string{"/hdd1", "/hdd2"}

// tiered keeps about five blocks on the fast disk.
func tiered(options Options) Options {
	options.Cold.Paths, options.Hot, options.SegmentBytes = hdds, 5*time.Second, smallSegments.SegmentBytes
	return options
}

func coldDisk(t testing.TB) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	for _, hdd := range hdds {
		ok(t, durable.MkdirAll(disk, hdd))
	}
	return disk
}

// tend goes on until nothing moves, and returns the last turn's failures.
func tend(s *Store) (err error) {
	for idle := 0; idle < 2; idle++ {
		err = nil
		for _, path := range s.ColdPaths() {
			moved, failure := s.TendCold(path)
			if err = errors.Join(err, failure); moved {
				idle = 0
			}
		}
	}
	return err
}

// cooled returns a store that has committed some blocks, and moved the older ones.
func (c *history) cooled(t *testing.T, fs vfs.FS, options Options, tip uint64) *Store {
	t.Helper()
	s := c.open(t, fs, tiered(options))
	ok(t, tend(s))
	c.commitTo(t, s, tip)
	ok(t, errors.Join(s.Prune(), tend(s)))
	for _, hdd := range hdds {
		if len(files(t, fs, hdd, ".seg")) == 0 {
			t.Fatalf("nothing has moved to %s", hdd)
		}
	}
	return s
}

// heightsIn returns the blocks that have a blob under a path.
func heightsIn(t *testing.T, s *Store, dir string) (heights []uint64) {
	t.Helper()
	for height := s.FirstHeld(s.Bounds().Kept); height <= s.Bounds().Tip.Height; height = s.FirstHeld(height + 1) {
		if slices.ContainsFunc(placesOf(t, s, height), func(at segfile.Location) bool { return strings.HasPrefix(s.segments.Path(at.Segment), dir) }) {
			heights = append(heights, height)
		}
	}
	return heights
}

// unmount leaves an empty folder at a path, until the result is called.
func unmount(t *testing.T, fs vfs.FS, hdd string) (mount func()) {
	ok(t, errors.Join(fs.Rename(hdd, hdd+".away"), fs.MkdirAll(hdd, 0o700)))
	return func() {
		if names, _ := fs.List(hdd); len(names) > 0 {
			t.Fatalf("%v was written under the empty mount point", names)
		}
		ok(t, errors.Join(fs.Remove(hdd), fs.Rename(hdd+".away", hdd)))
	}
}

func declareLost(t *testing.T, fs vfs.FS, hdd string, replaced bool) {
	t.Helper()
	folders, err := ColdFolders(fs, testDir)
	ok(t, err)
	ok(t, DeclareLost(fs, testDir, folders[slices.IndexFunc(folders, func(f ColdFolder) bool { return f.Path == hdd })].ID, replaced))
}

func wantStates(t *testing.T, s *Store, want ...ColdState) {
	t.Helper()
	if got := s.ColdStatus(); !slices.EqualFunc(got, want, func(s ColdStatus, state ColdState) bool { return s.State == state }) {
		t.Fatalf("the disks are %+v, not %v", got, want)
	}
}

// onCold calls a function before each call to the cold disks.
func onCold(fs vfs.FS, inject func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/hdd") {
			return inject(op)
		}
		return nil
	}))
}

func TestOldSegmentsMoveToColdFoldersAndExpireThere(t *testing.T) {
	c, fs := newHistory(1), coldDisk(t)
	s := c.cooled(t, fs, Options{}, 25)
	for tip := uint64(30); tip <= 120; tip += 10 {
		c.commitTo(t, s, tip)
		ok(t, errors.Join(s.Prune(), tend(s)))
		c.agrees(t, s)
		young, err := s.FirstWithin(5 * time.Second)
		ok(t, err)
		if cold := heightsIn(t, s, "/hdd"); len(cold) == 0 || slices.Max(cold) >= young || young < tip-6 {
			t.Fatalf("blocks %v are cold, and those from %d on are young", cold, young)
		}
		hot, kept := s.ledger.State().Staging.Segment, s.ledger.State().Staging.Segment
		if l, err := s.ledger.Layout(young); err == nil {
			hot = l.Floor
		}
		if l, err := s.ledger.Layout(s.Bounds().Kept); err == nil {
			kept = l.Floor
		}
		for name := range files(t, fs, "/", ".seg") {
			n, _ := folder.SegmentNumber(path.Base(name))
			if n < kept || n < hot && path.Base(path.Dir(name)) == "blobs" {
				t.Fatalf("%s is left, although segments are kept from %d and hot from %d", name, kept, hot)
			}
		}
	}
	ok(t, s.Close())
	if damaged, err := c.verify(fs); len(damaged) > 0 || err != nil {
		t.Fatal(damaged, err)
	}
	s = c.open(t, onCold(fs, func(op errorfs.Op) error { t.Errorf("a start touches %s", op.Path); return nil }), tiered(Options{}))
	if damaged := surveyed(t, s); len(damaged) > 0 {
		t.Errorf("the survey finds %v", damaged)
	}
}

func TestNoPowerCutInAMoveALossOrAFillLosesABlob(t *testing.T) {
	t.Parallel()
	c, disk, options := newHistory(2), coldDisk(t), tiered(archive)
	s := c.open(t, disk, options)
	c.commitTo(t, s, 14)
	c.jump(t, s, 600)
	c.commitTo(t, s, 608)
	ok(t, s.Close())
	// Blocks count as stored once Put has returned, and as lost once the operator has said so.
	var lost []uint64
	note := func(fs vfs.FS, word string) error { _, err := durable.Replace(fs, word, nil); return err }
	cuts, err := oldhomes.PowerCuts(disk, 2*faultStride, func(fs vfs.FS) error {
		s, err := Open(fs, testDir, c.Genesis, options)
		if err != nil {
			return err
		}
		defer s.Close()
		if err := errors.Join(tend(s), s.Put(c.span(254, 257)...), note(fs, "filled")); err != nil {
			return err
		}
		lost = heightsIn(t, s, hdds[0])
		folders, _ := ColdFolders(fs, testDir)
		id := folders[slices.IndexFunc(folders, func(f ColdFolder) bool { return f.Path == hdds[0] })].ID
		if err := errors.Join(note(fs, "lost"), DeclareLost(fs, testDir, id, true), tend(s)); err != nil {
			return err
		}
		for _, height := range lost {
			err = errors.Join(err, s.Put(c.blocks[height]))
		}
		return errors.Join(err, note(fs, "repaired"))
	}, func(cut *vfs.MemFS) {
		has := func(word string) bool { _, err := cut.Stat(word); return err == nil }
		s := c.open(t, cut, options)
		ok(t, tend(s))
		for _, height := range surveyed(t, s) {
			if !has("lost") || has("repaired") || !slices.Contains(lost, height) {
				t.Fatalf("block %d counts as damaged", height)
			}
			ok(t, s.Put(c.blocks[height]))
		}
		c.servesBlobs(t, s, 1, 14)
		c.servesBlobs(t, s, 600, 608)
		if !has("filled") {
			ok(t, s.Put(c.span(254, 257)...))
		}
		c.servesBlobs(t, s, 254, 257)
		if waiting, err := s.ColdWaiting(); waiting > 0 || err != nil || len(files(t, cut, "/", ".seg.new")) > 0 && !has("lost") {
			t.Fatalf("%d files are still to move, or a copy is left: %v", waiting, err)
		}
		ok(t, s.Close())
	})
	if ok(t, err); len(lost) == 0 || cuts < 300 {
		t.Errorf("%d cuts, and blocks %v were lost", cuts, lost)
	}
}

// garbling is a file system whose cold disks return a wrong byte from a copy.
type garbling struct{ vfs.FS }

func (g garbling) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(name, "/hdd") {
		_ = folder.ChangeFile(g.FS, name, func(f vfs.File) error { _, err := f.WriteAt([]byte{0xff}, 0); return err })
	}
	return g.FS.Open(name, options...)
}

func TestAMoveThatFailsAnywhereKeepsItsSourceAndStopsNothing(t *testing.T) {
	t.Parallel()
	c, disk := newHistory(3), coldDisk(t)
	s := c.open(t, disk, tiered(archive))
	c.commitTo(t, s, 12)
	ok(t, s.Close())

	s = c.open(t, garbling{copyOf(disk, c)}, tiered(archive))
	if _ = tend(s); s.ColdMoved() > 0 {
		t.Error("a copy that read back wrong has taken its source's place")
	}
	wantStates(t, s, "failing", "failing")
	c.agrees(t, s)

	for failAt, reached := int64(1), true; reached; failAt++ {
		var calls atomic.Int64
		fs := copyOf(disk, c)
		s := c.open(t, onCold(fs, func(errorfs.Op) error {
			if calls.Add(1) == failAt {
				return []error{syscall.EIO, syscall.ENOSPC, syscall.ENOENT}[failAt%3]
			}
			return nil
		}), tiered(archive))
		for range 3 {
			if err := tend(s); err != nil && !errors.Is(err, ErrOffline) || s.Err() != nil {
				t.Fatalf("call %d: %v, %v", failAt, err, s.Err())
			}
		}
		reached = calls.Swap(failAt) >= failAt
		ok(t, tend(s))
		if waiting, _ := s.ColdWaiting(); waiting > 0 || len(surveyed(t, s)) > 0 || s.ColdMoved() == 0 {
			t.Fatalf("after call %d has failed, %d files are still to move, or some count as damaged", failAt, waiting)
		}
		c.servesBlobs(t, s, 1, 12)
		wantStates(t, s, ColdOK, ColdOK)
		ok(t, s.Close())
	}
}

func TestAnUnmountedFolderIsNeitherDamagedNorExpired(t *testing.T) {
	c, fs := newHistory(4), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	away := heightsIn(t, s, hdds[0])
	mount := unmount(t, fs, hdds[0])
	for range 2 {
		fails(t, tend(s), ErrOffline)
		wantStates(t, s, "unmounted", ColdOK)
		for _, height := range away {
			for _, err := range []error{errorOf(s.Blobs(height)), s.Check(height), s.Put(c.blocks[height])} {
				if !errors.Is(err, ErrOffline) || Repairable(err) || errors.Is(err, ErrPruned) {
					t.Fatalf("block %d: %v", height, err)
				}
			}
		}
		c.commitTo(t, s, s.Bounds().Tip.Height+20)
		_ = tend(s)
		if waiting, _ := s.ColdWaiting(); waiting > 0 || len(surveyed(t, s)) > 0 {
			t.Fatalf("%d files have not gone to the other disk, or some count as damaged", waiting)
		}
		c.agrees(t, s, ErrOffline)
		ok(t, s.Close())
		fails(t, errorOf(c.verify(fs)), ErrOffline)
		ok(t, DiscardIndex(fs, testDir))
		s, _ = c.rebuilt(t, fs, tiered(archive))
	}
	mount()
	c.agrees(t, s)
	ok(t, tend(s))
	wantStates(t, s, ColdOK, ColdOK)
}

func TestAHungColdDiskHoldsUpNoCommitAndNoOtherDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk, hangs, released := newHistory(5), coldDisk(t), atomic.Bool{}, make(chan struct{})
		s := c.cooled(t, onCold(disk, func(op errorfs.Op) error {
			if hangs.Load() && strings.HasPrefix(op.Path, hdds[0]) {
				<-released
			}
			return nil
		}), archive, 40)
		stuck, fine := heightsIn(t, s, hdds[0])[0], heightsIn(t, s, hdds[1])[0]
		c.grow(80)
		hangs.Store(true)
		began := time.Now()
		var waits sync.WaitGroup
		waits.Go(func() { fails(t, s.Put(c.blocks[stuck]), ErrOffline) })
		waits.Go(func() { fails(t, errorOf(s.PutSome(stuck, nil, nil)), ErrOffline) })
		waits.Go(func() { fails(t, errorOf(s.TendCold(hdds[0])), ErrOffline) })
		waits.Go(func() { fails(t, errorOf(s.Blobs(stuck)), ErrOffline) })
		synctest.Wait()
		c.commitTo(t, s, 80)
		ok(t, errors.Join(s.Prune(), s.Put(c.blocks[fine]), errorOf(s.TendCold(hdds[1]))))
		if surveyed(t, s); time.Since(began) > 0 {
			t.Fatalf("the store has waited for %v", time.Since(began))
		}
		waits.Wait()
		began = time.Now()
		wantStates(t, s, "hung", ColdOK)
		if fails(t, errorOf(s.Blobs(stuck)), ErrOffline); !errors.Is(tend(s), ErrOffline) || time.Since(began) > 0 {
			t.Errorf("calls still wait for the disk: %v", time.Since(began))
		}
		if waiting, _ := s.ColdWaiting(); waiting > 0 {
			t.Errorf("%d files wait for it", waiting)
		}
		close(released)
		synctest.Wait()
		ok(t, tend(s))
		c.agrees(t, s)
		wantStates(t, s, ColdOK, ColdOK)
		ok(t, s.Close())
	})
}

func TestALostFolderCostsOnlyItsBlocksWhichComeBackStraightToAColdOne(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, disk := newHistory(6), coldDisk(t)
		var repairing atomic.Bool
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if repairing.Load() && op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, testDir) && path.Ext(op.Path) == ".seg" {
				t.Errorf("a repair writes %s", op.Path)
			}
			return nil
		}))
		s := c.cooled(t, fs, archive, 60)
		lost := heightsIn(t, s, hdds[0])
		unmount(t, fs, hdds[0])
		if declareLost(t, fs, hdds[0], false); restarts {
			ok(t, s.Close())
			s = c.open(t, fs, tiered(archive))
		}
		ok(t, tend(s))
		wantStates(t, s, "lost", ColdOK)
		// The last block gives its file its full length, and the others must stay on record.
		ok(t, errors.Join(s.Put(c.blocks[lost[len(lost)-1]]), s.Close()))
		s = c.open(t, fs, tiered(archive))
		if got := surveyed(t, s); !slices.Equal(got, lost[:len(lost)-1]) {
			t.Fatalf("blocks %v count as damaged, and the disk had %v", got, lost)
		}
		if ok(t, tend(s)); len(files(t, fs, hdds[0], "")) > 0 {
			t.Fatal("the empty mount point is in use")
		}
		declareLost(t, fs, hdds[0], true)
		ok(t, tend(s))
		wantStates(t, s, ColdOK, ColdOK)
		repairing.Store(true)
		for _, height := range lost {
			if outcome, err := s.PutSome(height, nil, c.blocks[height].Blobs()); err != nil || !outcome.Whole {
				t.Fatal(height, outcome, err)
			}
		}
		if c.agrees(t, s); len(surveyed(t, s)) > 0 || len(heightsIn(t, s, hdds[0])) == 0 {
			t.Error("some are still damaged, or the new disk has got none")
		}
	}
}

func TestAColdFileThatIsMissingOrWrongIsDamage(t *testing.T) {
	c, fs := newHistory(7), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	names := slices.Sorted(maps.Keys(files(t, fs, hdds[0], ".seg")))
	gone, wrong := heightsIn(t, s, names[0]), heightsIn(t, s, names[1])
	ok(t, fs.Remove(names[0]))
	rewrite(t, fs, names[1], contents(t, fs, names[1])[:20])
	fails(t, s.CheckBytes(wrong[0]), ErrDamaged)
	fails(t, s.CheckBytes(gone[0]), ErrOffline) // Only a listing can tell.
	if ok(t, tend(s)); !slices.Equal(surveyed(t, s), gone) || s.ColdLosses() != 1 {
		t.Fatalf("blocks %v count as damaged, and not %v", surveyed(t, s), gone)
	}
	ok(t, s.Close())
	if damaged, err := c.verify(fs); err != nil || !slices.Equal(slices.Sorted(maps.Keys(damaged)), slices.Concat(gone, wrong)) {
		t.Fatal(damaged, err)
	}
	s = c.open(t, fs, tiered(archive))
	ok(t, tend(s))
	for _, height := range slices.Concat(gone, wrong) {
		ok(t, s.Put(c.blocks[height]))
	}
	c.agrees(t, s)
}

func TestOlderBlocksWaitForAColdFolderAndDoNotFillTheFastDisk(t *testing.T) {
	c, disk, full := newHistory(8), coldDisk(t), atomic.Bool{}
	s := c.open(t, onCold(disk, func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}), tiered(archive))
	c.jump(t, s, 600)
	c.commitTo(t, s, 610)
	ok(t, tend(s))
	full.Store(true)
	for range 3 {
		fails(t, s.Put(c.span(1, 300)...), ErrOffline)
	}
	c.lacks(t, s, Span{Low: 1, High: 599})
	wantStates(t, s, "full", "full")
	full.Store(false)
	ok(t, errors.Join(tend(s), s.Put(c.span(1, 599)...)))
	c.lacks(t, s)
	if hot := files(t, disk, testDir+"/blobs", "2.old"); bytesIn(t, disk, testDir, ".old") != hot[testDir+"/blobs/0000000002.old"] || len(hot) != 1 {
		t.Errorf("the fast disk has %v, and should have only the shelf of the newest blocks", files(t, disk, testDir, ".old"))
	}
	c.commitTo(t, s, 780)
	if ok(t, tend(s)); bytesIn(t, disk, testDir, ".old") > 0 {
		t.Error("that shelf has not moved in its time")
	}
	c.servesBlobs(t, s, 1, 780)
}

func TestARepairDuringAMoveIsNotLost(t *testing.T) {
	c, disk := newHistory(9), coldDisk(t)
	var s *Store
	var repair func()
	s = c.open(t, onCold(disk, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && repair != nil && strings.Contains(op.Path, folder.SegmentName(1)) {
			repair()
			repair = nil
		}
		return nil
	}), tiered(archive))
	c.commitTo(t, s, 20)
	damaged := heightsIn(t, s, s.segments.Path(1))
	rewrite(t, disk, s.segments.Path(1), make([]byte, 100))
	repair = func() {
		for _, height := range damaged {
			if err := s.Put(c.blocks[height]); err != nil {
				t.Error(err)
			}
		}
	}
	if ok(t, tend(s)); repair != nil || !s.segments.IsCold(1) {
		t.Fatal("the segment has not moved")
	}
	c.agrees(t, s)
}

func TestReadsFindEveryBlobWhileSegmentsMove(t *testing.T) {
	c, fs := newHistory(10), coldDisk(t)
	s := c.open(t, fs, tiered(archive))
	c.commitTo(t, s, 200)
	var done atomic.Bool
	var readers, movers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for height := uint64(1); !done.Load(); height = height%200 + 1 {
				if err := errors.Join(errorOf(s.Blobs(height)), errorOf(s.PutSome(height, nil, c.blocks[height].Blobs()))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for _, hdd := range hdds {
		movers.Go(func() {
			for waiting := 1; waiting > 0 && !t.Failed(); waiting, _ = s.ColdWaiting() {
				if _, err := s.TendCold(hdd); err != nil {
					t.Error(err)
				}
			}
		})
	}
	movers.Wait()
	done.Store(true)
	readers.Wait()
	c.agrees(t, s)
}

func TestARebuildFindsBlobsInColdFoldersOrWaitsForThem(t *testing.T) {
	c, fs := newHistory(11), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	spoiled := heightsIn(t, s, hdds[0])[1]
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	spoilEntries(t, c, fs, spoiled)
	mount := unmount(t, fs, hdds[0])
	s = c.open(t, fs, tiered(archive))
	fails(t, errorOf(c.rebuild(s)), ErrOffline)
	mount()
	ok(t, errorOf(c.rebuild(s)))
	c.servesBlobs(t, s, 1, 40)
}

func TestAnArchiveThatLosesItsCatalogKeepsItsColdBlobs(t *testing.T) {
	for _, movesAside := range []bool{false, true} {
		c, fs := newHistory(12), coldDisk(t)
		s := c.cooled(t, fs, archive, 40)
		if older, _, err := s.salvage.BeforeNewest(segfile.Location{}, 5000); movesAside {
			ok(t, errors.Join(err, s.salvage.MoveAside(older)))
		}
		ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
		s, _ = c.rebuilt(t, fs, tiered(archive))
		c.jumpTo(t, s, 100)
		c.commitTo(t, s, 120)
		ok(t, errors.Join(s.Prune(), tend(s)))
		adopt(t, s)
		for height := uint64(1); height <= 40; height++ {
			if len(c.blocks[height].Blobs()) > 0 {
				c.servesBlobs(t, s, height, height)
			}
		}
	}
}

func TestAFastDiskFromAnEarlierDayOverwritesNoColdFile(t *testing.T) {
	c, fs := newHistory(13), coldDisk(t)
	s := c.cooled(t, fs, archive, 20)
	ok(t, s.Close())
	earlier := copyOf(fs, c)
	s = c.cooled(t, fs, archive, 60)
	ok(t, errors.Join(s.Close(), fs.RemoveAll(testDir), errorOf(vfs.Clone(earlier, fs, testDir, testDir))))
	had := map[string]bool{}
	for _, hdd := range hdds {
		for name := range files(t, fs, hdd, ".seg") {
			had[string(contents(t, fs, name))] = true
		}
	}
	s = c.open(t, fs, tiered(archive))
	ok(t, errors.Join(s.Commit(c.span(21, 30)...), tend(s)))
	c.commitTo(t, s, 80)
	ok(t, tend(s))
	c.agrees(t, s)
	for name := range files(t, fs, "/", ".seg") {
		delete(had, string(contents(t, fs, name)))
	}
	if len(had) > 0 {
		t.Errorf("%d files are gone", len(had))
	}
}

func TestFoldersAreFoundByTheirIDsAndMarkersComeBack(t *testing.T) {
	c, fs := newHistory(14), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	ok(t, errors.Join(s.Close(), fs.Rename(hdds[0], "/swap"), fs.Rename(hdds[1], hdds[0]), fs.Rename("/swap", "/hdd3")))
	for name := range files(t, fs, testDir+"/blobs/cold", "1.seg") {
		ok(t, fs.Remove(name))
	}
	options := tiered(archive)
	options.Cold.Paths = []string{hdds[0], "/hdd3"}
	s = c.open(t, fs, options)
	_ = tend(s)
	ok(t, tend(s))
	wantStates(t, s, ColdOK, ColdOK)
	c.agrees(t, s)
	ok(t, s.Close())
	if folders, err := ColdFolders(fs, testDir); len(folders) != 2 || err != nil {
		t.Fatal(folders, err)
	} else if damaged, err := c.verify(fs); len(damaged) > 0 || err != nil {
		t.Fatal(damaged, err)
	}
}

func TestAPathThatLeavesTheSettingsEmptiesAsItsBlobsExpire(t *testing.T) {
	c, fs := newHistory(15), coldDisk(t)
	ok(t, c.cooled(t, fs, Options{}, 25).Close())
	s := c.open(t, fs, smallSegments)
	c.agrees(t, s)
	c.commitTo(t, s, 100)
	if ok(t, errors.Join(s.Prune(), tend(s))); len(s.ColdStatus()) > 0 || bytesIn(t, fs, hdds[0], "")+bytesIn(t, fs, hdds[1], "") > 0 {
		t.Errorf("the disks are still in use: %+v", s.ColdStatus())
	}
	c.agrees(t, s)
}

func TestPruningAShorterWindowReachesColdFolders(t *testing.T) {
	c, fs := newHistory(16), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 100).Close())
	before := bytesIn(t, fs, "/", ".seg")
	if ok(t, Shorten(fs, testDir, c.Genesis, tiered(Options{}))); bytesIn(t, fs, "/", ".seg") > before/2 {
		t.Errorf("%d of %d bytes are left", bytesIn(t, fs, "/", ".seg"), before)
	}
	c.agrees(t, c.open(t, fs, tiered(Options{})))
}

func TestAStartOnAFullDiskMakesRoomByMoving(t *testing.T) {
	c, disk := newHistory(17), coldDisk(t)
	s := c.open(t, disk, tiered(archive))
	ok(t, tend(s))
	c.commitTo(t, s, 40)
	ok(t, s.Close())
	before := bytesIn(t, disk, testDir, ".seg")
	s = c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		if writes && strings.HasPrefix(op.Path, testDir) && bytesIn(t, disk, testDir, ".seg") >= before {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})), tiered(archive))
	c.agrees(t, s)
}

func TestADiskWithoutRoomGetsNoSegment(t *testing.T) {
	c, disk := newHistory(18), coldDisk(t)
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 33})
	s := c.open(t, disk, tiered(archive))
	c.commitTo(t, s, 20)
	if fails(t, tend(s), ErrOffline); s.ColdMoved() > 0 {
		t.Error("a segment has gone to a disk that has under a hundredth left")
	}
	wantStates(t, s, "full", "full")
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 34})
	if ok(t, tend(s)); s.ColdMoved() == 0 {
		t.Error("none goes once there is room")
	}
}

func TestOnlyTheChoreReadsARegistryFromAColdFolder(t *testing.T) {
	c, fs := newHistory(19), coldDisk(t)
	s := c.open(t, fs, tiered(archive))
	document := c.blob(100)
	hash := document.Commitment()
	c.blocks = append(c.blocks, c.Block(c.Anchor(), chain.RegistryNamespace, document))
	c.commitTo(t, s, 40)
	ok(t, errors.Join(tend(s), fs.Remove(s.documentPath(hash))))
	if _, found := s.Document(hash); found {
		t.Error("a call that the replica makes has read a cold disk")
	}
	ok(t, s.RepairDocuments())
	if _, found := s.Document(hash); !found {
		t.Error("the chore has not written the registry again")
	}
}

func TestAMoveKeepsTheHolesOfARealFile(t *testing.T) {
	c, dir, hdd := newHistory(20), t.TempDir(), t.TempDir()
	s, err := Open(vfs.Default, dir, c.Genesis, Options{Archive: true, SegmentBytes: 1, Hot: time.Second, Cold: ColdOptions{Paths: []string{hdd}}})
	ok(t, err)
	defer s.Close()
	for range 80 { // They are more than one piece of a copy.
		ok(t, s.Stage(c.blob(chain.MaxBlobSize)))
	}
	ok(t, s.Commit(c.add(0, c.blob(100))))
	taken := func() int64 {
		info, err := os.Stat(s.segments.Path(1))
		ok(t, err)
		return info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	before := taken()
	c.commitTo(t, s, 10)
	if ok(t, tend(s)); !s.segments.IsCold(1) || taken() > before+3<<20 {
		t.Errorf("it took %d bytes, and now takes %d", before, taken())
	}
	c.agrees(t, s)
}

func TestAReserveGoesToAColdFolderOnlyForACallerThatCanWait(t *testing.T) {
	c, disk, mayTouch := newHistory(21), coldDisk(t), atomic.Bool{}
	mayTouch.Store(true)
	s := c.open(t, onCold(disk, func(op errorfs.Op) error {
		if !mayTouch.Load() {
			t.Errorf("a call that the replica makes has touched %s", op.Path)
		}
		return nil
	}), tiered(archive))
	ok(t, errors.Join(tend(s), s.Reserve(c.span(2, 9)...)))
	c.jumpTo(t, s, 600)
	mayTouch.Store(false)
	fails(t, s.SettleReserve(), ErrOffline)
	mayTouch.Store(true)
	ok(t, errors.Join(s.AwaitReserve(), s.SettleReserve()))
	if c.servesBlobs(t, s, 2, 9); bytesIn(t, disk, testDir, ".old") > 0 {
		t.Error("the blocks are on the fast disk")
	}
}
