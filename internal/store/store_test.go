package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCommittedBlocksAreReadBack(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	c.grow(120)
	for _, tip := range []uint64{0, 1, 25, 100} {
		s := c.open(t, fs, Options{SegmentBytes: 10_000})
		c.agrees(t, s)
		c.commitTo(t, s, tip)
		ok(t, s.Prune())
		c.agrees(t, s)
		ok(t, s.Close())
	}
	s := c.open(t, fs, Options{})
	c.grow(300)
	ok(t, s.Backfill(c.headers(101, 199)))
	c.agrees(t, s)
	ok(t, s.Rebase(c.blocks[200]))
	ok(t, s.Commit(c.span(201, 290)...))
	ok(t, s.Prune())
	c.agrees(t, s)
}
