package posts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var coming = []int{proposerOf(1, 0), proposerOf(1, 1), proposerOf(2, 0)}

// expectOffers checks who is sent an offer now.
func (n *node) expectOffers(to ...int) []*wire.Offer {
	n.T.Helper()
	n.offerer.Offer()
	return blobstest.ExpectSent[*wire.Offer](n.Node, sorted(to...)...)
}

func TestAPostIsOfferedToEachComingProposerOnceInATurn(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	n.expectOffers()
	batch := n.post("a", n.newBlobs(2)...)
	first := n.expectOffers(coming...)[0]
	for range 20 {
		n.Wait(timing.IdleTick)
		n.expectOffers()
	}
	n.post("a", n.newBlobs(1)...)
	if second := n.expectOffers(coming...)[0]; !first.First || second.First || len(second.Posts) != 1 || n.Events(host.Offered) != 3 {
		t.Fatalf("it offered %+v and then %+v", first, second)
	}
	n.offerer.SessionChanged(n.Validators.Get(proposerOf(1, 1)))
	if again := n.expectOffers(proposerOf(1, 1))[0]; !again.First || len(again.Posts) != 2 || again.Posts[0].Waited != 5*time.Second {
		t.Fatalf("a new session was offered %+v", again)
	}
	n.Heights.Current().Streams().MoveTo(1)
	n.expectOffers(proposerOf(1, 2))

	n.commit(0, "a", batch.blobs[1])
	for _, m := range n.expectOffers(proposerOf(2, 0), proposerOf(2, 1), proposerOf(3, 0)) {
		if !slices.Equal(m.Posts[0].Committed, chain.Set{0b10}) {
			t.Errorf("after a block with a part of the batch it offered %+v", m)
		}
	}
	blobstest.ExpectSent[*wire.Stripe](n.Node)
}

func TestNothingIsOfferedForAStreamThatIsClosedOrFromFarBehind(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(n *node)
		want    []int
	}{
		"it has room": {func(*node) {}, coming},
		"it is full":  {func(n *node) { n.Name(n.Heights.Current(), chaintest.Row("b", n.newBlobs(1)...)) }, coming[1:]},
		"sealed":      {func(n *node) { n.Heights.Current().Stream().Seal = &wire.Seal{Header: &chain.Header{}} }, coming[1:]},
		"decided":     {func(n *node) { n.Heights.Learn(net.Block(net.Anchor(), "b").Certified) }, coming[1:]},
		"far behind":  {func(n *node) { n.Highest = 100 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, bystander, oneRegion)
			n.Name(n.Heights.Current(), chaintest.Row("b", n.newBlobs(5)...))
			n.post("a", n.newBlobs(1)...)
			c.prepare(n)
			n.expectOffers(c.want...)
		})
	}
}

func TestAPostThatIsDatedAheadIsOfferedOnceItsTimeHasCome(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	blobs := n.newBlobs(1)
	n.Submit(pool.SignedRequest(net.Post(time.Second, pool.Refs("a", blobs)...), blobs), func([]chain.Receipt, error) {})
	n.expectOffers()
	n.Wait(time.Second)
	n.expectOffers(coming...)
}

func TestAFloodLeavesRoomInAnOfferForAPostWithinItsShare(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	for _, c := range []struct {
		ns   chain.Namespace
		want int
	}{{"flood", 3 * net.MaxBlobs}, {"rollup", net.MaxBlobs}} {
		for range 22 {
			blobs := n.newBlobs(1)
			// Each is older than the last, and so is the foremost.
			n.Must(n.OnPost(&peers.Peer{}, &wire.Post{Signed: net.Post(0, pool.Refs(c.ns, blobs)...).Signed(), Blobs: blobs, Waited: time.Duration(n.serial) * ms}))
			n.offerer.Offer()
		}
		if offers, _ := blobstest.Take[*wire.Offer](n.Node); len(offers) != c.want*len(coming) {
			t.Errorf("it made %d offers of posts to %s", len(offers), c.ns)
		}
	}
}

// pushes returns for whom stripes are sent now, once for each blob.
func (n *node) pushes() (to []int) {
	n.offerer.Offer()
	stripes, _ := blobstest.Take[*wire.Stripe](n.Node)
	for _, m := range stripes {
		if m.Index == 0 {
			to = append(to, m.For)
		}
	}
	return to
}

