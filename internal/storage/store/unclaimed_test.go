package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

func TestAnArchiveKeepsTheBlobsThatNoCatalogDescribes(t *testing.T) {
	for _, lostFile := range []uint64{0, 1} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		first := lostFile * catfile.EntriesPerFile
		s := c.open(t, fs, Options{Archive: true})
		ok(t, s.Commit(c.span(1, max(first, 1)-1)...))
		c.commitTo(t, s, first+20)
		ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(lostFile)), DiscardIndex(fs, testDir)))

		c.open(t, fs, Options{Archive: true})
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		saved := map[string][]byte{}
		for path := range files(t, fs, testDir, ".tar") {
			data, err := durable.ReadFile(fs, path)
			ok(t, err)
			packed := tar.NewReader(bytes.NewReader(data))
			for entry, err := packed.Next(); !errors.Is(err, io.EOF); entry, err = packed.Next() {
				ok(t, err)
				saved[entry.Name], err = io.ReadAll(packed)
				ok(t, err)
			}
		}
		for _, b := range c.span(max(first, 1), first+20) {
			for _, blob := range b.Blobs() {
				if !bytes.Equal(saved[blob.Commitment().String()], blob.Bytes()) {
					t.Fatalf("a blob of block %d has not been saved", b.Header().Height)
				}
			}
		}
	}
}

// Another store's disk has been mounted over this one.
func TestANewSegmentReplacesNoFile(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	only := []byte("the only copy")
	file, err := durable.Replace(fs, s.segments.Path(1), only)
	ok(t, errors.Join(err, file.Close()))
	fails(t, s.Commit(c.add(0, c.blob(100))), os.ErrExist)
	if data, err := durable.ReadFile(fs, s.segments.Path(1)); !bytes.Equal(data, only) {
		t.Errorf("the file has %q: %v", data, err)
	}
}

func TestAnArchiveKeepsADiscardedIndexUnlessItsCatalogWasWhole(t *testing.T) {
	for spoiled, keeps := range map[uint64]bool{0: false, 7: true, 20: true} {
		c := newHistory(1)
		c.grow(19)
		c.add(0, c.blob(100))
		fs, _ := c.stored(t, archive)
		if spoiled > 0 {
			spoilEntries(t, c, fs, spoiled)
		}
		ok(t, DiscardIndex(fs, testDir))
		discarded := len(files(t, fs, testDir+"/"+indexdb.DamagedIndex, ""))
		c.rebuilt(t, fs, archive)
		if saved, _ := fs.List(testDir + "/" + salvage.UnclaimedDir + "/" + indexdb.DamagedIndex); (len(saved) == discarded) != keeps {
			t.Errorf("without entry %d it keeps %d of the index's %d files", spoiled, len(saved), discarded)
		}
	}
}
