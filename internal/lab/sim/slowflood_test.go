package sim

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/wan"
	"testing"
	"time"
)

func TestAFloodOnSlowCores(t *testing.T) {
	for seed := range uint64(6) {
		t.Run("", func(t *testing.T) { floodSlowCores(t, seed+1) })
	}
}
func floodSlowCores(t *testing.T, seed uint64) {
	t.Parallel()
	const seconds = 30
	s := onLimitedMachines(*floodedValidators, 0)
	s.seed = seed
	s.retention = 40 * time.Second // A signature then lasts for 20 s.
	// A validator among 120 has more flooders and voters to bear, so one among fewer gets that much less of a core and a link.
	part := float64(len(s.powers)) / 120
	s.shares, s.bandwidth = true, int(part*float64(s.bandwidth))
	for id := range (len(s.powers) - 1) / 3 {
		s.liars[id] = []string{}
	}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			n.contact.Region, n.core.slowness = wan.Regions[RegionOf(n.id)], 3.2/part
		}
		w.run(3 * time.Second)
		c := newCrowd(w, (seconds+10)*time.Second)
		for _, l := range w.plot.liars {
			c.repeat(*floodedVolleys/float64(w.maxBlobs), func() { c.volley(l) })
			c.reconnectEvery(l, 1300*time.Millisecond)
		}
		w.run(2 * time.Second)
		posts := w.postSteadily(1, seconds, w.honest())
		var longest, sum time.Duration
		for i, p := range posts {
			sent := w.now + time.Duration(i)*time.Second
			p.namespace, p.author = modestNamespace, &modestWriter
			p.then = func(*process, chain.Receipt) { longest = max(longest, w.now-sent); sum += w.now - sent }
		}
		w.run(c.until - w.now)
		t.Logf("R seed %d blocks %d rounds %d unsaved %d mean %.2f longest %.2f slow", seed, w.witness.height, len(w.meter.rounds), unsaved(posts), sum.Seconds()/30, longest.Seconds())
	})
}
