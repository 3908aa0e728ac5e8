package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A pass over the whole archive takes minutes, and only its last block is damaged.
func TestAnArchiveScrubsWhatItsPeersStillHoldApart(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	g, disk := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 20 * time.Second }), vfs.NewMem()
	var blocks []chain.Block
	parent := g.Anchor()
	for range 30_000 {
		blocks = append(blocks, g.Block(parent, "a"))
		parent = blocks[len(blocks)-1].Header().Anchor()
	}
	blocks = append(blocks, g.Block(parent, "a", chaintest.Blob([]byte("lost"))))
	s, err := store.Open(disk, "store", g.Genesis, store.Options{Archive: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := errors.Join(s.Commit(blocks...), disk.Remove("store/blobs/0000000001.seg")); err != nil {
		t.Fatal(err)
	}

	n := &node{home: &home.Home{Genesis: g.Genesis, Key: g.Keys[0]}, log: slog.New(slog.DiscardHandler), store: s, calls: make(chan func(), 1)}
	n.home.Config.Storage.Archive, n.metrics = true, newMetrics(n)
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	ended := make(chan error)
	go func() { ended <- n.scrub(ctx) }()
	select {
	case <-n.calls:
	case <-ctx.Done():
		t.Error("the scrub has asked for no repair")
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestTheWindowThatAKeeperScrubsApartFollowsTheCharter(t *testing.T) {
	g := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 3 * time.Hour })
	n := &node{home: &home.Home{Genesis: g.Genesis}}
	n.home.Config.Storage.Keep.Duration = 2 * time.Hour
	before := n.scrubbedApart()
	g.Amend(g.Anchor(), func(m *chain.Motion) { m.Retention.Duration = time.Hour })
	if after := n.scrubbedApart(); before != 0 || after != 3600 {
		t.Errorf("it scrubs %d blocks apart, and then %d", before, after)
	}
}
