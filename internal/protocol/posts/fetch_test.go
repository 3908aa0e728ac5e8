package posts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// offered has an ingress validator offer a new blob, after a change to the offer.
func (n *node) offered(ingress int, changes ...func(*wire.Offered)) chain.Blob {
	blobs := n.newBlobs(1)
	post := wire.Offered{Signed: net.SignPost(net.Keys[ingress], nil, pool.Refs("a", blobs), 0)}
	for _, change := range changes {
		change(&post)
	}
	n.fetcher.Inbox.OnOffer(ingress, &wire.Offer{Posts: []wire.Offered{post}})
	return blobs[0]
}

func (n *node) expectPicks(want ...chain.Blob) {
	n.T.Helper()
	picks, _ := n.fetcher.Plan(nil, false)
	if refs, blobs := n.fetcher.Name(picks); !slices.Equal(refs, pool.Refs("a", want)) || !slices.Equal(refs, pool.Refs("a", blobs)) {
		n.T.Fatalf("it picks %v, want %d others", refs, len(want))
	}
}

func TestAProposerAsksANearIngressForTheWholeBlobAndTakesNoOther(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	blob := n.offered(bystander)
	n.fetcher.Inbox.OnBlob(bystander, blob)
	if _, awaits := n.fetcher.Plan(nil, true); !awaits || blobstest.ExpectSent[*wire.Want](n.Node, bystander)[0].Form != wire.Whole {
		t.Fatal("it does not await a whole blob")
	}
	n.ExpectWake(timing.IdleTick)
	if _, awaits := n.fetcher.Plan(nil, false); awaits {
		t.Fatal("it awaits the blob although it is not patient")
	}
	n.fetcher.Inbox.OnBlob(bystander, blob)
	n.ExpectWake(0)
	n.expectPicks(blob)
	if n.fetcher.Inbox.Disconnected(n.Validators.Get(bystander)); n.Events(host.Fetched) != 1 {
		t.Errorf("it has reported %d blobs as fetched", n.Events(host.Fetched))
	}
	n.inventory.ReceiveRow(chaintest.Row("a", n.offered(bystander)))
	if picks, _ := n.fetcher.Plan(pool.Refs("b", n.newBlobs(net.MaxBlobs)), false); picks != nil {
		t.Error("it picks a post for a full block")
	}
}

// The proposer is alone in its region, and so is the only relay.
func TestAProposerCollectsAFarIngressesStripesAndAsksForTheWholeOnceTheyAreOverdue(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), ownRegions)
	blob := n.offered(bystander, func(*wire.Offered) {})
	n.expectPicks()
	blobstest.ExpectSent[*wire.Want](n.Node, bystander)
	n.stripe(blob)
	n.expectPicks(blob)

	n.offered(bystander, func(*wire.Offered) {})
	n.expectPicks(blob)
	clear(n.Host.Sent)
	left := timing.Transfer(net.Charter)
	for _, wait := range []time.Duration{left.Truncate(ms) - 10*ms, 5 * ms} {
		n.Wait(wait)
		n.expectPicks(blob)
		left -= wait
		n.ExpectWake(left)
	}
	n.Wait(6 * ms)
	if n.expectPicks(blob); blobstest.ExpectSent[*wire.Want](n.Node, bystander)[0].Form != wire.Whole {
		t.Error("it asked for stripes again")
	}
}

// stripe has the bystander send enough stripes of a small blob.
func (n *node) stripe(blob chain.Blob) {
	root, fragments := shard.ForStripes(blob.Size()).Split(blob)
	m := &wire.Stripe{Piece: wire.Piece{Commitment: blob.Commitment(), Form: wire.Relayed, Root: root, Fragment: fragments[0]}}
	m.For = n.Env.Index
	n.Must(n.striper.OnStripe(bystander, m))
}

