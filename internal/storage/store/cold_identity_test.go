package store

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// at is an archive with other cold paths.
func at(paths ...string) Options {
	options := tiered(archive)
	options.Cold.Paths = paths
	return options
}

// runAt opens such an archive, commits up to a height, and moves what it can.
func (c *history) runAt(t *testing.T, fs vfs.FS, tip uint64, paths ...string) *Store {
	t.Helper()
	s := c.open(t, fs, at(paths...))
	_ = tend(s)
	c.commitTo(t, s, tip)
	_ = tend(s)
	return s
}

func clone(t *testing.T, fs vfs.FS, from, to string) {
	t.Helper()
	ok(t, errorOf(vfs.Clone(fs, fs, from, to)))
}

func TestAnOldCopyOfAFolderNeverTakesItsPlace(t *testing.T) {
	for _, atItsPath := range []bool{false, true} {
		c, fs := newHistory(30), coldDisk(t)
		ok(t, c.runAt(t, fs, 20, hdds[0]).Close())
		clone(t, fs, hdds[0], hdds[1])
		ok(t, c.runAt(t, fs, 40, hdds[0]).Close())
		s := c.runAt(t, fs, 40, hdds...)
		mount := unmount(t, fs, hdds[0])
		if atItsPath {
			clone(t, fs, hdds[1], hdds[0])
		}
		fails(t, tend(s), ErrOffline)
		if !s.HasSilentCold() || len(surveyed(t, s)) > 0 {
			t.Fatalf("the disks are %+v, and blocks %v count as damaged", s.ColdStatus(), surveyed(t, s))
		}
		ok(t, errors.Join(fs.RemoveAll(hdds[0]), fs.MkdirAll(hdds[0], 0o700)))
		mount()
		ok(t, tend(s))
		c.agrees(t, s)
		wantStates(t, s, ColdOK, ColdOK) // The old disk gives more room.
	}
}

func TestAFolderArrivesOnlyWithAllItsFiles(t *testing.T) {
	c, fs := newHistory(31), coldDisk(t)
	ok(t, c.runAt(t, fs, 30, hdds[0]).Close())
	clone(t, fs, hdds[0], hdds[1])
	unmount(t, fs, hdds[0])
	last := slices.Max(slices.Collect(maps.Keys(files(t, fs, hdds[1], ".seg"))))
	ok(t, fs.Rename(last, "/uncopied"))
	s := c.runAt(t, fs, 30, hdds[1])
	if wantStates(t, s, "refused", "unmounted"); len(surveyed(t, s)) > 0 {
		t.Fatal("some blocks count as damaged")
	}
	ok(t, errors.Join(fs.Rename("/uncopied", last), tend(s)))
	wantStates(t, s, ColdOK)
	c.agrees(t, s)
}

func TestACopyOfAHomeChangesNoColdFileAndAMovedHomeKeepsThem(t *testing.T) {
	c, fs := newHistory(32), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 40).Close())
	clone(t, fs, testDir, "/copy")
	ok(t, c.cooled(t, fs, archive, 100).Close())
	had := files(t, fs, hdds[0], "")

	copied, err := Open(fs, "/copy", c.Genesis, tiered(archive))
	ok(t, err)
	c.commitTo(t, copied, 100)
	fails(t, tend(copied), ErrOffline)
	wantStates(t, copied, "refused", "refused")
	ok(t, copied.Close())
	fails(t, Shorten(fs, "/copy", c.Genesis, tiered(Options{})), ErrOffline)
	if has := files(t, fs, hdds[0], ""); !maps.Equal(had, has) {
		t.Fatalf("the disk had %v, and has %v", had, has)
	}

	ok(t, fs.Rename(testDir, "/moved"))
	moved, err := Open(fs, "/moved", c.Genesis, tiered(archive))
	ok(t, err)
	defer moved.Close()
	c.commitTo(t, moved, 120)
	ok(t, tend(moved))
	wantStates(t, moved, ColdOK, ColdOK)
	c.agrees(t, moved)
}

