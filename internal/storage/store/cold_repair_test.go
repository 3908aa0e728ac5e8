package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"testing"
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
