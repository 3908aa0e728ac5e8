package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A window has so many blocks, and a full check takes so long, that those alone would reach under a tenth of them, as at 30 MB/s.
// The load comes in waves, and the node restarts several times a window.
func TestTheScrubReadsEveryBlockTwiceAWindow(t *testing.T) {
	for _, blocks := range []int{300, 3000} {
		if testing.Short() && blocks > 300 {
			continue
		}
		t.Run(fmt.Sprint(blocks), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { scrubWindows(t, blocks) }) })
	}
}

func scrubWindows(t *testing.T, blocks int) {
	interval := 10 * time.Second
	window := max(3*scrubPause, time.Duration(blocks)*interval)
	interval = window / time.Duration(blocks)
	g := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration, p.BlockInterval.Duration = window, interval })
	s, err := store.Open(vfs.NewMem(), "store", g.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	n := &node{home: &home.Home{Dir: home.Dir(t.TempDir()), Genesis: g.Genesis, Key: g.Keys[0]}, log: slog.New(slog.DiscardHandler), store: s}
	if n.metrics = newMetrics(n); os.Mkdir(n.home.Dir.Data(), 0o700) != nil {
		t.Fatal("there is no folder for the scrub's place")
	}
	var mu sync.Mutex
	reads, full := map[uint64]int{}, 0
	check := func(height uint64, inFull bool) error {
		if inFull {
			time.Sleep(10 * interval)
		}
		mu.Lock()
		defer mu.Unlock()
		if s.Bounds().Tip.Height-height < uint64(blocks) {
			reads[height]++
			full += one(inFull)
		}
		return nil
	}
	parent := g.Anchor()
	for range 3 * 5 {
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- n.scrubBlocks(ctx, "all", n.allHeld, check) }()
		for range blocks / 5 {
			size := 10 + 60_000*one(parent.Height/uint64(blocks/7)%3 == 0)
			b := g.Block(parent, "a", chaintest.Blob(append(make([]byte, size), parent.Hash[:]...)))
			if parent = b.Header().Anchor(); s.Commit(b) != nil {
				t.Fatal(s.Err())
			}
			time.Sleep(interval)
		}
		stop()
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
	least, all := blocks, 0
	for height := range uint64(2 * blocks) {
		least, all = min(least, reads[height+1]), all+reads[height+1]
	}
	if t.Logf("each block was read %d times at least, and %.1f on average; %d reads were in full", least, float64(all)/float64(2*blocks), full); least < 2 {
		t.Error("that is too seldom")
	}
}
