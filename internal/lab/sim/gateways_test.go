package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// underAFlood has a follower post to a rollup's namespace, now and then a burst, while the last validator floods the commons.
// The first three validators are that follower's first gateways. It returns the waits, and the blobs a second that the chain has carried.
func underAFlood(t *testing.T, lies ...string) (waits []time.Duration, rate float64) {
	s := plain(1, 10, 1)
	s.pace, s.shares, s.latency = chain.Eager, true, 60*time.Millisecond
	for id := range 3 * len(lies) {
		s.liars[id] = lies
	}
	stage(t, s, func(w *world) {
		follower, flood, floods := w.nodes[10], tally{}, true
		follower.preferFirst(3)
		w.clients.quiet = true
		w.run(5 * time.Second)
		w.every(w.fate, 50*time.Millisecond, func() bool {
			flood.send(w, w.nodes[9])
			return floods
		})
		w.run(10 * time.Second)
		from, began, sent := w.witness.height, w.now, 0
		for _, burst := range []int{1, 1, 1, 10, 1, 1, 1, 1, 1, 1} {
			for due := w.now; burst > 0; burst, sent = burst-1, sent+1 {
				w.clients.sendOnce(follower, modestNamespace, chaintest.Blob(w.fate.bytes(200)), func(err error) {
					if err == nil {
						waits = append(waits, w.now-due)
					}
				})
			}
			w.run(3300 * time.Millisecond)
		}
		if floods = false; len(waits) < sent {
			t.Fatalf("%d of %d posts are saved", len(waits), sent)
		}
		for height := from + 1; height <= w.witness.height; height++ {
			rate += float64(len(w.witness.headers[height].Blobs)) / (w.now - began).Seconds()
		}
		t.Logf("%v, and %.2f blobs a second", figuresOf(waits), rate)
	})
	return waits, rate
}

func TestAFloodKeepsNoRollupWaitingForThePaceAndLosesNoSlot(t *testing.T) {
	t.Parallel()
	waits, rate := underAFlood(t)
	if within(t, "the longest wait", slices.Max(waits), 0, time.Second); rate < 5.8 {
		t.Errorf("the chain has carried %.2f blobs a second", rate)
	}
}

func TestGatewaysThatAllDropPostsUnderAFloodAreLeftAfterOneBlock(t *testing.T) {
	t.Parallel()
	waits, _ := underAFlood(t, "swallowed posts")
	within(t, "the first wait", waits[0], 900*time.Millisecond, 3*time.Second)
	within(t, "the longest later wait", slices.Max(waits[1:]), 0, 1500*time.Millisecond)
}
