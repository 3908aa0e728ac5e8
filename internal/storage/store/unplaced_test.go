package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

func wantUnplaced(t *testing.T, a *Adoption, want ...uint64) {
	t.Helper()
	if unplaced, err := a.Unplaced(); !slices.Equal(unplaced, want) || err != nil {
		t.Errorf("it has not placed %v, where %v are in doubt: %v", unplaced, want, err)
	}
}

// The archive has never held block 2, and block 61 repeats one of its two blobs.
func TestARepeatPutsNoSkippedBlockInDoubt(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	c.add(0)
	repeated := c.add(0, c.blob(100), c.blob(200)).Blobs()[0]
	for len(c.blocks) < 60 {
		c.add(0)
	}
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 1)
	c.jumpTo(t, s, 60)
	ok(t, errors.Join(s.Commit(c.add(0, repeated)), s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))

	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60)
	a := adopt(t, s)
	wantUnplaced(t, a, 2) // Nothing accounts for that blob yet.
	c.commitTo(t, s, 61)
	wantUnplaced(t, a)
}

// Block 1 has no table and a forgotten namespace. It expires, and its segment is still there when the node becomes an archive.
func TestOnlyABlockThatHadExpiredIsNotInDoubt(t *testing.T) {
	for name, want := range map[string][]uint64{"expired": nil, "held": {1}, "set aside": {1}, "with a damaged note": {1}} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.open(t, fs, Options{})
			ok(t, s.Commit(c.add(0, c.blob(100), c.blob(200))))
			for name != "held" && s.Bounds().Kept < 2 {
				ok(t, s.Commit(c.add(0)))
			}
			if ok(t, s.Close()); name == "set aside" {
				ok(t, fs.MkdirAll(testDir+"/"+salvage.UnclaimedDir, 0o700))
			}
			segment := contents(t, fs, s.segments.Path(1))
			s = c.open(t, fs, archive)
			ok(t, errors.Join(s.Widen(), s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
			if !slices.Equal(segment, contents(t, fs, s.segments.Path(1))) {
				t.Fatal("the segment has changed")
			} else if name == "with a damaged note" {
				note := contents(t, fs, s.salvage.ExpiredPath())
				note[7] ^= 2
				rewrite(t, fs, s.salvage.ExpiredPath(), note)
			}
			for len(c.blocks) < 200 {
				c.add(0)
			}
			s, _ = c.rebuilt(t, fs, archive)
			c.jumpTo(t, s, 200)
			wantUnplaced(t, adopt(t, s), want...)
		})
	}
}

// Block 2 has no table. Only block 1 has the name of its namespace, and that lies on a shelf.
func TestAnAdoptionPlacesABlockByANameThatItFindsAfterwards(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.add(0, c.blob(100), c.blob(200))
	c.add(0, c.blob(100), c.blob(200))
	c.jumpTo(t, s, 2)
	ok(t, s.Close())
	s = c.open(t, fs, archive)
	ok(t, s.Widen())
	ok(t, s.Fill(c.span(1, 1)...))
	for len(c.blocks) < 60 {
		c.add(0)
	}
	c.servesBlobs(t, c.recounted(t, fs, s, 60), 1, 2)
}
