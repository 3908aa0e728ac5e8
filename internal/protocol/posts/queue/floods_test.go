package queue_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// In these tests clients post to the ingress validators' pools, which refuse what they have no room for and offer their foremost posts for each block.

// post returns the blobs of a new post, or nil if it was refused.
func (f *fixture) post(ingress int, ns chain.Namespace, count int) []chain.BlobRef {
	refs := f.newPost(ns, count)
	var blobs []chain.Blob
	for _, ref := range refs {
		blobs = append(blobs, f.bytes[ref])
	}
	f.Key = net.Keys[ingress]
	if f.pools[ingress].Submit(f, 1, pool.Request{Namespace: ns, Blobs: blobs}); f.pools[ingress].Answers() != nil {
		return nil
	}
	f.Wait(ms)
	return refs
}

// forward puts a post in an ingress validator's pool as a follower does, for which there is more room than for a client.
func (f *fixture) forward(ingress int, ns chain.Namespace) chain.BlobRef {
	refs := f.newPost(ns, 1)
	f.pools[ingress].Adopt(f, chain.PublicKey{}, f.Signed(net.Keys[ingress], f.Tip().Elapsed, refs), &wire.Post{Blobs: []chain.Blob{f.bytes[refs[0]]}})
	return refs[0]
}

// fill posts what there is room for, with a new name for each post if ns is empty.
func (f *fixture) fill(ingress int, ns chain.Namespace) {
	for name := ns; ; {
		if ns == "" {
			name = chain.Namespace(fmt.Sprint("junk", len(f.bytes)))
		}
		if f.post(ingress, name, 1) == nil {
			return
		}
	}
}

func (f *fixture) offerPools() {
	for ingress, p := range f.pools {
		offer := &wire.Offer{First: true}
		for _, r := range p.Foremost(f, wire.OfferedBlocks) {
			offer.Posts = append(offer.Posts, wire.Offered{Signed: r.Pooled.Signed(), Waited: r.Waited})
		}
		if offer.Posts != nil {
			f.Add(f, ingress, offer)
		}
	}
}

func TestANewcomerIsServedWithinATurnOfTheFlooders(t *testing.T) {
	f := newFixture(t)
	for ingress := range 8 {
		f.fill(ingress, "flood")
	}
	if polite := f.post(9, "polite", 1); !slices.Contains(append(f.block(), f.block()...), polite[0]) {
		t.Fatal("the newcomer was not in the next two blocks")
	}
}

func TestANamespaceThatPostsLittleGoesAheadOfItsAuthorsFloods(t *testing.T) {
	f := newFixture(t)
	for second := range 60 {
		for range 40 {
			f.post(0, chain.Namespace(fmt.Sprint("flood", len(f.bytes)%40)), 1)
		}
		if second%10 < 9 {
			f.block()
		} else if polite := f.forward(0, "polite"); !slices.Contains(f.block(), polite) {
			t.Fatalf("after %d s, its post was not in the next block", second)
		}
	}
}

func TestNewNamesGetAnAuthorNoMoreOfTheCommons(t *testing.T) {
	f := newFixture(t)
	for second := range 30 {
		f.fill(0, "")
		polite := f.post(1, "polite", 2)
		if polite == nil {
			t.Fatalf("after %d s the other author has no room", second)
		}
		if block := f.block(); len(block) < 6 || !slices.Contains(block, polite[0]) {
			t.Errorf("after %d s it was not in the next block", second)
		}
	}
}

func TestAChangeGoesFirstAndThenPostsWithinTheirShare(t *testing.T) {
	f := newFixture(t, "greedy", "modest")
	for range 5 {
		f.fill(0, "")
		f.fill(1, "greedy")
		f.block()
	}
	modest, change := f.post(2, "modest", 3), f.post(3, chain.RegistryNamespace, 1)
	if block := f.block(); len(block) < 6 || block[0] != change[0] || !slices.Contains(block, modest[2]) {
		t.Fatalf("the block is %v", block)
	}
}

