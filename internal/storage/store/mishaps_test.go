package store

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

func TestAnIndexOnItsOwnVolumeIsRebuilt(t *testing.T) {
	c := newHistory(1)
	disk, _ := c.filled(t, archive, 10)
	fs := fixedIndex{disk, syscall.EBUSY}
	ok(t, DiscardIndex(fs, testDir))
	s, _ := c.rebuilt(t, fs, archive)
	ok(t, s.Check(10))
	c.agrees(t, s)
}

func TestAPowerCutWhileAVolumesIndexIsSetAsideLosesNothing(t *testing.T) {
	c := newHistory(1)
	disk, bounds := c.filled(t, archive, 10)
	_, err := oldhomes.PowerCuts(disk, 1, func(fs vfs.FS) error { return DiscardIndex(fixedIndex{fs, syscall.EBUSY}, testDir) }, func(cut *vfs.MemFS) {
		s, _ := c.rebuilt(t, fixedIndex{cut, syscall.EBUSY}, archive)
		if c.agrees(t, s); s.Bounds() != bounds {
			t.Fatalf("its bounds are %+v", s.Bounds())
		}
		for path := range files(t, cut, testDir, "") {
			if strings.Contains(path, "/index/index.") {
				t.Fatalf("%s is left", path)
			}
		}
		ok(t, s.Close())
	})
	ok(t, err)
}

func TestVerifyFindsADestroyedDraftOfHeaders(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.jumpTo(t, s, 40)
	ok(t, s.Close())
	path := s.headerFiles.Path(0, hdrfile.DraftSuffix)
	rewrite(t, fs, path, make([]byte, len(contents(t, fs, path))))
	if damaged, err := c.verify(fs); err == nil && len(damaged) == 0 {
		t.Error("verify finds nothing")
	}
	s = c.open(t, fs, Options{})
	for _, want := range []bool{true, false} {
		if repaired, err := s.RepairHeaders(0); repaired != want || err != nil {
			t.Fatalf("the scrub repairs it: %v, %v", repaired, err)
		}
	}
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	if _, fetched := c.rebuilt(t, fs, Options{}); fetched > 0 {
		t.Errorf("a rebuild then needs %d headers", fetched)
	}
}

func TestAnArchiveServesTheBlobsThatNoCatalogDescribed(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, blob := c.open(t, fs, archive), c.blob(1000)
	ok(t, errors.Join(s.Commit(c.add(0, blob)), s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))

	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60) // Its peers have pruned the rest.
	adopt(t, s)
	if got, err := s.Blob(1, 0); err != nil {
		t.Errorf("a blob that is on its disk is not served: %v", err)
	} else if !bytes.Equal(got.Bytes(), blob.Bytes()) {
		t.Error("it serves other bytes")
	}
}

func TestAFlippedBitInTheReserveCostsAnArchiveNoBlock(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, blob := c.open(t, fs, archive), c.blob(1000)
	c.grow(1)
	ok(t, s.Reserve(c.add(0, blob)))
	path := s.reservePath(s.reserve.files[0].name)
	data := contents(t, fs, path)
	data[bytes.Index(data, blob.Bytes())] ^= 1
	rewrite(t, fs, path, data)
	ok(t, s.Close())

	s = c.open(t, fs, archive)
	c.jumpTo(t, s, 60)
	ok(t, s.SettleReserve())
	if _, err := s.Blob(2, 0); err != nil {
		t.Errorf("it has lost block 2: %v", err)
	}
}

// A store that keeps only the retry window writes no tables, like every store of 1.0.0.
func TestAnArchiveServesTheUndescribedBlobsThatItGotWithoutTables(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(1000))), s.Close()))
	s = c.open(t, fs, archive)
	ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))

	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60)
	adopt(t, s)
	if _, err := s.Blob(1, 0); err != nil {
		t.Errorf("a blob that is on its disk is not served: %v", err)
	}
}

func TestAStoreThatHasOnlyItsBlobsLeftStartsAndLosesNone(t *testing.T) {
	for name, options := range map[string]Options{"as an archive": archive, "without that setting": {}} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.open(t, fs, archive)
			ok(t, errors.Join(s.Commit(c.add(0, c.blob(3*leastVoid))), s.Close()))
			ok(t, errors.Join(fs.Remove(s.catalog.Path(0)), fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/"+labelfile.Name), fs.RemoveAll(testDir+"/witness")))

			s, _ = c.rebuilt(t, fs, options)
			c.jumpTo(t, s, 200)
			ok(t, errors.Join(s.Prune(), s.Close()))
			s = c.open(t, fs, archive)
			ok(t, s.Widen())
			adopt(t, s)
			c.servesBlobs(t, s, 1, 1)
		})
	}
}
