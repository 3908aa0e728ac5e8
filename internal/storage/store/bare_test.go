package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Close()))
	ok(t, errors.Join(fs.Remove(s.catalog.path(0)), fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/"+labelFile)))
	for range 2 { // Each ends before it has discarded the empty index that the first has made.
		fails(t, errorOf(Open(fs, testDir, c.Genesis, archive)), ErrCorrupt)
	}
	ok(t, DiscardIndex(fs, testDir))
	s = c.open(t, fs, archive)
	ok(t, s.Commit(c.blocks[1]))
}
