package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// repairFromAside makes a pass for the damaged blocks, as a node does when files turn up.
func repairFromAside(t *testing.T, s *Store) {
	t.Helper()
	damaged, _, err := s.Survey(1)
	if ok(t, err); len(damaged) == 0 {
		t.Fatal("nothing is damaged")
	}
	a, err := s.Adoption(damaged...)
	for ok(t, err); !a.Done(); {
		ok(t, errorOf(a.Step()))
	}
	if left := surveyed(t, s); len(left) > 0 {
		t.Fatalf("blocks %v are still damaged", left)
	}
}

func TestAColdFileGivesWayToAHotOneOfItsNameOnlyIfThatHasItsBytes(t *testing.T) {
	c, fs := newHistory(50), coldDisk(t)
	ok(t, c.runAt(t, fs, 40, hdds[0]).Close())
	names := slices.Sorted(maps.Keys(files(t, fs, hdds[0], ".seg")))
	rewrite(t, fs, path.Join(testDir, "blobs", path.Base(names[0])), contents(t, fs, names[0])[:20])
	rewrite(t, fs, path.Join(testDir, "blobs", path.Base(names[1])), contents(t, fs, names[1]))
	s := c.open(t, fs, at(hdds[0]))
	surveyed(t, s)
	ok(t, tend(s))
	if aside := s.segments.Cold.Aside().Own; len(aside) != 1 {
		t.Fatalf("it has set aside %v", aside)
	}
	repairFromAside(t, s)
	c.agrees(t, s)
}

func TestAFolderThatWasDeclaredLostRepairsItsBlocksWhenItComesBack(t *testing.T) {
	for _, options := range []Options{archive, {}} {
		c, fs := newHistory(51), coldDisk(t)
		s := c.cooled(t, fs, options, 25)
		mount := unmount(t, fs, hdds[0])
		declareLost(t, fs, hdds[0], false)
		ok(t, tend(s))
		before := s.ColdFinds()
		mount()
		if ok(t, tend(s)); s.ColdFinds() == before {
			t.Fatal("the node is not told of it")
		}
		repairFromAside(t, s)
		c.agrees(t, s)
	}
}

// As in two containers, the copy has the path of the original, and so cannot see it.
func TestAStoreGetsBackTheSegmentsThatACopyOfItHasSetAside(t *testing.T) {
	c, fs := newHistory(52), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 40).Close())
	clone(t, fs, testDir, "/copy")
	ok(t, errors.Join(c.cooled(t, fs, archive, 80).Close(), fs.Rename(testDir, "/original"), fs.Rename("/copy", testDir)))
	s := c.open(t, fs, tiered(archive))
	ok(t, errors.Join(tend(s), s.Close(), fs.RemoveAll(testDir), fs.Rename("/original", testDir)))
	s = c.open(t, fs, tiered(archive))
	ok(t, tend(s))
	repairFromAside(t, s)
	c.agrees(t, s)
}

func TestAnAdoptionIsPartialUntilEveryColdFolderHasBeenListed(t *testing.T) {
	c, fs := newHistory(53), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 40).Close())
	mount := unmount(t, fs, hdds[0])
	s := c.open(t, fs, tiered(archive))
	fails(t, tend(s), ErrOffline)
	first := adopt(t, s)
	mount()
	if ok(t, tend(s)); first == nil || !first.Partial || first.Finds == s.ColdFinds() || adopt(t, s) != nil {
		t.Errorf("the first pass is %+v, and the second %+v", first, adopt(t, s))
	}
}

func TestAStoreWhoseColdFoldersAreAllGivenUpRepairsOnTheFastDiskWhileThatHasRoom(t *testing.T) {
	c, disk := newHistory(31), coldDisk(t)
	s := c.cooled(t, disk, archive, 60)
	lost := heightsIn(t, s, "/hdd")
	for _, hdd := range hdds {
		unmount(t, disk, hdd)
	}
	declareLost(t, disk, hdds[0], false)
	_ = tend(s) // The other is still awaited.
	fails(t, s.Put(c.blocks[surveyed(t, s)[0]]), ErrOffline)

	declareLost(t, disk, hdds[1], false)
	ok(t, tend(s))
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 36})
	fails(t, s.Put(c.blocks[lost[0]]), ErrOffline)
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 38})
	for _, height := range lost {
		ok(t, s.Put(c.blocks[height]))
	}
	if c.agrees(t, s); !s.Wholeness().IsWhole() {
		t.Error("the store is not whole:", s.Wholeness().Reason())
	}
}