func TestAnIngressThatOffersAFalseSignatureIsBanned(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	n.offered(bystander, func(post *wire.Offered) { post.Signed.Signature[0]++ })
	if n.expectPicks(); !slices.Equal(n.Host.Banned, []chain.PublicKey{net.Validators[bystander].Key}) {
		t.Errorf("it has banned %v", n.Host.Banned)
	}
	n.ExpectWake(0)
}

func TestOffersGoWithTheirSessionAFastForwardOrACommit(t *testing.T) {
	for i, end := range []func(n *node, blob chain.Blob){
		func(n *node, _ chain.Blob) {
			n.offered(bystander)
			if n.fetcher.Inbox.Disconnected(n.Validators.Get(bystander)); n.fetcher.Inbox.Offers() != 1 {
				t.Error("only the offer that the plan counts on should outlast its session")
			}
			n.commit(0, "a")
			n.fetcher.Prepare()
		},
		func(n *node, _ chain.Blob) { n.fetcher.Reset() },
		func(n *node, blob chain.Blob) { n.commit(0, "a", blob) },
	} {
		n := newNode(t, proposerOf(1, 0), oneRegion)
		blob := n.offered(bystander)
		n.inventory.ReceiveRow(chaintest.Row("a", blob))
		n.expectPicks(blob)
		if end(n, blob); n.fetcher.Inbox.Offers() != 0 {
			t.Errorf("the offer has outlived event %d", i)
		}
		n.expectPicks()
	}
}

func TestTheNextProposerFetchesWhatTheCurrentBlockLeaves(t *testing.T) {
	n := newNode(t, proposerOf(2, 0), oneRegion)
	taken, left := n.offered(bystander), n.offered(bystander)
	prepare := func(want ...int) {
		t.Helper()
		n.fetcher.Prepare()
		blobstest.ExpectSent[*wire.Want](n.Node, want...)
	}
	prepare()
	n.Name(n.Heights.Current(), chaintest.Row("a", append(n.newBlobs(5), taken)...))
	n.Highest = 5
	prepare()
	n.Highest = 0
	prepare(bystander)
	n.fetcher.Inbox.OnBlob(bystander, left)
	n.commit(time.Second, "a", taken)
	prepare()
	n.expectPicks(left)
	prepare()
	n.Wait(timing.IdleTick)
	n.expectPicks(left)

	n = newNode(t, bystander, oneRegion)
	n.offered(proposerOf(1, 0))
	n.Name(n.Heights.Current(), chaintest.Row("b", n.newBlobs(6)...))
	prepare()
}

func TestNothingThatWasAskedForIsTakenAfterTheTurn(t *testing.T) {
	for name, end := range map[string]func(n *node){
		"a later round":  func(n *node) { n.Heights.Current().Streams().MoveTo(1); n.fetcher.Prepare() },
		"a later height": func(n *node) { n.commit(0, "a"); n.fetcher.Prepare() },
	} {
		n := newNode(t, proposerOf(1, 0), ownRegions)
		blob := n.offered(bystander)
		n.expectPicks()
		end(n)
		if n.stripe(blob); n.Events(host.Fetched) > 0 {
			t.Errorf("it took the blob in %s", name)
		}
	}
}

func TestANewTurnAsksAnew(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	n.offered(bystander)
	for range 2 {
		n.expectPicks()
		blobstest.ExpectSent[*wire.Want](n.Node, bystander)
		n.commit(0, "a")
	}
}

func TestAPostThatIsDatedAheadIsPickedOnceItsTimeHasCome(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	blob := n.offered(bystander, func(post *wire.Offered) { post.Signed = net.SignPost(net.Keys[0], nil, post.Signed.Refs, 100*ms) })
	n.inventory.ReceiveRow(chaintest.Row("a", blob))
	n.expectPicks()
	n.Wait(timing.IdleTick)
	n.expectPicks(blob)
}

