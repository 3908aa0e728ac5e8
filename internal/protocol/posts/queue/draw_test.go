package queue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

const manyValidators, manyLiars = 120, 39

// newLargeFixture has 120 validators, and a last block that had room.
func newLargeFixture(t *testing.T, registered ...chain.Namespace) *fixture {
	usual := net
	net = chaintest.New(manyValidators)
	t.Cleanup(func() { net = usual })
	f := newFixture(t, registered...)
	f.Wait(2 * net.PostLifetime())
	f.commit(nil)
	return f
}

// oldBatch has a liar replace its offers with a full batch that is an hour old, and whose signature a proposer can use for some time.
func (f *fixture) oldBatch(liar int, refs []chain.BlobRef, left time.Duration) {
	at := net.ElapsedAt(f.Tip(), f.Clock()) + left + net.BlockInterval.Duration*3/2 - net.PostLifetime()
	f.Add(f, liar, &wire.Offer{First: true, Posts: []wire.Offered{{Signed: net.SignPost(net.Keys[liar], nil, refs, at), Waited: time.Hour}}})
}

// Each liar that is asked makes its move just before it would be late.
func TestOneWaitGetsPastAThirdOfTheValidators(t *testing.T) {
	for name, c := range map[string]struct {
		left                 time.Duration
		delivered, withdraws int
	}{
		"they are silent":                {left: time.Minute / 2},
		"they deliver all but one blob":  {left: time.Minute / 2, delivered: 5},
		"they withdraw, and deliver":     {left: time.Minute / 2, delivered: 6, withdraws: 1},
		"their signatures end meanwhile": {left: transfer / 2, delivered: 6, withdraws: 1},
	} {
		for _, spaces := range [][]chain.Namespace{{"junk", "polite"}, {"greedy", "rollup"}} {
			t.Run(name+" in "+string(spaces[0]), func(t *testing.T) {
				f := newLargeFixture(t)
				if spaces[0] == "greedy" {
					f.register("greedy", chain.BlobPerSecond)
					f.register("rollup", chain.BlobPerSecond)
				}
				for liar := range manyLiars {
					f.oldBatch(liar, f.newPost(spaces[0], net.MaxBlobs), c.left)
				}
				honest := f.offer(manyValidators-1, spaces[1], 1)
				asks := slices.DeleteFunc(f.plan(false).Asks, func(ask queue.Ask) bool { return ask.Ingress >= manyLiars })
				f.Wait(transfer - ms)
				for i, ask := range asks {
					if i%net.MaxBlobs < c.withdraws {
						f.oldBatch(ask.Ingress, f.newPost(spaces[0], net.MaxBlobs), c.left)
					}
					if i%net.MaxBlobs < c.delivered {
						f.deliver(asks[i : i+1])
					}
				}
				f.Wait(2 * ms)
				f.plan(false)
				for _, ask := range f.asks {
					if ask.Ingress >= manyLiars {
						f.deliver([]queue.Ask{ask})
					}
				}
				f.expect(picked(f.plan(false)), honest)
			})
		}
	}
}

func TestFewIngressesAreDrawnIfMostOfThemMustBeHonestAndNoneWhileBlocksAreFull(t *testing.T) {
	for fullBlocks, want := range map[int]int{0: net.MaxBlobs + 9, 8: net.MaxBlobs} {
		f := newLargeFixture(t)
		for range fullBlocks {
			f.commit(nil, f.newPost("a", net.MaxBlobs)...)
		}
		f.promise(0, "a", net.MaxBlobs)
		for ingress := 1; ingress < manyValidators; ingress++ {
			f.add(ingress, wire.Offered{Signed: f.sign(ingress, f.newPost("a", 1))})
		}
		f.plan(false)
		f.Wait(transfer + ms)
		if asks := len(f.plan(false).Asks); asks != want {
			t.Errorf("after %d full blocks it asked for %d blobs", fullBlocks, asks)
		}
	}
}

func TestAnOfferThatIsNamedLateCannotBeWithdrawnOnceItHasFilledTheBlock(t *testing.T) {
	f := newFixture(t, "rollup")
	junk := f.offer(0, "junk", net.MaxBlobs)
	f.fetch()
	f.Forget(0)
	f.expect(picked(f.plan(false)), junk)
	if f.EndTurn(); f.Len() != 0 {
		t.Error("it has outlasted the turn")
	}
}

func TestManySignaturesOnOneBlobTakeOneSlot(t *testing.T) {
	f := newFixture(t)
	refs := f.newPost("junk", 1)
	for liar := range net.MaxBlobs {
		f.add(liar, wire.Offered{Signed: f.sign(liar, refs)})
	}
	honest := f.offer(20, "polite", 1)
	f.expect(picked(f.fetch()), refs, honest)
}

func TestOffersThatAreWithdrawnInAStallLeaveNothingBehind(t *testing.T) {
	f := newFixture(t, "rollup")
	for range 1000 {
		f.Add(f, 0, &wire.Offer{First: true, Posts: []wire.Offered{{Signed: f.sign(0, pool.Refs("junk", f.NewBlobs(1)))}}})
		f.plan(false)
	}
	if f.Len() > queue.OfferedBlocks*net.MaxBlobs {
		t.Errorf("it keeps %d offers of one origin", f.Len())
	}
}

// Each proposer has the flood in its own pool, so blocks are full although no ingress validator delivers.
func TestAFloodThatFillsTheBlocksDoesNotLetLiarsStarveAnAuthor(t *testing.T) {
	f := newLargeFixture(t)
	for range 10 {
		refs, authors := f.newPost("flood", net.MaxBlobs), map[chain.BlobRef]chain.PublicKey{}
		for _, ref := range refs {
			authors[ref] = net.Validators[100].Key
		}
		f.commit(authors, refs...)
	}
	for liar := range manyLiars {
		f.promise(liar, "junk", net.MaxBlobs)
	}
	honest := f.offer(manyValidators-1, "polite", 1)
	f.waitOut(1)
	f.expect(picked(f.fetch()), honest)
}
