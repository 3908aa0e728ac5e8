package store

import (
	"errors"
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

// The copy has the original's path, as in another container.
func TestACopyThatCannotSeeItsOriginalLeavesItsColdFolderAlone(t *testing.T) {
	bug, c, fs := known.Open(t, 13413, "must find"), newHistory(52), coldDisk(t)
	ok(t, c.cooled(t, fs, archive, 40).Close())
	clone(t, fs, testDir, "/copy")
	ok(t, errors.Join(c.cooled(t, fs, archive, 80).Close(), fs.Rename(testDir, "/original"), fs.Rename("/copy", testDir)))
	s := c.open(t, fs, tiered(archive))
	ok(t, errors.Join(tend(s), s.Close(), fs.RemoveAll(testDir), fs.Rename("/original", testDir)))
	s = c.open(t, fs, tiered(archive))
	if ok(t, tend(s)); len(surveyed(t, s)) > 0 {
		bug.Errorf("the original must find %d blocks again", len(surveyed(t, s)))
	}
}