func TestAFloodOfOffersHasPlansMadeLessOften(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	for i := range 263 {
		n.offered(i % 16)
	}
	n.expectPicks()
	blob := n.offered(bystander, func(post *wire.Offered) { post.Waited = time.Second })
	n.inventory.ReceiveRow(chaintest.Row("a", blob))
	n.expectPicks()
	n.ExpectWake(2 * ms)
	n.Wait(2 * ms)
	n.expectPicks(blob)
}

func TestALaterTurnAtTheSameHeightAsksAnew(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	n.offered(bystander)
	for range 2 {
		n.expectPicks()
		blobstest.ExpectSent[*wire.Want](n.Node, bystander)
		n.Heights.Current().Streams().MoveTo(1)
		n.fetcher.Prepare()
	}
}

func TestAPlanFillsTheBlockOnlyUpToTheCapacityOfItsRound(t *testing.T) {
	large := chaintest.New(len(net.Validators), func(p *chain.Params) { p.MaxBlobs = 60 })
	n := newNodeOf(t, large, proposerOf(1, 0), oneRegion)
	var refs []chain.BlobRef
	for i := range byte(large.MaxBlobs) {
		blob := chaintest.Blob(slices.Repeat([]byte{i}, chain.MaxBlobSize))
		n.inventory.ReceiveRow(chaintest.Row("a", blob))
		n.fetcher.Inbox.OnOffer(bystander, &wire.Offer{Posts: []wire.Offered{{Signed: large.Post(0, blob.Ref("a")).Signed()}}})
		refs = append(refs, blob.Ref("a"))
	}
	for _, c := range []struct{ round, named, want int }{{0, 0, 48}, {0, 10, 38}, {1, 0, 24}} {
		n.Heights.Current().Streams().MoveTo(c.round)
		if picks, _ := n.fetcher.Plan(refs[:c.named], false); len(picks) != c.want {
			t.Errorf("%+v: it picks %d", c, len(picks))
		}
	}
}

func TestAProposerOnAnOverloadedNetworkAsksAFarIngressForTheWholeBlob(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), ownRegions)
	for !n.Env.IsSevere() {
		n.Env.Slowness.Observe(time.Minute)
	}
	n.offered(bystander)
	if n.expectPicks(); blobstest.ExpectSent[*wire.Want](n.Node, bystander)[0].Form != wire.Whole {
		t.Fail()
	}
}

func TestTheNextRoundsProposerFetchesARollupsPostsOnceTheSealIsOverdue(t *testing.T) {
	n := newNode(t, proposerOf(2, 1), oneRegion)
	n.commit(time.Second, "a")
	n.offered(bystander)
	refs := pool.Refs("rollup", n.newBlobs(1))
	n.fetcher.Inbox.OnOffer(bystander, &wire.Offer{Posts: []wire.Offered{{Signed: net.Post(0, refs...).Signed()}}})
	n.fetcher.Prepare()
	blobstest.ExpectSent[*wire.Want](n.Node)
	n.Wait(net.LongestGap() + timing.Crossing)
	n.fetcher.Prepare()
	if want := blobstest.ExpectSent[*wire.Want](n.Node, bystander)[0]; want.Commitment != refs[0].Commitment {
		t.Error("it has asked for a post of the commons")
	}
}

// A throttled proposer is so only now and then. Stripes are sent once in a turn, so those that were dropped would cost the post its block.
func TestTheNextRoundsProposerKeepsWhatItHasAskedForUntilTheRoundEnds(t *testing.T) {
	n := newNode(t, proposerOf(2, 1), oneRegion)
	n.commit(time.Second, "a")
	blob := n.newBlobs(1)[0]
	n.fetcher.Inbox.OnOffer(bystander, &wire.Offer{Posts: []wire.Offered{{Signed: net.Post(0, blob.Ref("rollup")).Signed()}}})
	n.Host.Throttled = map[chain.PublicKey]bool{net.Validators[proposerOf(2, 0)].Key: true}
	n.fetcher.Prepare()
	blobstest.ExpectSent[*wire.Want](n.Node, bystander)
	n.Host.Throttled = nil
	n.fetcher.Prepare()
	if n.fetcher.Inbox.OnBlob(bystander, blob); n.fetcher.Inbox.Bytes() == 0 {
		t.Error("it has dropped the blob")
	}
}