// The store has used the numbers of the late disk's files again, or has passed them.
func TestAFastDiskFromAnEarlierDayGetsItsBlobsFromAColdDiskThatComesLate(t *testing.T) {
	c, fs := newHistory(33), coldDisk(t)
	ok(t, c.runAt(t, fs, 10, hdds[0]).Close())
	clone(t, fs, testDir, "/snapshot")
	s := c.runAt(t, fs, 50, hdds[0])
	moved := slices.Max(heightsIn(t, s, hdds[0])) - 1
	ok(t, errors.Join(s.Close(), fs.RemoveAll(testDir), fs.Rename("/snapshot", testDir)))

	mount := unmount(t, fs, hdds[0])
	s = c.open(t, fs, tiered(archive))
	c.jumpTo(t, s, 100)
	c.commitTo(t, s, 200)
	fails(t, tend(s), ErrOffline)
	mount()
	ok(t, tend(s))
	adopt(t, s)
	c.servesAnyBlobs(t, s, 11, moved)
}

// servesAnyBlobs passes over the blocks that have none.
func (c *history) servesAnyBlobs(t *testing.T, s *Store, from, to uint64) {
	t.Helper()
	for height := from; height <= to; height++ {
		if len(c.blocks[height].Blobs()) > 0 {
			c.servesBlobs(t, s, height, height)
		}
	}
}

func TestAnArchiveThatLosesItsFastDiskGetsItsBlobsFromItsOldColdFolder(t *testing.T) {
	c, fs := newHistory(34), coldDisk(t)
	s := c.runAt(t, fs, 50, hdds[0])
	moved := slices.Max(heightsIn(t, s, hdds[0])) - 1
	ok(t, errors.Join(s.Close(), fs.RemoveAll(testDir)))
	had := files(t, fs, hdds[0], "")
	s = c.open(t, fs, at(hdds[0]))
	c.jumpTo(t, s, 100)
	c.commitTo(t, s, 120)
	ok(t, tend(s))
	adopt(t, s)
	c.servesAnyBlobs(t, s, 1, moved)
	has := files(t, fs, hdds[0], "")
	if maps.DeleteFunc(had, func(name string, size int64) bool { return has[name] == size }); len(had) > 0 {
		t.Errorf("it has changed %v", had)
	}
}

func TestAPathWhoseFolderHasMovedGetsANewOneOnlyByTheOperatorsWord(t *testing.T) {
	c, fs := newHistory(35), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 30).Close())
	clone(t, fs, hdds[0], hdds[1])
	unmount(t, fs, hdds[0])
	for _, tip := range []uint64{50, 70} {
		s := c.runAt(t, fs, tip, hdds...)
		if names, _ := fs.List(hdds[0]); len(names) > 0 || s.HasSilentCold() {
			t.Fatalf("the empty mount point has %v, and the disks are %+v", names, s.ColdStatus())
		}
		wantStates(t, s, "unmounted", ColdOK)
		c.agrees(t, s)
		ok(t, s.Close())
	}
	declareLost(t, fs, hdds[0], true)
	wantStates(t, c.runAt(t, fs, 90, hdds...), ColdOK, ColdOK)
}

func TestANewPathGetsNoFolderWhileOneThatMayBelongThereIsMissing(t *testing.T) {
	c, fs := newHistory(36), coldDisk(t)
	ok(t, errors.Join(c.runAt(t, fs, 30, hdds[0]).Close(), fs.Rename(hdds[0], "/away")))
	s := c.runAt(t, fs, 50, hdds[1])
	if names, _ := fs.List(hdds[1]); len(names) > 0 {
		t.Fatalf("the empty mount point has %v", names)
	}
	ok(t, errors.Join(fs.Remove(hdds[1]), fs.Rename("/away", hdds[1]), tend(s)))
	wantStates(t, s, ColdOK)
	c.agrees(t, s)
}

func realArchive(paths ...string) Options {
	return Options{Archive: true, SegmentBytes: 1, Hot: time.Second, Cold: ColdOptions{Paths: paths}}
}

func TestAColdPathInsideTheStoreIsRefusedByAnyName(t *testing.T) {
	c, dir, link := newHistory(37), t.TempDir(), filepath.Join(t.TempDir(), "hdd")
	inside := filepath.Join(dir, "blobs", "cold")
	ok(t, errors.Join(os.MkdirAll(inside, 0o700), os.Symlink(inside, link)))
	s, err := Open(vfs.Default, dir, c.Genesis, realArchive(link))
	ok(t, err)
	c.commitTo(t, s, 8)
	_ = tend(s)
	c.agrees(t, s)
	wantStates(t, s, "refused")
	ok(t, s.Close())
	if _, err := Open(vfs.Default, dir, c.Genesis, realArchive(inside)); err == nil || !strings.Contains(err.Error(), "storage.cold") {
		t.Errorf("a start says %v", err)
	}
}

