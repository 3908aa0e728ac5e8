package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Payloads fill rows of the full size, and small posts ride beside them. The witness holds every run to all the promises.
// Two of seven validators lie, and so does one of three followers if a follower can.
func TestEachLiarOfTheDataPathOnlyDelaysPayloads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	lies := slices.Concat(rowTactics, dealingTactics, []string{"hoarded blobs", "withheld blobs", "withheld parts", "bad coding", "swallowed posts", "withheld feed", "stripped rows"})
	for _, lie := range lies {
		for size, maxBlobs := range map[string]int{"small": 6, "wide": 256} {
			t.Run(strings.Join([]string{lie, size}, ", "), func(t *testing.T) {
				t.Parallel()
				s := plain(1, 7, 3)
				s.pace, s.maxBlobs, s.blobSize, s.bandwidth, s.codec = chain.Eager, maxBlobs, chain.MaxBlobSize, 125_000_000, false
				s.blockBytes, s.payloads = min(maxBlobs, 64)*chain.MaxBlobSize, true
				if s.liars[0], s.liars[1] = []string{lie}, []string{lie}; slices.Contains(followerTactics, lie) || lie == "stripped rows" {
					s.liars[7] = []string{lie}
				}
				stage(t, s, func(w *world) {
					c := w.clients
					c.quiet = true
					w.nodes[8].preferFirst(2)
					w.run(3 * time.Second)
					from := w.witness.height
					for i := 0; i < 4 || w.coverage["lie: "+lie] < 3 && i < 40; i++ {
						began := w.now
						c.postPayload()
						c.sendTo(w.nodes[8], &post{namespace: "small", blobs: c.randomBlobs(1, 2000)})
						w.until("the payload is saved", func() bool { return c.unsavedPayloads == 0 && len(c.waiting) == 0 })
						within(t, "a payload's wait", w.now-began, 0, 12*time.Second)
					}
					for height := from + 1; height <= w.witness.height; height++ {
						lost := slices.DeleteFunc(slices.Clone(w.witness.order(height)[:w.witness.headers[height].Round]), func(v int) bool { return v < 2 })
						if len(lost) > 1 {
							t.Errorf("the honest proposers %v have lost their rounds at height %d", lost, height)
						}
					}
					w.calm()
					for _, n := range w.honest() {
						for _, m := range c.manifests {
							c.readPayload(n.process, m)
						}
					}
				}, "lie: "+lie, "payload read")
			})
		}
	}
}
