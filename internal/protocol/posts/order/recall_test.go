package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// A flood in the commons fills every block, and then ends. A node that starts must see its tokens
// come back as one does that ran through. In the first case the recalled headers are the whole flood.
func TestARestartAmidALongFloodAgreesOnItsTokens(t *testing.T) {
	bug := known.Open(t, 472, "after a restart")
	for _, share := range []chain.Rate{chain.BlobPerSecond, 3 * chain.BlobPerSecond, 4 * chain.BlobPerSecond} {
		for _, older := range []int{0, 1, 2, 3, 503} {
			w := newWorld()
			w.register("rollup", share)
			commit := func(after time.Duration, blobs int) *chain.Header {
				w.Wait(after)
				h := w.Header(pool.Refs("junk", w.NewBlobs(blobs))...)
				h.Slot, h.Registry.InForce = h.Time, w.InForce.Hash()
				w.Shares().Commit(w.Append(h), nil)
				return h
			}
			var headers []*chain.Header
			for range older + order.RecalledBlocks {
				headers = append(headers, commit(time.Second, net.MaxBlobs))
			}
			started := order.NewShares(net.Charter, func() *chain.Registry { return &w.InForce })
			started.Recall(headers[older:])
			var ran, restarted []int
			for range 6 {
				started.Commit(commit(time.Second, 0), nil)
				tokens := 0
				for started.Has("", tokens*chain.MaxBlobSize) {
					tokens++
				}
				ran, restarted = append(ran, w.tokens("")), append(restarted, tokens)
			}
			if !slices.Equal(ran, restarted) {
				bug.Errorf("beside a share of %v, with %d older blocks, the commons has %v tokens, but %v after a restart", share, older, ran, restarted)
			}
		}
	}
}

func TestANewReplicaInheritsTheBucketsOnlyIfTheyAreCurrent(t *testing.T) {
	w := newWorld()
	w.register("rollup", 5*chain.BlobPerSecond)
	var tip chain.Anchor
	for range 10 {
		w.Wait(time.Second)
		h := w.Append(w.Header(pool.Refs("junk", w.NewBlobs(net.MaxBlobs))...))
		w.Shares().Commit(h, nil)
		tip.Height = h.Height
	}
	next := order.NewShares(net.Charter, func() *chain.Registry { return &w.InForce })
	if next.Inherit(w.Shares(), chain.Anchor{Height: tip.Height + 1}) || !next.Has("", chain.MaxBlobSize) {
		t.Error("it takes shares that lack a block")
	}
	if !next.Inherit(w.Shares(), tip) || next.Has("", chain.MaxBlobSize) {
		t.Error("the flood has a new burst")
	}
}