func TestAColdDiskThatGetsAnotherNameGoesOnTakingSegments(t *testing.T) {
	c, dir, hdd, link := newHistory(38), t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "hdd")
	ok(t, os.Symlink(hdd, link))
	for i, name := range []string{link, hdd} {
		s, err := Open(vfs.Default, dir, c.Genesis, realArchive(name))
		ok(t, err)
		c.commitTo(t, s, 6*uint64(i+1))
		ok(t, tend(s))
		if names, _ := os.ReadDir(hdd); s.ColdMoved() == 0 || len(names) != 1 {
			t.Fatalf("%d bytes have moved to %s, which has %v", s.ColdMoved(), name, names)
		}
		wantStates(t, s, ColdOK)
		c.agrees(t, s)
		ok(t, s.Close())
	}
}

func isRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
}

// The kernel answers listings from memory.
func TestADeadColdDiskIsNoticedWithoutAReadOrAMove(t *testing.T) {
	c, dead := newHistory(39), atomic.Bool{}
	s := c.cooled(t, onCold(coldDisk(t), func(op errorfs.Op) error {
		if dead.Load() && isRead(op) && strings.HasPrefix(op.Path, hdds[0]) {
			return syscall.EIO
		}
		return nil
	}), archive, 40)
	dead.Store(true)
	_ = tend(s)
	wantStates(t, s, "failing", ColdOK)
	if err := s.CheckBytes(heightsIn(t, s, hdds[0])[0]); !errors.Is(err, ErrOffline) || Repairable(err) || !s.HasSilentCold() {
		t.Fatalf("a read fails with %v", err)
	}
	dead.Store(false)
	ok(t, tend(s))
	wantStates(t, s, ColdOK, ColdOK)
}

func TestAColdFileThatCannotBeReadIsDamageIfItsDiskAnswers(t *testing.T) {
	c, disk, bad := newHistory(40), coldDisk(t), ""
	s := c.cooled(t, onCold(disk, func(op errorfs.Op) error {
		if op.Path == bad && isRead(op) {
			return syscall.EIO
		}
		return nil
	}), archive, 40)
	bad = slices.Min(slices.Collect(maps.Keys(files(t, disk, hdds[0], ".seg"))))
	rewrite(t, disk, bad, append(contents(t, disk, bad), make([]byte, 80<<10)...)) // That is too long a run for bad sectors.
	if err := s.CheckBytes(heightsIn(t, s, bad)[0]); !Repairable(err) {
		t.Errorf("a read fails with %v", err)
	}
	ok(t, tend(s))
	wantStates(t, s, ColdOK, ColdOK)
}

func TestAMissingColdFileCountsAsSilentUntilItsLossIsOnRecord(t *testing.T) {
	c, fs := newHistory(41), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	name := slices.Min(slices.Collect(maps.Keys(files(t, fs, hdds[0], ".seg"))))
	gone := heightsIn(t, s, name)
	ok(t, fs.Remove(name))
	if fails(t, s.CheckBytes(gone[0]), ErrOffline); !s.HasSilentCold() {
		t.Error("the store knows of a missing file, and counts its disk as sound")
	}
	if ok(t, tend(s)); s.HasSilentCold() || !slices.Equal(surveyed(t, s), gone) {
		t.Errorf("the disks are %+v, and blocks %v are on record", s.ColdStatus(), surveyed(t, s))
	}
}

func TestAFolderWhoseRecordedPathIsDamagedIsFoundByItsID(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		c, disk := newHistory(42), coldDisk(t)
		ok(t, c.runAt(t, disk, 30, hdds[0]).Close())
		name := slices.Min(slices.Collect(maps.Keys(files(t, disk, testDir, "path"))))
		rewrite(t, disk, name, make([]byte, len(hdds[0])+1))
		s := c.runAt(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if unreadable && op.Path == name && isRead(op) {
				return syscall.EIO
			} else if strings.Contains(op.Path, "\x00") {
				return syscall.EINVAL
			}
			return nil
		})), 40, hdds[0])
		wantStates(t, s, ColdOK)
		c.agrees(t, s)
	}
}

