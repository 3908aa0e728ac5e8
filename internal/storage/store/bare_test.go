package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
)

func TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly(t *testing.T) {
	bug, c, fs := known.Open(t, 7402, "has no label"), newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Close()))
	ok(t, errors.Join(fs.Remove(s.catalog.path(0)), fs.RemoveAll(testDir+"/index"), fs.Remove(testDir+"/"+labelFile)))
	fails(t, errorOf(Open(fs, testDir, c.Genesis, archive)), ErrCorrupt) // It ends before it has discarded its empty index.
	if _, err := Open(fs, testDir, c.Genesis, archive); err != nil && !errors.Is(err, ErrCorrupt) {
		bug.Errorf("the next start is refused: %v", err)
	}
}