func TestANewPostIsPushedOnceToAFarProposerWithinAThirdOfABlock(t *testing.T) {
	n, first := newNode(t, bystander, ownRegions), []int{proposerOf(1, 0)}
	for i, want := range [][]int{first, first, nil} {
		if n.post("a", n.newBlobs(1)...); !slices.Equal(n.pushes(), want) {
			t.Errorf("post %d was not pushed to just %v", i, want)
		}
	}
	if n.commit(time.Second, "a"); n.pushes() != nil {
		t.Error("an old post was pushed")
	}
	n.Disconnect(proposerOf(2, 0))
	if n.post("a", n.newBlobs(1)...); n.pushes() != nil {
		t.Error("a post was pushed for a proposer that has no session")
	}
}

func TestAPostIsPushedAgainOnlyIfABlockWithRoomHasLeftItOut(t *testing.T) {
	for name, c := range map[string]struct {
		others int
		named  bool
		want   []int
	}{"left out": {5, false, []int{proposerOf(2, 0)}}, "named": {4, true, nil}, "a full block": {6, false, nil}} {
		n := newNode(t, bystander, ownRegions)
		refs, ours := pool.Refs("b", n.newBlobs(c.others)), n.post("a", n.newBlobs(1)...)
		if n.pushes(); c.named {
			refs = append(refs, ours.blobs[0].Ref("a"))
		}
		n.Name(n.Heights.Current(), chaintest.Row("b", n.newBlobs(1)...))
		n.Heights.Current().Stream().Seal = &wire.Seal{Header: &chain.Header{Blobs: refs}}
		if got := n.pushes(); !slices.Equal(got, c.want) {
			t.Errorf("%s: it pushed to %v", name, got)
		}
		if n.Wait(time.Second); n.pushes() != nil {
			t.Errorf("%s: it pushed twice in a turn", name)
		}
	}
}

func TestABackupAndAPostBehindABacklogAreNotPushed(t *testing.T) {
	for _, c := range []struct {
		backlog, want int
		backup        bool
	}{{5, 1, false}, {6, 0, false}, {0, 0, true}} {
		n := newNode(t, bystander, ownRegions)
		for i := range c.backlog + 1 {
			blobs := n.newBlobs(1)
			n.Must(n.OnPost(&peers.Peer{}, &wire.Post{Signed: net.Post(0, pool.Refs("a", blobs)...).Signed(), Blobs: blobs, Backup: i < c.backlog || c.backup}))
		}
		pushes := n.pushes()
		if offers, _ := blobstest.Take[*wire.Offer](n.Node); len(pushes) != c.want || offers[0].Posts[c.backlog].Pushes == c.backup {
			t.Errorf("%+v: it pushed to %v, and offered %+v", c, pushes, offers[0].Posts[c.backlog])
		}
	}
}

func TestAProposerOffersItsOwnPostsToItself(t *testing.T) {
	n := newNode(t, proposerOf(1, 0), ownRegions)
	r := n.post("a", n.newBlobs(1)...)
	n.expectOffers(coming[1:]...)
	n.ExpectWake(0)
	n.expectPicks(r.blobs...)
	blobstest.ExpectSent[*wire.Want](n.Node)
}

func TestOnlyAComingProposerGetsStripesAndOnlyABlocksWorthOfOurPostsAndOnce(t *testing.T) {
	n := newNode(t, bystander, ownRegions)
	ours := slices.Concat(n.post("a", n.newBlobs(6)...).blobs, n.post("a", n.newBlobs(6)...).blobs)
	n.pushes()
	granted := func(asker int, blobs ...chain.Blob) (count int) {
		for _, blob := range blobs {
			if n.offerer.Stripe(asker, blob.Commitment()) {
				count++
			}
		}
		return count
	}
	if granted(bystander, ours...) > 0 || granted(coming[0], n.newBlobs(1)...) > 0 || granted(coming[0], ours...) != net.MaxBlobs {
		t.Error("it is wrong about a stranger, another's blob or the proposer")
	}
	if granted(coming[0], ours...); len(n.pushes()) != net.MaxBlobs-2 {
		t.Error("it has sent a blob that it had pushed, or one twice")
	}
	n.Heights.Current().Streams().MoveTo(2)
	if n.offerer.Offer(); granted(proposerOf(1, 1), ours...) > 0 {
		t.Error("the proposer of a past round got some")
	}
	if n.commit(0, "a"); granted(proposerOf(1, 2), ours...) > 0 || granted(proposerOf(2, 0), ours...) != net.MaxBlobs {
		t.Error("it is wrong about a turn that is over, or the one that has come")
	}
}

