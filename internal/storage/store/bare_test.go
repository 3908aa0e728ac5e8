package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

// withOnlyBlobs returns the disk of an archive of one block that has lost its label, its index and its catalog.
func withOnlyBlobs(t *testing.T) (*history, *vfs.MemFS) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, archive)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(3*leastVoid))), s.Close()))
	ok(t, errors.Join(fs.Remove(s.catalog.Path(0)), fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/"+labelfile.Name)))
	ok(t, errors.Join(durable.SyncDir(fs, testDir), durable.SyncDir(fs, s.segments.Dir)))
	return c, fs
}

func TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly(t *testing.T) {
	c, fs := withOnlyBlobs(t)
	fails(t, errorOf(Open(fs, testDir, c.Genesis, archive)), ErrCorrupt) // It ends before it has discarded its empty index.
	if _, err := Open(fs, testDir, c.Genesis, archive); err != nil && !errors.Is(err, ErrCorrupt) {
		t.Errorf("the next start is refused: %v", err)
	}
}

// No start is told to keep the blobs until the last.
func TestAStoreOfOnlyBlobsLosesNoneWhereverItsFirstStartIsKilled(t *testing.T) {
	t.Parallel()
	c, disk := withOnlyBlobs(t)
	var mu sync.Mutex
	var kills []*vfs.MemFS
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mu.Lock(); isWrite(op) {
			kills = append(kills, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		mu.Unlock()
		return nil
	}))
	fails(t, errorOf(Open(fs, testDir, c.Genesis, Options{})), ErrCorrupt)
	for _, fs := range kills {
		s, _ := c.rebuilt(t, fs, Options{})
		c.jumpTo(t, s, 200)
		ok(t, errors.Join(s.Prune(), s.Close()))
		s = c.open(t, fs, archive)
		ok(t, s.Widen())
		adopt(t, s)
		c.servesBlobs(t, s, 1, 1)
		ok(t, s.Close())
	}
}
