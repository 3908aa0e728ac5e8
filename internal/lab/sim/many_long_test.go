//go:build long

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var manyValidators = flag.Int("validators", 250, "how many TestManyValidatorsGetOverFaults runs")

// The longest messages are the lists of votes, certificates and recovery responses that repair a fault.
// Each passes through the codec here, so one that has outgrown its frame fails the run.
func TestManyValidatorsGetOverFaults(t *testing.T) {
	t.Parallel()
	s := plain(1, *manyValidators, 5)
	s.blobSize = chain.MaxBlobSize
	stage(t, s, func(w *world) {
		w.until("block 2 is committed", func() bool { return w.witness.height == 2 })
		order := w.witness.order(3)
		w.nodes[order.Proposer(0)].process.cutPower(3 * time.Second)
		w.loseDisk(w.nodes[order.Proposer(2)].process, audit.EmptyDisk)
		w.block(2*time.Second, func(from, to *node) bool { return from.id%2 != to.id%2 })
		w.run(3 * time.Second)
		w.calm()
	}, replica.Helped.String(), replica.FloorRaised.String(), replica.Synced.String())
}

var manyFollowers = flag.Int("followers", 400, "how many TestManyFollowersGetOverFaults runs under 120 validators")

// A region is cut off for longer than sessions last, and then over a quarter of all nodes lose power at once.
func TestManyFollowersGetOverFaults(t *testing.T) {
	t.Parallel()
	s := plain(1, 120, *manyFollowers)
	stage(t, s, func(w *world) {
		for _, n := range w.nodes {
			n.contact.Region = wan.Regions[n.id%len(wan.Regions)]
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range w.validators() {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		goesOn := func(through string, d time.Duration) {
			from := w.witness.height
			w.run(d)
			t.Logf("%s: %d blocks in %s, followers by depth %v", through, w.witness.height-from, d, depths(w))
			if w.witness.height < from+3 {
				w.fail("the chain stood still through %s", through)
			}
		}
		goesOn("the start", 8*time.Second)
		away := func(n *node) bool { return n.contact.Region == wan.Regions[0] }
		w.block(12*time.Second, func(from, to *node) bool { return away(from) != away(to) })
		goesOn("a partition", 12*time.Second)
		goesOn("its healing", 8*time.Second)
		for _, n := range w.running() {
			if n.id%7 < 2 {
				n.process.cutPower(10 * time.Second)
			}
		}
		goesOn("a power cut", 10*time.Second)
		w.calm()
		goesOn("the calm", 5*time.Second)
	}, replica.Synced.String())
}

// depths counts the running followers by their hops from a validator. Those with no path to one are at 0.
func depths(w *world) map[int]int {
	upstream, counts := map[string]string{}, map[int]int{}
	for _, n := range w.running() {
		if !n.validates() {
			upstream[n.String()] = n.process.replica.Status().Upstream
		}
	}
	for name := range upstream {
		hops := 0
		for ; upstream[name] != "" && hops <= len(upstream); hops++ {
			name = upstream[name]
		}
		if name[0] != 'v' {
			hops = 0
		}
		counts[hops]++
	}
	return counts
}
