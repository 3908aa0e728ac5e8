package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// giveTwice has a liar give the same new posts to the two turns after a height. Both fetch them at the same time.
func (q *quarter) giveTwice(n *node, height uint64) {
	w := q.world
	var posts []wire.Offered
	for range 6 {
		blobs := q.randomBlobs(4, chain.MaxBlobSize)
		for _, blob := range blobs {
			n.liar.held[blob.Commitment()] = blob
		}
		posts = append(posts, wire.Offered{Signed: w.chain.SignPost(n.key, nil, pool.Refs("large", blobs), w.witness.headers[w.witness.height].Elapsed)})
	}
	for _, turn := range []uint64{height + 1, height + 2} {
		if proposer := w.nodes[w.witness.order(turn).Proposer(0)]; proposer != n {
			n.liar.send(proposer, &wire.Offer{Height: turn, Posts: posts})
		}
	}
}

// Both turns may deal such a post before either has the other's rows, and the second block then skips it.
func TestALiarWhoGivesEachPostToTwoTurnsWastesLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := aQuarterOfHarbor(10, 1, false)
	s.liars[0] = []string{}
	stage(t, s, func(w *world) {
		const length = 16 * time.Second
		q, from := w.startQuarter(), w.witness.height
		w.observer = func(e replica.Event) {
			if e.Kind == replica.Sealed {
				w.after(200*time.Millisecond, func() { q.giveTwice(w.nodes[0], e.Height+1) })
			}
		}
		q.smallPosts(length)
		w.run(length)
		w.observer = nil
		kept, skipped := 0, 0
		for height := from + 1; height <= w.witness.height; height++ {
			kept, skipped = kept+chain.SizeOf(w.witness.headers[height].Blobs), skipped+chain.SizeOf(w.witness.headers[height].Skipped)
		}
		if t.Logf("blocks hold %d MB, and skip %d", kept/1e6, skipped/1e6); kept < 30e6 || skipped == 0 || skipped > kept/3 {
			t.Fail()
		}
	})
}
