package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/store/internal/migration"
)

// fixedIndex is a disk on which the index's folder can be neither moved nor removed.
type fixedIndex struct {
	vfs.FS
	why error
}

func (fs fixedIndex) Rename(from, to string) error {
	if from == testDir+"/index" || to == testDir+"/index" {
		return fs.why
	}
	return fs.FS.Rename(from, to)
}

func (fs fixedIndex) RemoveAll(path string) error {
	if path == testDir+"/index" {
		return fs.why
	}
	return fs.FS.RemoveAll(path)
}

// The old release may have gone on with its own index. An emptied copy stands for one that is out of date.
func TestAnInterruptedMigrationCopiesTheIndexAgain(t *testing.T) {
	t.Parallel()
	o := loadOld(t, "6dca25a", "f000")
	want, fs := o.holdings(t, o.copy()), o.copy()
	fails(t, o.use(fixedIndex{fs, syscall.EIO}), syscall.EIO)
	ok(t, errors.Join(fs.RemoveAll(testDir+"/"+migration.IndexCopy), fs.MkdirAll(testDir+"/"+migration.IndexCopy, 0o700)))
	if o.holdings(t, fs) != want {
		t.Error("the store has changed")
	}
}

func TestAnInterruptedMigrationResumesWithoutItsCopy(t *testing.T) {
	t.Parallel()
	o := loadOld(t, "6dca25a", "f000")
	want, fs := o.holdings(t, o.copy()), o.copy()
	fails(t, o.use(fixedIndex{fs, syscall.EIO}), syscall.EIO)
	ok(t, fs.RemoveAll(testDir+"/"+migration.IndexCopy))
	if o.holdings(t, fs) != want {
		t.Error("the store has changed")
	}
}

func TestAnIndexOnItsOwnVolumeIsMigrated(t *testing.T) {
	t.Parallel()
	o := loadOld(t, "6dca25a", "v001")
	want, fs := o.holdings(t, o.copy()), fixedIndex{o.copy(), syscall.EBUSY}
	if o.holdings(t, fs) != want {
		t.Error("the store has changed")
	}
	if testing.Short() {
		return
	}
	_, err := oldhomes.PowerCuts(o.copy(), o.stride(), func(fs vfs.FS) error { return o.use(fixedIndex{fs, syscall.EBUSY}) }, func(cut *vfs.MemFS) {
		if o.holdings(t, fixedIndex{cut, syscall.EBUSY}) != want {
			t.Fatal("a cut has changed the store")
		}
	})
	ok(t, err)
}

func TestVerifySaysHowToCheckAStoreOfFormat4(t *testing.T) {
	o := loadOld(t, "6dca25a", "v001")
	if err := Verify(o.copy(), testDir, o.genesis, nil); err == nil || !strings.Contains(err.Error(), "start the node") {
		t.Errorf("it says %v", err)
	}
}
