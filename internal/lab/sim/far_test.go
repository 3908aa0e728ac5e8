package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// A charter whose quorum needs a validator is refused unless one of the last three headers lists that as heard.
func TestAQuorumInOneRegionHearsAFarValidatorUnderLoad(t *testing.T) {
	for _, c := range []struct{ maxBlobs, postsASecond int }{{48, 16}, {48, 40}, {256, 40}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := plain(1, 4, 0)
			s.pace, s.maxBlobs, s.latency = chain.Eager, c.maxBlobs, 150*time.Millisecond
			stage(t, s, func(w *world) {
				const far = 3
				for _, n := range w.nodes {
					if n.skew, n.contact.Region = 0, "east"; n.id == far {
						n.contact.Region = "west"
					}
				}
				w.renewContacts()
				w.clients.quiet = true
				w.run(10 * time.Second)
				end := w.now + 8*time.Second
				w.every(w.fate, time.Second/time.Duration(c.postsASecond), func() bool {
					w.clients.sendTo(w.nodes[0], &post{namespace: "a", blobs: []chain.Blob{chaintest.Blob(w.fate.bytes(20))}})
					return w.now < end
				})
				w.run(3 * time.Second)
				from, unheard := w.witness.height, 0
				w.run(5 * time.Second)
				for h, headers := from, w.witness.headers; h <= w.witness.height; h++ {
					if !headers[h].Heard.Has(far) && !headers[h-1].Heard.Has(far) && !headers[h-2].Heard.Has(far) {
						unheard++
					}
				}
				if heights := w.witness.height - from; unheard > 0 || heights < 15 {
					t.Errorf("it counts as down at %d of %d heights", unheard, heights)
				}
			})
		})
	}
}
