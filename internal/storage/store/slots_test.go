package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// oversized returns a block's entry with so many more runs.
func oversized(t *testing.T, s *Store, height uint64, runs int) *catfile.Entry {
	e, err := s.catalog.EntryOf(height)
	ok(t, err)
	e.Layout.Runs = append(e.Layout.Runs, slices.Repeat([]segfile.Run{{At: segfile.Location{Segment: 1 << 62, Offset: 1 << 62}, Blobs: 1, Bytes: 1}}, runs)...)
	return e
}

func TestNoPowerCutInAWriteOfTheCatalogTearsAnotherEntryOrAnUnchangedOne(t *testing.T) {
	t.Parallel()
	const most = chain.MaxBlobsPerBlock - 10
	c, disk := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, disk, smallArchive)
	c.commitTo(t, s, 20)
	ok(t, s.Close())
	cuts := []*vfs.MemFS{disk}
	_, err := oldhomes.PowerCuts(disk, 1, func(fs vfs.FS) error {
		s := c.open(t, fs, smallArchive)
		return errors.Join(s.catalog.Write(oversized(t, s, 5, 100)), s.catalog.CopyEntry(7), s.catalog.Write(oversized(t, s, 6, most)), s.Close())
	}, func(cut *vfs.MemFS) { cuts = append(cuts, cut) })
	ok(t, err)
	for _, fs := range cuts {
		s := c.open(t, fs, smallArchive)
		c.commitTo(t, s, 22)
		for height := uint64(1); height <= 22; height++ {
			if e, err := s.catalog.Read(height); e == nil && height != 5 && height != 6 || e != nil && e.Header.Hash() != c.anchor(height).Hash {
				t.Fatalf("the entry of block %d is %+v, %v", height, e, err)
			}
		}
		if names := files(t, fs, testDir, catfile.CatalogSuffix); len(names) != 1 {
			t.Fatalf("the files are %v", names)
		}
		ok(t, s.Close())
	}
	if e, err := c.open(t, disk, smallArchive).catalog.Read(6); e == nil || len(e.Layout.Runs) < most {
		t.Errorf("the largest entry is %+v, %v", e, err)
	}
}

func TestAFileWithALargeEntryIsRewoundRebuiltFromAndPruned(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 10)
	ok(t, errors.Join(s.catalog.Write(oversized(t, s, 10, 100)), s.Rewind(8), s.Close()))
	lose(t, fs, losses["the index"])
	if s, _ = c.rebuilt(t, fs, Options{}); s.Bounds().Tip.Height != 8 {
		t.Fatalf("the bounds are %+v", s.Bounds())
	}
	c.agrees(t, s)
	ok(t, errors.Join(s.Commit(c.span(9, catfile.EntriesPerFile+100)...), s.Prune()))
	if names := files(t, fs, testDir, catfile.CatalogSuffix); len(names) != 1 || names[s.catalog.Path(1)] == 0 {
		t.Errorf("the files are %v", names)
	}
}