func TestAnIngressThatOffersToEverybodyIsThrottledAndOneThatIsBehindIsNot(t *testing.T) {
	const flooder, laggard, turn = 1, 2, 4 * 6
	n := newNode(t, bystander, oneRegion)
	isThrottled := func(ingress int) bool { return n.Env.IsThrottled(net.Validators[ingress].Key) }
	for height := range 40 {
		n.commit(time.Second, "b")
		for i := range 3 * turn {
			if n.offered(flooder); i < turn && height%8 == 0 {
				n.offered(laggard)
			}
		}
		if isThrottled(laggard) || height >= 8 && !isThrottled(flooder) {
			t.Fatalf("at height %d it throttles the flooder: %t, and the other: %t", height, isThrottled(flooder), isThrottled(laggard))
		}
	}
	if n.Wait(timing.StrayFor); isThrottled(flooder) {
		t.Error("it stays throttled")
	}
}

func TestWhatWasFetchedOutlastsLostRoundsButNotTheirHeight(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), oneRegion)
	blob := n.offered(bystander)
	n.expectPicks()
	blobstest.ExpectSent[*wire.Want](n.Node, bystander)
	n.fetcher.Inbox.OnBlob(bystander, blob)
	n.Heights.Current().Streams().MoveTo(1)
	n.fetcher.Prepare()
	n.expectPicks(blob)
	blobstest.ExpectSent[*wire.Want](n.Node)
	n.fetcher.Prepare()
	if n.commit(0, "a"); n.fetcher.Inbox.Bytes() > 0 {
		t.Error("it keeps the blob after the height")
	}
}

func TestTheNextProposerAsksForNothingUntilItKnowsWhatAFullBlockHolds(t *testing.T) {
	n := newNode(t, proposerOf(2, 0), oneRegion)
	taken, left := n.offered(bystander), n.offered(bystander)
	row := chaintest.Row("a", append(n.newBlobs(5), taken)...)
	n.SignParts(n.Heights.Current(), row)
	n.fetcher.Prepare()
	blobstest.ExpectSent[*wire.Want](n.Node)
	n.Heights.Current().Stream().Unfold(row)
	if n.fetcher.Prepare(); blobstest.ExpectSent[*wire.Want](n.Node, bystander)[0].Commitment != left.Commitment() {
		t.Error("it has asked for a post of that block")
	}
}

func TestTheBlockAfterALostRoundIsSmallWhereBlocksAreSealedAtOnceUnlessThereIsABacklog(t *testing.T) {
	wide := chaintest.New(len(net.Validators), func(p *chain.Params) { p.Pace, p.MaxBlobs = chain.Eager, 256 })
	n := newNodeOf(t, wide, proposerOf(1, 0), oneRegion)
	for i := range byte(8) {
		blob := chaintest.Blob(slices.Repeat([]byte{i}, chain.MaxBlobSize))
		n.inventory.ReceiveRow(chaintest.Row("a", blob))
		n.fetcher.Inbox.OnOffer(bystander, &wire.Offer{Posts: []wire.Offered{{Signed: wide.Post(0, blob.Ref("a")).Signed()}}})
	}
	for round, want := range []int{8, 6, 8} {
		if round == 2 {
			n.Shares().Commit(&chain.Header{Blobs: slices.Repeat([]chain.BlobRef{{Namespace: "b", Size: chain.MaxBlobSize}}, wide.MaxBlobs)}, nil)
		}
		n.Heights.Current().Streams().MoveTo(round)
		if picks, _ := n.fetcher.Plan(nil, false); len(picks) != want {
			t.Errorf("in round %d it picks %d, not %d", round, len(picks), want)
		}
	}
}