func TestAFastDiskFromAnEarlierDayTakesNoHalfRepairedColdFileForWhole(t *testing.T) {
	for name, harm := range map[string]func(vfs.FS, string){
		"cut short": func(fs vfs.FS, name string) { rewrite(t, fs, name, nil) },
		"removed":   func(fs vfs.FS, name string) { ok(t, fs.Remove(name)) },
	} {
		c, fs := newHistory(32), coldDisk(t)
		s := c.cooled(t, fs, archive, 40)
		file := slices.MaxFunc(slices.Sorted(maps.Keys(files(t, fs, hdds[0], ".seg"))), func(a, b string) int { return len(heightsIn(t, s, a)) - len(heightsIn(t, s, b)) })
		held := heightsIn(t, s, file)
		ok(t, s.Close())
		earlier := copyOf(fs, c)
		harm(fs, file)
		s = c.runAt(t, fs, 40, hdds...)
		ok(t, errors.Join(s.Put(c.blocks[held[len(held)-1]]), s.Close(), fs.RemoveAll(testDir), errorOf(vfs.Clone(earlier, fs, testDir, testDir))))

		s = c.runAt(t, fs, 40, hdds...)
		if got := surveyed(t, s); len(held) < 2 || !slices.Equal(got, held) {
			t.Fatalf("%s: blocks %v count as damaged, and the file had %v", name, got, held)
		}
		for _, height := range held {
			ok(t, s.Put(c.blocks[height]))
		}
		ok(t, s.Close())
		c.agrees(t, c.runAt(t, fs, 40, hdds...))
	}
}

func TestARepairThatAKilledProcessHasLeftInThePageCacheIsSyncedBeforeItCounts(t *testing.T) {
	for _, dir := range []string{hdds[0], testDir} {
		c, fs := newHistory(34), coldDisk(t)
		s := c.cooled(t, fs, archive, 40)
		height := heightsIn(t, s, dir)[0]
		at := placesOf(t, s, height)[0]
		name := s.segments.Path(at.Segment)
		sound := contents(t, fs, name)
		spoilt := slices.Clone(sound)
		spoilt[int(at.Offset)+segfile.RecordHeadSize] ^= 1
		rewrite(t, fs, name, spoilt)
		ok(t, errors.Join(durable.SyncDir(fs, path.Dir(name)), s.NoteDamage(height), s.Close()))
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		ok(t, err)
		ok(t, errors.Join(file.Sync(), errorOf(file.WriteAt(sound, 0)), file.Close()))

		if s = c.open(t, fs, tiered(archive)); dir != testDir { // An old copy may read well too, so the folder must be seen first.
			fails(t, errorOf(s.PutSome(height, nil, nil)), ErrOffline)
		}
		ok(t, tend(s))
		if outcome, err := s.PutSome(height, nil, nil); err != nil || !outcome.Whole {
			t.Fatal(outcome, err)
		}
		if _, err := c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), tiered(archive)).Blobs(height); err != nil {
			t.Errorf("after a power cut, the block in %s gives: %v", dir, err)
		}
	}
}

func TestALostSerialNumberSetsNoColdFileAside(t *testing.T) {
	c, fs := newHistory(35), coldDisk(t)
	s := c.open(t, fs, tiered(archive))
	c.jump(t, s, 600)
	c.commitTo(t, s, 610)
	ok(t, errors.Join(tend(s), s.Put(c.span(1, 599)...), s.Close()))
	for name := range files(t, fs, testDir+"/blobs/cold", "") {
		if strings.HasPrefix(path.Base(name), "serial-") {
			ok(t, fs.Remove(name))
		}
	}
	if s = c.runAt(t, fs, 610, hdds...); len(surveyed(t, s)) > 0 {
		t.Errorf("%d blocks count as damaged", len(surveyed(t, s)))
	}
}

func TestAMissedColdFileCountsOnlyUntilItsFolderIsGivenUp(t *testing.T) {
	c, fs := newHistory(36), coldDisk(t)
	s := c.cooled(t, fs, archive, 40)
	height := heightsIn(t, s, hdds[0])[0]
	folders, err := fs.List(hdds[1])
	ok(t, errors.Join(err, fs.Rename(hdds[1]+"/"+folders[0], hdds[0]+"/"+folders[0])))
	_ = tend(s) // The second path is empty now.
	ok(t, fs.RemoveAll(path.Dir(s.segments.Path(placesOf(t, s, height)[0].Segment))))
	fails(t, s.CheckBytes(height), ErrOffline)
	_ = tend(s)
	recorded, err := ColdFolders(fs, testDir)
	ok(t, err)
	gone := recorded[slices.IndexFunc(recorded, func(f ColdFolder) bool { return f.ID != folders[0] && !f.Vacant })]
	ok(t, DeclareLost(fs, testDir, gone.ID, true))
	if _ = tend(s); s.HasSilentCold() {
		t.Errorf("the disks are %+v", s.ColdStatus())
	}
}
