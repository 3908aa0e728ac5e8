package queue_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// BenchmarkPlan plans the block after a full one, with six blocks' worth of posts waiting at three
// ingress validators each. The time for each offer should hardly grow with the size of a block.
func BenchmarkPlan(b *testing.B) {
	for _, size := range []int{6, 60, 240} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			net := chaintest.New(40, func(p *chain.Params) { p.MaxBlobs = size })
			f := &fixture{Queue: queue.New(net.Charter), World: poststest.New(net)}
			refs := pool.Refs("a", f.NewBlobs(6*size))
			for i := range refs {
				signed := net.SignPost(net.Keys[i%40], nil, refs[i:i+1], 0)
				for ingress := range 3 {
					f.add((i+ingress)%40, wire.Offered{Signed: signed})
				}
			}
			for b.Loop() {
				f.Plan(f, queue.Turn{Height: 1, Room: size * chain.MaxBlobSize, Taken: refs[:size], Patient: true})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*f.Len()), "ns/offer")
		})
	}
}

func TestALargeBlockOfPostsWithManyIngressesIsNotFetchedSeveralTimes(t *testing.T) {
	net := chaintest.New(40, func(p *chain.Params) { p.MaxBlobs = 240 })
	f := &fixture{Queue: queue.New(net.Charter), World: poststest.New(net)}
	f.register("rollup", 200*chain.BlobPerSecond)
	for _, ref := range pool.Refs("rollup", f.NewBlobs(net.MaxBlobs)) {
		signed := net.SignPost(net.Keys[0], nil, []chain.BlobRef{ref}, 0)
		for ingress := range 5 {
			f.add(ingress, wire.Offered{Signed: signed})
		}
	}
	if asks := len(f.Plan(f, queue.Turn{Height: 1, Room: net.BlockBytes}).Asks); asks <= net.MaxBlobs || asks > net.MaxBlobs*5/4 {
		t.Errorf("it asks for %d blobs to fill a block of %d", asks, net.MaxBlobs)
	}
}

func TestABlockHasRoomForFewRepeatsAndGivesItToTheForemostPosts(t *testing.T) {
	usual := net
	net = chaintest.New(40, func(p *chain.Params) { p.MaxBlobs = 60 })
	t.Cleanup(func() { net = usual })
	f := newFixture(t)
	old := f.newPost("a", net.MaxBlobs-1)
	f.commit(nil, old...)
	var committed chain.Set
	for i := range old {
		committed.Add(i)
	}
	var fresh []chain.BlobRef
	for ingress := 20; ingress > 0; ingress-- {
		fresh = append(fresh, f.newPost("a", 1)...)
		f.add(ingress, wire.Offered{Signed: f.sign(ingress, append(slices.Clone(old), fresh[len(fresh)-1])), Committed: committed})
	}
	plain := f.offer(0, "a", 1)
	plan := f.fetch()
	f.expect(picked(plan), fresh[:2], plain)
	f.Name(plan.Picks)
	f.expect(picked(f.fetch(picked(plan)...)))
}
