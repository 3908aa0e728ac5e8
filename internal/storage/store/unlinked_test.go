package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func TestBlobsThatAreCommittedAfterTheActiveSegmentWasUnlinkedAreDurable(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, s.Commit(c.add(0, c.blob(100))))
	for path := range files(t, fs, testDir, segfile.SegmentSuffix) {
		ok(t, fs.Remove(path))
	}
	ok(t, durable.SyncDir(fs, testDir+"/blobs"))
	for range 3 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
		c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
	}
}

func TestARepairInAnActiveSegmentThatWasUnlinkedBringsBackItsOtherBlobs(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, s.Commit(c.add(0, c.blob(100))))
	last := c.add(0, c.blob(100))
	ok(t, s.Commit(last))
	for path := range files(t, fs, testDir, segfile.SegmentSuffix) {
		ok(t, fs.Remove(path))
	}
	ok(t, s.Repair(last))
	ok(t, s.Commit(c.add(0, c.blob(100))))
	c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
}