func TestTheBlocksThatANodeHasSeenDecideWhoseTurnItIs(t *testing.T) {
	for _, known := range []bool{true, false} {
		n := newNode(t, bystander, oneRegion)
		hand := func(author int, waited time.Duration) []chain.Blob {
			blobs := n.newBlobs(1)
			n.Must(n.OnPost(&peers.Peer{}, &wire.Post{Signed: net.SignPost(net.Keys[author], nil, pool.Refs("a", blobs), 0), Blobs: blobs, Waited: waited}))
			return blobs
		}
		// It knows the author of a committed blob from the seal, or from having had the post.
		served, authors := n.newBlobs(1), posts.Authors{}
		if known {
			authors[served[0].Ref("a")] = net.Validators[1].Key
		} else {
			served = hand(1, 0)
		}
		n.Committed(n.Commit("a", served...), authors)
		hand(1, time.Hour)
		hand(2, time.Minute)
		if first := n.expectOffers(proposerOf(2, 0), proposerOf(2, 1), proposerOf(3, 0))[0].Posts[0]; first.Signed.Author != net.Validators[2].Key {
			t.Errorf("known from the seal: %t; the author that was just served goes first again", known)
		}
	}
}

func TestALongBacklogIsSortedLessOftenThanPostsCome(t *testing.T) {
	const backlog, later = 300, 100
	n := newNodeOf(t, chaintest.New(len(net.Validators), func(p *chain.Params) { p.MaxBlobs = 240 }), 0, oneRegion)
	outlets := &gateways{keys: []chain.PublicKey{n.Net.Validators[1].Key}}
	forwarder := posts.NewForwarder(n.Intake, outlets)
	for range backlog {
		n.post("a", n.newBlobs(1)...)
	}
	var offers, forwards int
	for range later {
		n.Must(n.post("a", n.newBlobs(1)...).err)
		n.Wait(time.Millisecond)
		n.offerer.Offer()
		offered, _ := blobstest.Take[*wire.Offer](n.Node)
		forwarded := n.forwardOnCredit(forwarder)
		offers, forwards = offers+min(1, len(offered)), forwards+min(1, len(forwarded))
		if wait := n.Env.NextWake().Sub(n.Env.Now()); offered == nil && wait > 20*time.Millisecond {
			t.Fatalf("a new post waits for %v", wait)
		}
	}
	if offers < 10 || offers > 20 || forwards < 10 || forwards > 20 {
		t.Errorf("for %d posts in as many milliseconds it offered %d times and forwarded %d times", later, offers, forwards)
	}
}

func TestNothingIsPushedOnAnOverloadedNetwork(t *testing.T) {
	n := newNode(t, bystander, ownRegions)
	for !n.Env.IsSevere() {
		n.Env.Slowness.Observe(time.Minute)
	}
	ours := n.post("a", n.newBlobs(1)...).blobs[0]
	if to := n.pushes(); to != nil {
		t.Errorf("it pushed to %v", to)
	}
	if !n.offerer.Stripe(proposerOf(1, 0), ours.Commitment()) {
		t.Error("the proposer gets no stripes when it asks")
	}
}

func TestAProposerGetsNoStripesBeforeItHasHadAnOffer(t *testing.T) {
	n := newNode(t, bystander, ownRegions)
	blobs := n.newBlobs(1)
	n.Submit(pool.SignedRequest(net.Post(time.Second, pool.Refs("a", blobs)...), blobs), func([]chain.Receipt, error) {})
	if n.expectOffers(); n.offerer.Stripe(coming[0], blobs[0].Commitment()) {
		t.Fail()
	}
}

// The proposer is then sent the whole blob.
func TestStripesThatTheRelaysHaveNoRoomForDoNotCountAsSent(t *testing.T) {
	n, full := newNode(t, bystander, ownRegions), chaintest.Blob(make([]byte, chain.MaxBlobSize))
	for range 100 {
		n.striper.Send(full, n.Validators.Get(coming[0]))
	}
	n.post("a", full)
	if n.expectOffers(coming...); n.offerer.Stripe(coming[0], full.Commitment()) {
		t.Fail()
	}
}

// signAgain posts some blobs with a signature that a proposer can use for some time more.
func (n *node) signAgain(ns chain.Namespace, blobs []chain.Blob, left time.Duration) {
	at := net.ElapsedAt(n.Heights.Tip(), n.Env.Clock()) + left + net.BlockInterval.Duration*3/2 - net.PostLifetime()
	n.Submit(pool.SignedRequest(net.Post(at, pool.Refs(ns, blobs)...), blobs), func([]chain.Receipt, error) {})
}