// As on XFS, not even an empty file can be made until something has been freed on the volume of blobs/.
func TestAStartOnADiskThatIsTooFullForAMarkerMakesRoomByMoving(t *testing.T) {
	c, disk := newHistory(43), coldDisk(t)
	s := c.open(t, disk, tiered(archive))
	ok(t, tend(s))
	c.commitTo(t, s, 40)
	ok(t, s.Close())
	blobs := path.Join(testDir, "blobs")
	bytes, segments := bytesIn(t, disk, blobs, ""), bytesIn(t, disk, blobs, ".seg")
	s = c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		marks := op.Kind != errorfs.OpList && op.Kind != errorfs.OpStat && strings.HasPrefix(op.Path, blobs+"/cold/") && path.Ext(op.Path) == ".seg"
		if marks && bytesIn(t, disk, blobs, "") >= bytes || writes && strings.HasPrefix(op.Path, testDir) && bytesIn(t, disk, blobs, ".seg") >= segments {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})), tiered(archive))
	c.agrees(t, s)
}

func TestADiskOnWhichAWriteHasFailedGetsNoFileUntilOneSucceeds(t *testing.T) {
	c, readOnly := newHistory(44), atomic.Bool{}
	s := c.open(t, onCold(coldDisk(t), func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt
		if readOnly.Load() && writes && strings.HasPrefix(op.Path, hdds[0]) {
			return syscall.EROFS
		}
		return nil
	}), tiered(archive))
	c.jump(t, s, 600)
	ok(t, tend(s))
	readOnly.Store(true)
	fails(t, s.Put(c.span(1, 2)...), ErrOffline)
	_ = tend(s)
	ok(t, s.Put(c.span(1, 2)...))
	wantStates(t, s, "read-only", ColdOK)
	readOnly.Store(false)
	for range 3 {
		_ = tend(s)
	}
	wantStates(t, s, ColdOK, ColdOK)
}

func TestARebuildHeedsAFolderThatHasMovedOrIsLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		c, fs := newHistory(45), coldDisk(t)
		s := c.runAt(t, fs, 40, hdds[0])
		spoiled := heightsIn(t, s, hdds[0])[1]
		ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir), fs.Rename(hdds[0], "/away")))
		spoilEntries(t, c, fs, spoiled)
		s = c.open(t, fs, at("/hdd3"))
		if fails(t, errorOf(c.rebuild(s)), ErrOffline); isLost {
			declareLost(t, fs, hdds[0], false)
		} else {
			ok(t, fs.Rename("/away", "/hdd3"))
		}
		_ = tend(s)
		if ok(t, errorOf(c.rebuild(s))); !isLost {
			c.servesBlobs(t, s, 1, 40)
		} else if !slices.Contains(surveyed(t, s), spoiled) {
			t.Error("the lost blocks are not on record")
		}
	}
}

func TestAFileThatWasCutShortInAMoveOfItsFolderIsOnRecordBeforeTheDiskCounts(t *testing.T) {
	c, fs := newHistory(46), coldDisk(t)
	s := c.runAt(t, fs, 30, hdds[0])
	last := slices.Max(slices.Collect(maps.Keys(files(t, fs, hdds[0], ".seg"))))
	cut := heightsIn(t, s, last)
	ok(t, s.Close())
	rewrite(t, fs, last, contents(t, fs, last)[:20])
	ok(t, fs.Rename(hdds[0], "/hdd3"))
	s = c.runAt(t, fs, 30, "/hdd3")
	if got := surveyed(t, s); !slices.Equal(got, cut) || s.HasSilentCold() {
		t.Errorf("blocks %v are on record, and not %v; the disks are %+v", got, cut, s.ColdStatus())
	}
}

// sizeless answers as FUSE does for a file system that has no statfs.
type sizeless struct{ vfs.FS }

func (sizeless) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestADiskThatDoesNotKnowItsSizeIsNotFull(t *testing.T) {
	wantStates(t, newHistory(47).runAt(t, sizeless{coldDisk(t)}, 30, hdds...), ColdOK, ColdOK)
}

