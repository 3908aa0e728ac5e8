package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// withLargeBlocks returns a network on links of 100 Mbit/s.
func withLargeBlocks(seed uint64, validators, followers int) scenario {
	s := asMeasured(onLimitedMachines(validators, followers))
	s.seed, s.pace, s.maxBlobs = seed, chain.Eager, 256
	return s
}

// childrenOf returns how many followers take a node for their upstream.
func (w *world) childrenOf(n *node) (children int) {
	for _, f := range w.nodes[len(w.powers):] {
		if f.process.replica.Status().Upstream == n.contact.Name {
			children++
		}
	}
	return children
}

// A large rollup posts 2 MB a second at one follower.
func TestValidatorsShareTheFeedingAndAFailedOneCostsLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	stage(t, withLargeBlocks(1, 6, 8), func(w *world) {
		c, validators, followers := w.clients, w.validators(), w.nodes[len(w.powers):]
		c.quiet = true
		for _, n := range w.nodes {
			n.skew, n.contact.Region = 0, "one"
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range validators {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		w.run(20 * time.Second)
		entry := followers[0]
		upload := func() (bytes int, longest time.Duration) {
			for range 24 {
				began, p := w.now, &post{namespace: "large", pieces: true}
				for range 4 {
					p.blobs, bytes = append(p.blobs, chaintest.Blob(c.bytes(chain.MaxBlobSize))), bytes+chain.MaxBlobSize
				}
				p.then = func(*process, chain.Receipt) { longest = max(longest, w.now-began) }
				c.sendTo(entry, p)
				w.run(c.between(50*time.Millisecond, 450*time.Millisecond))
			}
			w.run(3 * time.Second)
			return bytes, longest
		}
		before := maps.Clone(w.meter.fedBy)
		bytes, healthy := upload()
		for _, v := range validators {
			if fed := float64(w.meter.fedBy[v.id]-before[v.id]) / float64(bytes); fed < 0.1 || fed > 0.6 {
				t.Errorf("%s sent followers %.2f bytes for each of the chain's", v, fed)
			}
		}
		slices.MaxFunc(validators, func(a, b *node) int { return w.childrenOf(a) - w.childrenOf(b) }).process.pause(time.Minute)
		_, failing := upload()
		t.Logf("the longest wait was %v, and %v after a validator had failed", healthy, failing)
		if healthy > time.Second || failing > 3*time.Second {
			t.Fail()
		}
	})
}
