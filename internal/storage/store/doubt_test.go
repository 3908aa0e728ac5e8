package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Block 5 repeats block 2, and is committed together with 3 and 4. The first rebuild can only guess where the segments then ended.
func TestASecondRebuildKeepsARepeatWhoseRecordSeemsTooEarly(t *testing.T) {
	c, fs, options := newHistory(1), vfs.NewMem(), Options{Archive: true, SegmentBytes: 1}
	for height := 1; height <= 6; height++ {
		if height == 5 {
			c.add(0, c.blocks[2].Blobs()...)
		} else {
			c.add(0, c.blob(20))
		}
	}
	s := c.open(t, fs, options)
	c.commitTo(t, s, 2)
	ok(t, errors.Join(s.Commit(c.span(3, 5)...), s.Commit(c.blocks[6])))
	for _, lost := range [][]uint64{{4, 5}, {2, 5}} {
		ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
		spoilEntries(t, c, fs, lost...)
		s, _ = c.rebuilt(t, fs, options)
		c.servesBlobs(t, s, 1, 6)
		ok(t, s.Repair(c.span(1, 6)...))
		c.jump(t, s, s.Bounds().Tip.Height+100)
	}
}
