package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
)

// One ingress validator has many batches of four, each of which leaves two slots of its block empty.
func TestASinglePostFillsTheGapsThatBatchesLeave(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", 1+seed), func(t *testing.T) {
			s := plain(1+seed, 7, 1)
			s.shares = true
			result := play(s, nil, func(w *world) {
				w.clients.quiet = true
				w.run(3 * time.Second)
				r, names := w.chain.FirstRegistry, []chain.Namespace{"a", "b", "c", "d"}
				for _, name := range names {
					r = r.With(chain.Registration{Name: name, Writers: []chain.PublicKey{greedyWriter.Public()}, Share: chain.BlobPerSecond / 2})
				}
				next := w.chain.SignRegistry(w.chain.OperatorKey, r)
				w.witness.audit.Observe(audit.Registry{Registry: *next})
				w.enact(next)
				w.run(5 * time.Second)
				began, from, c, entry := w.clock(), w.witness.height, newCrowd(w, time.Minute), w.nodes[7]
				for _, name := range names { // Each spends its burst of two blocks.
					for range 3 {
						p := &post{namespace: name, author: &greedyWriter, blobs: []chain.Blob{c.blob(), c.blob(), c.blob(), c.blob()}}
						w.clients.sendTo(entry, p)
					}
				}
				w.run(100 * time.Millisecond)
				c.postModestly(entry)
				w.until("the single post is saved", func() bool { return c.waiting == 0 })
				var sizes []int
				for height := from + 1; height <= w.witness.height; height++ {
					sizes = append(sizes, len(w.witness.headers[height].Blobs))
				}
				t.Logf("it was saved after %v; the blocks had %v blobs", w.clock().Sub(began).Round(100*time.Millisecond), sizes)
				w.run(10 * time.Second)
				w.witness.audit.Observe(audit.Timely{At: began, Until: w.clock()})
			})
			if result.Err != nil {
				t.Errorf("%+v", result.Report.Verdicts[audit.Shares])
			}
		})
	}
}
