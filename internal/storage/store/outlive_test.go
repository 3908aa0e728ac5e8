package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestThePositionsOutliveAShorterWindow(t *testing.T) {
	for tip := 60; tip < 100; tip += 7 {
		c, fs := newLogHistory(uint64(tip)), vfs.NewMem()
		s := c.open(t, fs, archive)
		for _, b := range c.extend(tip, 3) {
			ok(t, s.Commit(b))
		}
		ok(t, errors.Join(s.Close(), Shorten(fs, testDir, c.Genesis, Options{})))
		if s = c.open(t, fs, Options{}); s.Bounds().Kept < 20 {
			t.Fatalf("too little is pruned: %+v", s.Bounds())
		}
		c.knowsTheLog(t, s)
	}
}

func TestAStoreWithoutItsPositionsIsNotWhole(t *testing.T) {
	c, fs := newLogHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.extend(60, 3)...), s.Close(), fs.RemoveAll(fs.PathJoin(testDir, positionsDir))))
	s = c.open(t, fs, Options{})
	if surveyed(t, s); !s.Wholeness().NoPositions || s.Wholeness().IsWhole() {
		t.Errorf("the store says %+v", s.Wholeness())
	}
	ok(t, s.KeepPositions(c.positions[60]))
	wantDamage(t, s, 0, 0)
}

// The rows of equal records have one root. Half of them are staged, and the store makes the others' tables itself.
func TestEqualRecordsAreFoundAgainWithoutTheIndexAndTheCatalog(t *testing.T) {
	for _, scene := range []string{"no catalog", "damaged entries"} {
		t.Run(scene, func(t *testing.T) {
			c, fs := newLogHistory(1), vfs.NewMem()
			s := c.open(t, fs, archive)
			for height := uint64(1); height <= 60; height++ {
				var blobs []chain.Blob
				if height == 1 {
					blobs = append(blobs, chain.NewOpening(0, 0, chain.Hash{1}))
				} else if height <= 7 {
					blobs = append(blobs, chaintest.Blob([]byte("same")).AsRecord(1, height-1))
				}
				h, after := c.Appending(c.anchor(height-1), c.positions[height-1], "log", blobs...)
				c.blocks, c.positions = append(c.blocks, c.Commit(h, blobs...)), append(c.positions, after)
				if len(blobs) > 0 && height%2 == 0 {
					ok(t, s.StageRows(height, chain.NewRow(h.Blobs, blobs, nil)))
				}
				ok(t, s.Commit(c.blocks[height]))
			}
			if scene == "no catalog" {
				s = c.recounted(t, fs, s, 60)
			} else {
				ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
				spoilEntries(t, c.history, fs, 2, 3, 4, 5, 6, 7)
				s, _ = c.history.rebuilt(t, fs, archive)
			}
			c.servesBlobs(t, s, 1, 7)
		})
	}
}