func TestFloodersGetTheirSharesAndEqualPartsOfTheRest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFixture(t, "large", "small")
	f.register("large", 2*chain.BlobPerSecond)
	got := map[chain.Namespace]int{}
	for second := range 120 {
		f.fill(0, "large")
		f.fill(1, "small")
		for author := 2; author < 12; author++ {
			f.fill(author, "commons")
		}
		for _, ref := range f.block() {
			if second >= 20 {
				got[ref.Namespace]++
			}
		}
	}
	for ns, want := range map[chain.Namespace]int{"large": 300, "small": 150, "commons": 150} {
		if got[ns] < want-8 || got[ns] > want+8 {
			t.Errorf("%s got %d slots of 600, want about %d", ns, got[ns], want)
		}
	}
}

// The commons has nearly all of the chain's rate, so each block brings more of its old backlog within its share.
func TestAnOldBacklogDoesNotOvertakeAPostWithinItsShare(t *testing.T) {
	f := newFixture(t)
	f.register("small", chain.BlobPerSecond/10)
	flood := func() []chain.BlobRef {
		for ingress := range 7 {
			f.fill(ingress, "")
		}
		return f.block()
	}
	for range 10 {
		flood()
	}
	post := f.post(9, "small", 1)
	if !slices.Contains(slices.Concat(flood(), flood(), flood(), flood()), post[0]) {
		t.Fatal("it was not in the next four blocks")
	}
}

func TestFloodingAuthorsGetEqualPartsAndAModestNameAtOneOfThemIsServedSoon(t *testing.T) {
	f := newFixture(t)
	served, posted := map[chain.Namespace]int{}, map[chain.BlobRef]int{}
	for second := range 140 {
		if second%4 == 0 {
			posted[f.forward(0, "polite")] = second
		}
		for ingress := range 7 {
			f.fill(ingress, chain.Namespace(fmt.Sprint("flood", ingress)))
		}
		for _, ref := range f.block() {
			served[ref.Namespace]++
			if at, ok := posted[ref]; ok && second-at > 3 {
				t.Errorf("the post of second %d waited until second %d", at, second)
			}
		}
	}
	if served["polite"] != len(posted) {
		t.Errorf("%d of %d polite posts were served", served["polite"], len(posted))
	}
	served["flood0"] += served["polite"]
	for ingress := range 7 {
		if got := served[chain.Namespace(fmt.Sprint("flood", ingress))]; got < 114 || got > 126 {
			t.Errorf("author %d got %d of 840 slots", ingress, got)
		}
	}
}

// A batch that does not fit in what is left of the block is never needed, and so might never be checked.
func TestAForgedBatchSpendsNoTokenOfANamespace(t *testing.T) {
	f := newFixture(t, "rollup")
	for ingress := range 13 {
		refs := f.newPost("rollup", net.MaxBlobs)
		for _, ref := range refs {
			f.own[ref.Commitment] = f.bytes[ref]
		}
		forged := f.sign(0, refs)
		forged.Signature[0]++
		f.add(ingress, wire.Offered{Signed: forged, Waited: time.Hour})
	}
	post := f.offer(20, "rollup", 1)
	for range 2 * net.MaxBlobs {
		f.offer(3, "junk", 1)
	}
	if block := picked(f.fetch(f.newPost("named", 1)...)); !includes(block, post) {
		t.Fatalf("the oldest post that is within its share is not among %v", block)
	}
}

// sortCounter counts how often a plan turns to the order.
type sortCounter struct {
	*fixture
	sorts int
}

func (c *sortCounter) Shares() *order.Shares {
	c.sorts++
	return c.fixture.Shares()
}

// Each such post would take the token of the one before it, and so be found out only in a sort of its own.
func TestPostsWithoutAUsableSignatureCostAPlanFewSorts(t *testing.T) {
	f := newFixture(t, "rollup")
	for liar := range 13 {
		for range queue.OfferedBlocks * net.MaxBlobs {
			f.add(liar, wire.Offered{Signed: net.SignPost(net.Keys[liar], nil, f.newPost("junk", 1), f.Tip().Elapsed+net.PostLead())})
		}
	}
	counter := &sortCounter{fixture: f}
	if f.Plan(counter, queue.Turn{Height: 1, Room: net.BlockBytes}); counter.sorts > 6 {
		t.Errorf("it turned to the order %d times", counter.sorts)
	}
}