// Skipped blocks have no entries. If the catalog has lost some too, only the cold disks have those blocks.
func TestARebuildLeavesOlderBlocksOnAColdDiskThatIsAwayForLater(t *testing.T) {
	for _, spoiled := range [][]uint64{nil, {5, 6, 302}} {
		c, fs := newHistory(48), coldDisk(t)
		s := c.runAt(t, fs, 20, hdds[0])
		c.jumpTo(t, s, 600)
		c.commitTo(t, s, 640)
		ok(t, errors.Join(s.Put(c.span(300, 304)...), tend(s), s.Close(), DiscardIndex(fs, testDir)))
		spoilEntries(t, c, fs, spoiled...)
		mount := unmount(t, fs, hdds[0])
		s, _ = c.rebuilt(t, fs, at(hdds[0]))
		c.commitTo(t, s, 650)
		if a, err := s.Adoption(); err != nil || !a.Partial {
			t.Fatalf("the search is over: %v", err)
		}
		mount()
		ok(t, tend(s))
		adopt(t, s)
		c.servesAnyBlobs(t, s, 1, 20)
		c.servesAnyBlobs(t, s, 300, 304)
	}
}

// The original is in another container, where the copy cannot look. The copy may have run, and so have taken the folder, before it is pruned.
func TestPruningACopyThatCannotSeeItsOriginalDeletesNoColdFile(t *testing.T) {
	for name, test := range map[string]struct {
		path         string
		later, ranTo uint64 // the tips that the original and the copy reach after the copy is made
	}{
		"a copy":                  {"/copy", 100, 0},
		"a copy that has run":     {"/copy", 100, 110},
		"a snapshot":              {testDir, 120, 0},
		"a snapshot that has run": {testDir, 120, 130},
	} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(32), coldDisk(t)
			ok(t, c.cooled(t, fs, archive, 100).Close())
			clone(t, fs, testDir, "/taken")
			ok(t, errors.Join(c.cooled(t, fs, archive, test.later).Close(), fs.Rename(testDir, "/unseen"), fs.Rename("/taken", test.path)))
			if test.ranTo > 0 {
				copied, err := Open(fs, test.path, c.Genesis, tiered(archive))
				ok(t, err)
				c.commitTo(t, copied, test.ranTo)
				ok(t, errors.Join(tend(copied), tend(copied), copied.Close()))
			}
			had := files(t, fs, hdds[0], "")

			fails(t, Shorten(fs, test.path, c.Genesis, tiered(Options{})), ErrOffline)
			copied, err := Open(fs, test.path, c.Genesis, tiered(Options{}))
			ok(t, err)
			fails(t, tend(copied), ErrOffline)
			wantStates(t, copied, "refused", "refused")
			ok(t, copied.Close())
			if has := files(t, fs, hdds[0], ""); !maps.Equal(had, has) {
				t.Fatalf("the disk had %v, and has %v", had, has)
			}

			folders, err := ColdFolders(fs, test.path)
			ok(t, err)
			for _, f := range folders { // The operator says that the home has moved.
				fails(t, ProbeCold(fs, test.path, f), ErrColdRefused)
				ok(t, fs.Remove(fs.PathJoin(f.Dir, "stamp")))
			}
			ok(t, Shorten(fs, test.path, c.Genesis, tiered(Options{})))
			if has := files(t, fs, hdds[0], ""); len(has) >= len(had)-1 {
				t.Fatalf("the disk had %d files, and has %d", len(had), len(has))
			}
		})
	}
}

func TestAPathGetsItsFirstFolderOnlyOnceItsDiskIsMounted(t *testing.T) {
	c, fs, options := newHistory(33), coldDisk(t), tiered(archive)
	away := errors.New("not mounted")
	options.Cold.CheckDisk = func(path string) error { return map[string]error{hdds[0]: away}[path] }
	s := c.open(t, fs, options)
	c.commitTo(t, s, 30)
	fails(t, tend(s), ErrOffline)
	if wantStates(t, s, "unmounted", ColdOK); len(files(t, fs, hdds[0], "")) > 0 {
		t.Error("the empty mount point is in use")
	}
	away = nil
	ok(t, tend(s))
	wantStates(t, s, ColdOK, ColdOK)
}
