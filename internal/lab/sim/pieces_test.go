package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// randomBlobs returns new blobs of one size.
func (c *clients) randomBlobs(count, size int) (blobs []chain.Blob) {
	for range count {
		blobs = append(blobs, chaintest.Blob(c.bytes(size)))
	}
	return blobs
}

// The follower's first standbys swallow what it hands them. Only the first payloads wait for that to show.
func TestAStandbyThatWithholdsPiecesDelaysThemByFourBlocksAndIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for liars := 1; liars <= 2; liars++ {
		s := plain(1, 10, 1)
		s.load, s.maxBlobs = 0.001, 60
		for id := range liars {
			s.liars[id] = []string{"swallowed posts"}
		}
		stage(t, s, func(w *world) {
			c, follower := w.clients, w.nodes[10]
			c.quiet = true
			follower.preferFirst(liars)
			w.run(5500 * time.Millisecond)
			var waits []time.Duration
			for range 8 {
				began, p := w.now, &post{namespace: "large", blobs: c.randomBlobs(3, 100), pieces: true}
				c.sendTo(follower, p)
				w.until("the pieces are saved", func() bool { return p.saved })
				waits = append(waits, w.now-began)
			}
			t.Logf("with %d liars: %v", liars, waits)
			within(t, "the longest wait", slices.Max(waits), 3*w.interval, healthyWait+4*w.interval)
			within(t, "the longest wait once each liar has shown itself", slices.Max(waits[liars:]), 0, healthyWait)
		}, "lie: swallowed posts")
	}
}
