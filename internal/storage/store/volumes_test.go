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
			s = c.withVolume(t, fs, own)
			c.commitTo(t, s, 122)
			c.servesBlobs(t, s, 1, held)
		})
	}
}

// Both runs end a segment after the same blocks, so they agree on all the later ones.
func TestAnIndexOfOtherSegmentsIsNoticedThoughItsLastBlocksAgree(t *testing.T) {
	for name, test := range map[string]struct{ backup, jumps bool }{
		"it jumps":                                  {jumps: true},
		"it has the blobs in another order":         {},
		"all is restored, and it jumps":             {backup: true, jumps: true},
		"all is restored, and it has another order": {backup: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, own, fs := newHistory(1), vfs.NewCrashableMem(), vfs.NewMem()
			for range 10 {
				c.add(0, c.blob(100))
			}
			run := func(fs vfs.FS, to uint64) {
				s := c.open(t, fs, archive)
				c.commitTo(t, s, to)
				ok(t, s.Close())
			}
			if run(own, 1); test.backup {
				fs = own.CrashClone(vfs.CrashCloneCfg{})
			} else {
				run(fs, 1)
			}
			run(own, 5)
			run(own, 10)

			s := c.open(t, fs, archive)
			if test.jumps {
				c.jumpTo(t, s, 5)
			} else {
				ok(t, errors.Join(s.Stage(c.blocks[5].Blobs()...), s.Commit(c.span(2, 5)...)))
			}
			ok(t, s.Close())
			run(fs, 12)
			c.servesBlobs(t, c.withVolume(t, fs, own), 1, 10)
		})
	}
}

func TestAnIndexThatHasRunWithoutItsOwnVolumeStays(t *testing.T) {
	c, own := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, own, archive)
	c.commitTo(t, s, 10)
	c.jumpTo(t, s, 90)
	ok(t, s.Close())
	fs := own.CrashClone(vfs.CrashCloneCfg{})
	ok(t, fs.RemoveAll(testDir+"/blobs"))
	s = c.open(t, fs, archive)
	c.commitTo(t, s, 95)
	ok(t, s.Close())
	if s = c.withVolume(t, fs, own); s.Bounds().Tip.Height != 95 {
		t.Errorf("it has gone back to block %d", s.Bounds().Tip.Height)
	}
	c.servesBlobs(t, s, 1, 10)
}

// withVolume starts an archive once the blobs of another disk are mounted over its own.
func (c *history) withVolume(t *testing.T, fs, volume *vfs.MemFS) *Store {
	t.Helper()
	ok(t, fs.RemoveAll(testDir+"/blobs"))
	ok(t, errorOf(vfs.Clone(volume, fs, testDir+"/blobs", testDir+"/blobs")))
	s, err := Open(fs, testDir, c.Genesis, archive)
	if errors.Is(err, ErrCorrupt) {
		err = DiscardIndex(fs, testDir)
		s, _ = c.rebuilt(t, fs, archive)
	}
	ok(t, err)
	return s
}