func TestPostsThatAreSignedAgainAndAgainKeepNoOtherFromTheNextProposer(t *testing.T) {
	for _, left := range []time.Duration{150 * ms, 700 * ms, 2400 * ms, 2600 * ms, time.Minute / 2} {
		n := newNode(t, bystander, oneRegion)
		n.Wait(net.PostLifetime())
		n.commit(0, "a")
		batches := [][]chain.Blob{n.newBlobs(net.MaxBlobs), n.newBlobs(net.MaxBlobs)}
		for range 8 {
			for _, batch := range batches {
				n.signAgain("rollup", batch, left)
			}
			n.offerer.Offer()
			n.Wait(100 * ms)
		}
		blobstest.Take[*wire.Offer](n.Node)
		blobs := n.newBlobs(1)
		post := &wire.Post{Signed: net.Post(n.Heights.Tip().Elapsed, pool.Refs("rollup", blobs)...).Signed(), Blobs: blobs}
		if left > 2*net.LongestGap() { // Such batches are committed, and rightly go before a younger post.
			post.Waited = time.Minute
		}
		n.Must(n.OnPost(&peers.Peer{}, post))
		n.offerer.Offer()
		if _, to := blobstest.Take[*wire.Offer](n.Node); !slices.Contains(to, proposerOf(3, 0)) {
			t.Errorf("behind signatures with %v left, a post was offered only to %v", left, to)
		}
	}
}

func TestAPostThatHasWaitedAtAnotherNodeKeepsItsAge(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	n.post("rollup", n.newBlobs(1)...)
	n.Wait(time.Second)
	moved := n.submit(pool.Request{Namespace: "rollup", Blobs: n.newBlobs(1), Waited: 5 * time.Second})
	if first := n.expectOffers(coming...)[0].Posts[0]; !first.Signed.Refs[0].Matches(moved.blobs[0]) || first.Waited != 5*time.Second {
		t.Errorf("the foremost post has waited %v", first.Waited)
	}
}

func TestANodeSignsTheFirstTryOfItsClientsPosts(t *testing.T) {
	for want, try := range map[time.Duration]func(*node, []chain.Blob){
		0: func(*node, []chain.Blob) {},
		3 * time.Second: func(n *node, blobs []chain.Blob) {
			n.submit(pool.Request{Namespace: "rollup", Blobs: blobs, Waited: 3 * time.Second})
		},
		10 * time.Second: func(n *node, blobs []chain.Blob) {
			n.Dismiss()
			n.commit(10*time.Second, "a")
			n.post("rollup", blobs...)
		},
		70 * time.Second: func(n *node, _ []chain.Blob) { n.commit(70*time.Second, "a") }, // Its signature ends.
	} {
		n := newNode(t, bystander, oneRegion)
		blobs := n.newBlobs(1)
		n.post("rollup", blobs...)
		try(n, blobs)
		n.offerer.Offer()
		if offers, _ := blobstest.Take[*wire.Offer](n.Node); offers[0].Posts[0].Signed.FirstTry != chain.TriedAgo(want) {
			t.Errorf("a post of %v ago is signed with %+v", want, offers[0].Posts[0].Signed.FirstTry)
		}
	}
}

// Its signature must bear out the post's whole age, and no more of the block's than the usual gap.
func TestANodeSignsThatAPostWasMadeAfterTheBlockByWhichItIsDated(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	n.commit(time.Second, "a")
	n.Wait(20 * time.Second)
	blobs := n.newBlobs(1)
	n.post("rollup", blobs...)
	n.Dismiss()
	n.Wait(10 * time.Second)
	n.post("rollup", blobs...)
	n.offerer.Offer()
	offers, _ := blobstest.Take[*wire.Offer](n.Node)
	if age := offers[0].Posts[0].Signed.SignedAge(n.Heights.Tip().Elapsed + 30*time.Second); age != 10*time.Second+net.LongestGap() {
		t.Errorf("the signature of a post of 10 s ago bears out %v", age)
	}
}

func TestANodeDoesNotReplaceAnAuthorsSignatureToStateAnAge(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	blobs := n.newBlobs(1)
	post := net.Post(n.Heights.Tip().Elapsed, blobs[0].Ref("rollup"))
	n.submit(pool.Request{Namespace: "rollup", Blobs: blobs, Signed: post, Waited: 3 * time.Second})
	if offered := n.expectOffers(coming...)[0].Posts[0]; offered.Signed.Signature != post.Signed().Signature || offered.Waited != 3*time.Second {
		t.Errorf("it offers %+v", offered)
	}
}

func TestTheOffersForTheNextRoundPassOverAProposerThatIsAway(t *testing.T) {
	for name, leave := range map[string]func(*node){
		"dead":   func(n *node) { n.Disconnect(proposerOf(1, 1)) },
		"frozen": func(n *node) { n.Outlast(proposerOf(1, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, bystander, oneRegion)
			leave(n)
			n.post("a", n.newBlobs(1)...)
			n.expectOffers(slices.Compact(sorted(proposerOf(1, 0), proposerOf(1, 2), proposerOf(2, 0)))...)
		})
	}
}
