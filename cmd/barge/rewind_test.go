package main

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestARewindPassesOverBlocksThatWereSkipped(t *testing.T) {
	n := chaintest.New(1)
	var blocks []chain.Block
	for parent := n.Anchor(); len(blocks) < 3; parent = blocks[len(blocks)-1].Header().Anchor() {
		blocks = append(blocks, n.Block(parent, "a", chaintest.Blob([]byte{byte(len(blocks))})))
	}
	s, err := store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{Keep: n.Retention.Duration + time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	dir := t.TempDir()
	err = errors.Join(s.Commit(blocks[0]), s.Backfill([]*chain.Header{blocks[1].Header()}), s.Rebase(blocks[2]), saveBlobsAbove(s, 1, dir))
	if saved, _ := os.ReadDir(dir); err != nil || len(saved) != 1 {
		t.Errorf("it has saved %v: %v", saved, err)
	}
}
