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
	n.offerer.Connected(n.Validators.Get(proposerOf(1, 1)))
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
		"it is full":  {func(n *node) { n.Name(n.Heights.Current(), pool.Refs("b", n.newBlobs(1))...) }, coming[1:]},
		"sealed":      {func(n *node) { n.Heights.Current().Stream().Seal = &wire.Seal{} }, coming[1:]},
		"decided":     {func(n *node) { n.Heights.Learn(net.Block(net.Anchor(), "b").Certified) }, coming[1:]},
		"far behind":  {func(n *node) { n.Highest = 100 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, bystander, oneRegion)
			n.Name(n.Heights.Current(), pool.Refs("b", n.newBlobs(5))...)
			n.post("a", n.newBlobs(1)...)
			c.prepare(n)
			n.expectOffers(c.want...)
		})
	}
}

func TestAPostThatIsDatedAheadIsOfferedOnceItsTimeHasCome(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	blobs := n.newBlobs(1)
	n.PostSigned(net.Post(time.Second, pool.Refs("a", blobs)...), blobs, func([]chain.Receipt, error) {})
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
			n.Must(n.OnPost(nil, &wire.Post{Signed: net.Post(0, pool.Refs(c.ns, blobs)...).Signed(), Blobs: blobs, Waited: time.Duration(n.serial) * ms}))
			n.offerer.Offer()
		}
		if offers, _ := blobstest.Take[*wire.Offer](n.Node); len(offers) != c.want*len(coming) {
			t.Errorf("it made %d offers of posts to %s", len(offers), c.ns)
		}
	}
}

// pushes returns for whom stripes are sent now, once for each blob. It checks that the offers say so.
func (n *node) pushes() (to []int) {
	n.T.Helper()
	n.offerer.Offer()
	stripes, relays := blobstest.Take[*wire.Stripe](n.Node)
	for i, m := range stripes {
		if m.Index == 0 {
			to = append(to, relays[i])
		}
	}
	var said []int
	offers, proposers := blobstest.Take[*wire.Offer](n.Node)
	for i, m := range offers {
		for _, post := range m.Posts {
			if post.Pushed {
				said = append(said, slices.Repeat(proposers[i:i+1], len(post.Signed.Refs))...)
			}
		}
	}
	if !slices.Equal(said, to) {
		n.T.Errorf("it pushed to %v, and says so to %v", to, said)
	}
	return to
}

func TestANewPostIsPushedOnceToFarProposersWithinAThirdOfABlock(t *testing.T) {
	n, both := newNode(t, bystander, ownRegions), sorted(proposerOf(1, 0), proposerOf(2, 0))
	for i, want := range [][]int{both, both, nil} {
		if n.post("a", n.newBlobs(1)...); !slices.Equal(n.pushes(), want) {
			t.Errorf("post %d was not pushed to just %v", i, want)
		}
	}
	if n.commit(time.Second, "a"); n.pushes() != nil {
		t.Error("an old post was pushed")
	}
	n.Disconnect(proposerOf(2, 0))
	for i, c := range []struct {
		blobs int
		want  []int
	}{{2, []int{proposerOf(3, 0), proposerOf(3, 0)}}, {1, nil}} {
		if n.post("a", n.newBlobs(c.blobs)...); !slices.Equal(n.pushes(), c.want) {
			t.Errorf("at the next height, post %d was not pushed to just %v", i, c.want)
		}
	}
}

func TestAPostBehindABacklogIsNotPushed(t *testing.T) {
	for backlog, want := range map[int]int{5: 2, 6: 0} {
		n := newNode(t, bystander, ownRegions)
		n.post("a", n.newBlobs(backlog)...)
		if n.post("a", n.newBlobs(1)...); len(n.pushes()) != want {
			t.Errorf("behind %d blobs it was not pushed %d times", backlog, want)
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

func TestOnlyAComingProposerGetsStripesAndOnlyABlocksWorthOfOurPosts(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	ours := n.post("a", n.newBlobs(1)...).blobs[0].Commitment()
	n.expectOffers(coming...)
	granted := func(asker int, commitment chain.Hash) (count int) {
		for count < 100 && n.offerer.TakeStripes(asker, commitment) {
			count++
		}
		return count
	}
	if granted(bystander, ours) > 0 || granted(coming[0], chain.Hash{}) > 0 || granted(coming[0], ours) != net.MaxBlobs {
		t.Error("it is wrong about a stranger, another's blob or the proposer")
	}
	n.Heights.Current().Streams().MoveTo(2)
	if n.offerer.Offer(); granted(proposerOf(1, 1), ours) > 0 {
		t.Error("the proposer of a past round got some")
	}
	if n.commit(0, "a"); granted(proposerOf(1, 2), ours) > 0 || granted(proposerOf(2, 0), ours) != net.MaxBlobs {
		t.Error("it is wrong about a turn that is over, or the one that has come")
	}
}

func TestTheBlocksThatANodeHasSeenDecideWhoseTurnItIs(t *testing.T) {
	for _, known := range []bool{true, false} {
		n := newNode(t, bystander, oneRegion)
		hand := func(author int, waited time.Duration) []chain.Blob {
			blobs := n.newBlobs(1)
			n.Must(n.OnPost(nil, &wire.Post{Signed: net.SignPost(net.Keys[author], nil, pool.Refs("a", blobs), 0), Blobs: blobs, Waited: waited}))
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
	outlets := &standbys{keys: []chain.PublicKey{n.Net.Validators[1].Key}}
	forwarder := posts.NewForwarder(n.Intake, outlets)
	for range backlog {
		n.post("a", n.newBlobs(1)...)
	}
	var offers, forwards int
	for range later {
		n.Must(n.post("a", n.newBlobs(1)...).err)
		n.Wait(time.Millisecond)
		n.offerer.Offer()
		forwarder.Forward()
		offered, _ := blobstest.Take[*wire.Offer](n.Node)
		forwarded, _ := blobstest.Take[*wire.Post](n.Node)
		offers, forwards = offers+min(1, len(offered)), forwards+min(1, len(forwarded))
		if wait := n.Env.NextWake().Sub(n.Env.Now()); offered == nil && wait > 20*time.Millisecond {
			t.Fatalf("a new post waits for %v", wait)
		}
	}
	if offers < 10 || offers > 20 || forwards < 10 || forwards > 20 {
		t.Errorf("for %d posts in as many milliseconds it offered %d times and forwarded %d times", later, offers, forwards)
	}
}
