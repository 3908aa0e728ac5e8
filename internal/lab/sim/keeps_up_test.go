package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

var (
	slowDiskLoad  = flag.Float64("slow-disk-load", 1, "how many quarters of Harbor's load TestASlowDiskKeepsUp plays")
	slowDiskFor   = flag.Duration("slow-disk-for", 20*time.Second, "for how long")
	slowDiskFsync = flag.Duration("slow-disk-fsync", 200*time.Millisecond, "and how long an fsync takes there")
)

// A commit takes three fsyncs in a row, and the chain makes several blocks meanwhile. So the node must commit them together.
func TestASlowDiskKeepsUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const validators = 4
	// A validator gets no shards beyond its open heights, so it fetches one group of blocks while it writes the one before.
	for role, c := range map[string]struct{ id, commitsBehind int }{"validator": {0, 6}, "follower": {validators + 2, 4}} {
		t.Run(fmt.Sprint("a ", role), func(t *testing.T) {
			t.Parallel()
			s, times := onLimitedMachines(validators, 3), *slowDiskLoad
			s.seed, s.pace, s.maxBlobs, s.retention = *harborSeed, chain.Eager, int(1024*times), 20*time.Second
			s.blockBytes, s.bandwidth, s.segmentBytes = int(times*(16<<20)), int(times*31_250_000), 128<<20
			stage(t, s, func(w *world) {
				q := &quarter{clients: w.clients, entries: w.nodes[validators : validators+2], waits: map[string][]time.Duration{}, scale: 1}
				q.quiet = true
				for _, n := range w.nodes {
					n.skew, n.core.slowness = 0, 0.25/times
				}
				w.run(6 * time.Second)
				n, from := w.nodes[c.id], w.witness.height
				n.syncTime = *slowDiskFsync
				var lags []time.Duration
				var look func()
				look = func() {
					lag := time.Duration(0)
					if next := n.process.replica.Status().Height + 1; next <= w.witness.height {
						lag = w.witness.headers[w.witness.height].Time.Sub(w.witness.headers[next].Time)
					}
					lags = append(lags, lag)
					w.after(100*time.Millisecond, look)
				}
				look()
				length := *slowDiskFor
				q.offer("", times, length)
				blocks, commit := w.witness.height-from, 3**slowDiskFsync
				t.Logf("%d blocks; the slow node's lag: %v; small posts: %v", blocks, figuresOf(lags), figuresOf(q.waits[" small"]))
				if time.Duration(blocks)*commit < length {
					t.Errorf("the disk had time to commit each of the %d blocks by itself", blocks)
				}
				if last := slices.Sorted(slices.Values(lags[len(lags)*2/3:])); last[len(last)/2] > time.Duration(c.commitsBehind)*commit {
					t.Errorf("towards the end it lagged by %v", figuresOf(last))
				}
			})
		})
	}
}
