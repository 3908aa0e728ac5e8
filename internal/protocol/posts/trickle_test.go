package posts_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// Among 40 validators each may offer 102 stale posts, and all of them while blocks have room.
func TestATurnIsOfferedAPartOfTheStaleSmallPostsAndAllFreshOnes(t *testing.T) {
	for _, c := range []struct {
		stale, fresh, want int
		hasRoom            bool
	}{{0, 300, 300, false}, {100, 0, 100, false}, {300, 20, 122, false}, {1200, 0, 150, false}, {300, 20, 320, true}} {
		n := newWideNode(t, wideIngress)
		n.commit(300*ms, "other", n.fullBlobs(map[bool]int{false: 60}[c.hasRoom])...)
		for i := range c.stale + c.fresh {
			request := pool.Request{Namespace: "a", Blobs: n.newBlobs(1)}
			if i < c.stale {
				request.Waited = 20 * time.Second
			}
			n.submit(request)
		}
		n.offerer.Offer()
		got := 0
		offers, to := blobstest.Take[*wire.Offer](n.Node)
		for i, m := range offers {
			if to[i] == wideProposer(3) {
				got += len(m.Posts)
			}
		}
		if got != c.want {
			t.Errorf("of %d stale and %d fresh posts the proposer is offered %d, want %d", c.stale, c.fresh, got, c.want)
		}
	}
}

func TestATurnIsOfferedAllStaleSmallPostsWithinAShare(t *testing.T) {
	net := chaintest.New(40, func(p *chain.Params) {
		p.Pace, p.MaxBlobs, p.BlockBytes = chain.Eager, 1024, 16<<20
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "rollup", Share: 50 * chain.BlobPerSecond, Writers: []chain.PublicKey{wideNet.Keys[wideIngress].Public()}})
	})
	n := newNodeOf(t, net, wideIngress, oneRegion)
	n.commit(time.Second, "a")
	n.commit(300*ms, "other", n.fullBlobs(60)...)
	for range 300 {
		n.submit(pool.Request{Namespace: "rollup", Blobs: n.newBlobs(1), Waited: 20 * time.Second})
	}
	n.offerer.Offer()
	got := map[int]int{}
	offers, to := blobstest.Take[*wire.Offer](n.Node)
	for i, m := range offers {
		got[to[i]] += len(m.Posts)
	}
	if !slices.Contains(slices.Collect(maps.Values(got)), 300) {
		t.Errorf("of 300 posts the proposers are offered %v", got)
	}
}
