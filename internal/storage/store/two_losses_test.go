package store

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

func TestAKeeperFindsABlockWithoutItsEntryAfterItsPeersHavePrunedIt(t *testing.T) {
	c, keeper := newHistory(1), Options{Keep: time.Hour}
	c.grow(6)
	block := c.add(0, c.blob(100), c.blob(200))
	height := block.Header().Height
	fs, _ := c.filled(t, keeper, 60)
	spoilEntries(t, c, fs, height)
	ok(t, DiscardIndex(fs, testDir))
	s := c.open(t, fs, keeper)
	for progress, rebuilding := s.Rebuilding(); rebuilding; progress, rebuilding = s.Rebuilding() {
		if missing := progress.Missing.Height; missing > 0 {
			ok(t, s.Backfill(c.expired(missing, missing)))
		}
		ok(t, s.StepRebuild())
	}
	_, err := s.Blobs(height - 1)
	ok(t, err)
	if blobs, err := s.Blobs(height); err != nil {
		t.Errorf("a block whose blobs are on the disk is not served: %v", err)
	} else if len(blobs) != len(block.Blobs()) {
		t.Errorf("it has %d blobs", len(blobs))
	}
}

func TestAStoreStartsHoweverManyBlobsNoCatalogDescribes(t *testing.T) {
	for name, run := range map[string]struct {
		maxBlobs     int
		options      Options
		losesCatalog bool
	}{
		"without its index and catalog":             {6, Options{}, true},
		"a keeper without its index, after a stall": {255, Options{Keep: 1000 * time.Hour}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, dir := newHistory(1), t.TempDir()
			c.Network = chaintest.New(1, func(p *chain.Params) { p.MaxBlobs = run.maxBlobs })
			s, err := Open(vfs.Default, dir, c.Genesis, run.options)
			ok(t, err)
			ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Close(), DiscardIndex(vfs.Default, dir)))
			ok(t, os.Truncate(s.segments.Path(1), salvage.MaxUndescribed+1<<20))
			if run.losesCatalog {
				ok(t, os.Remove(s.catalog.Path(0)))
			}
			if s, err = Open(vfs.Default, dir, c.Genesis, run.options); err != nil && strings.Contains(err.Error(), "move those segments away") {
				t.Errorf("the store refuses to start: %v", err)
				return
			}
			ok(t, err)
			ok(t, s.Close())
		})
	}
}
