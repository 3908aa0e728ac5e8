package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The archive runs once while the volume of its blobs is not mounted, and with an index that is not that volume's.
func TestAnIndexOfOtherSegmentsDestroysNoBlob(t *testing.T) {
	const held = 20
	restarting := func(t *testing.T, c *history, fs vfs.FS, from, to uint64) {
		for height := from; height <= to; height++ {
			s := c.open(t, fs, archive)
			ok(t, errors.Join(s.Commit(c.span(height, height)...), s.Close()))
		}
	}
	for name, test := range map[string]struct{ backup, jumps, restarts bool }{
		"it jumps":                       {jumps: true},
		"it jumps, and restarts often":   {jumps: true, restarts: true},
		"it fetches every block":         {},
		"it is restored, and jumps":      {backup: true, jumps: true},
		"it is restored, and catches up": {backup: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, own := newHistory(1), vfs.NewCrashableMem()
			for range held - 1 {
				c.add(0, c.blob(2*leastVoid))
			}
			c.add(0)
			restarting(t, c, own, 1, 5)
			fs := vfs.NewMem()
			if test.backup {
				fs = own.CrashClone(vfs.CrashCloneCfg{})
			}
			restarting(t, c, own, 6, held)

			s := c.open(t, fs, archive)
			if test.jumps {
				c.jumpTo(t, s, 90)
			} else {
				c.commitTo(t, s, 90)
			}
			if ok(t, s.Close()); test.restarts {
				restarting(t, c, fs, 91, 120)
			}
			ok(t, fs.RemoveAll(testDir+"/blobs"))
			ok(t, errorOf(vfs.Clone(own, fs, testDir+"/blobs", testDir+"/blobs")))

			s, err := Open(fs, testDir, c.Genesis, archive)
			if errors.Is(err, ErrCorrupt) {
				err = DiscardIndex(fs, testDir)
				s, _ = c.rebuilt(t, fs, archive)
			}
			ok(t, err)
			c.commitTo(t, s, 122)
			c.servesBlobs(t, s, 1, held)
		})
	}
}
