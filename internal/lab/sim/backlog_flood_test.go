package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// The lawful client retries, so its whole backlog outlives the outage. The flood may then have its bucket, and three blocks more.
// A flood that is spread so evenly that no node sees it is not stopped; see SECURITY.md.
func TestNoFloodPassesOverABacklogThatIsRetried(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const outage = 120 * time.Second
	for seed := range uint64(2) {
		for _, shape := range []string{"one", "usual", "mixed"} {
			t.Run(fmt.Sprint(shape, " seed ", 1+seed), func(t *testing.T) {
				t.Parallel()
				s := plain(1+seed, 7, 3)
				s.shares, s.latency = true, 100*time.Millisecond
				stage(t, s, func(w *world) {
					w.clients.quiet = true
					w.run(3 * time.Second)
					c, waiting := newCrowd(w, outage+3*time.Second), 0
					persist := func(n *node, key chain.PrivateKey, ns chain.Namespace, done func()) {
						post, _ := c.sign(key, ns)
						var try func()
						try = func() {
							tip, _ := w.witness.anchor(w.witness.height)
							verified := must(w.chain.VerifyPost(w.chain.SignPost(key, nil, post.Refs, tip.Elapsed)))
							n.process.do(func() {
								n.process.replica.Submit(pool.SignedRequest(verified, post.blobs), func(_ []chain.Receipt, err error) {
									if err != nil {
										w.after(time.Second, try)
									} else {
										done()
									}
								})
							})
						}
						try()
					}
					greedy := func(entry func() *node) {
						c.repeat(0.6, func() { persist(entry(), greedyWriter, greedyNamespace, func() {}) })
					}
					anyNode := func() *node { return oneOf(c.dice, w.nodes[3:]...) }
					if shape == "one" || shape == "mixed" {
						greedy(func() *node { return w.nodes[9] })
					}
					if shape == "mixed" {
						greedy(anyNode)
					}
					if shape == "usual" {
						greedy(func() *node { return oneOf(c.dice, w.nodes[8], w.nodes[9], anyNode()) })
					}
					c.repeat(0.25, func() { waiting++; persist(w.nodes[7], modestWriter, modestNamespace, func() { waiting-- }) })
					w.run(3 * time.Second)
					for _, n := range w.nodes[:3] {
						n.process.pause(outage)
					}
					w.run(outage)
					first, began, backlog := w.witness.height+1, w.now, waiting
					w.until("the backlog is saved", func() bool { return waiting == 0 })
					flood, contested := 0, 0
					for height := first; height <= w.witness.height; height++ {
						had := flood
						for _, ref := range w.witness.headers[height].Blobs {
							if ref.Namespace == greedyNamespace {
								flood++
							}
						}
						if flood > had {
							contested++
						}
					}
					t.Logf("backlog %d took %v, %d blocks; flood had %d blobs in %d", backlog, (w.now - began).Round(100*time.Millisecond), w.witness.height+1-first, flood, contested)
					if bucket := 3*w.maxBlobs + int((w.now-began).Seconds()*float64(w.maxBlobs)/8); flood > bucket+3*w.maxBlobs {
						t.Error("the flood had too many")
					}
				})
			})
		}
	}
}
