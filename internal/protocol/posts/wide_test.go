package posts_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// wideNet has turns of 8 MiB.
var wideNet = chaintest.New(40, func(p *chain.Params) { p.Pace, p.MaxBlobs, p.BlockBytes = chain.Eager, 1024, 16<<20 })

func wideProposer(height uint64) int { return wideOrder(height).Proposer(0) }

func wideOrder(height uint64) proposers.Order {
	s, tip := proposers.New(wideNet.Charter), wideNet.Anchor()
	for tip.Height+1 < height {
		h := wideNet.Block(tip, "a").Header()
		s.Add(h)
		tip = h.Anchor()
	}
	return s.Order(height)
}

// wideIngress has no turn in the first heights.
var wideIngress = func() (v int) {
	for height := uint64(2); height < 8; height++ {
		if slices.Contains(wideOrder(height)[:2], v) {
			v, height = v+1, 1
		}
	}
	return v
}()

// newWideNode returns a validator at height 2, which knows the proposers up to height 4.
func newWideNode(t *testing.T, self int) *node {
	n := newNodeOf(t, wideNet, self, oneRegion)
	n.commit(time.Second, "a")
	return n
}

func (n *node) fullBlobs(count int) (blobs []chain.Blob) {
	for _, blob := range n.newBlobs(count) {
		blobs = append(blobs, chaintest.Blob(append(bytes.Repeat([]byte{'.'}, chain.MaxBlobSize-blob.Size()), blob.Bytes()...)))
	}
	return blobs
}

func (n *node) postPieces(posts int) []chain.Blob { return n.postPiecesAfter(0, posts) }

// postPiecesAfter posts pieces that have waited for some time elsewhere.
func (n *node) postPiecesAfter(waited time.Duration, posts int) (pieces []chain.Blob) {
	for range posts {
		pieces = append(pieces, n.submit(pool.Request{Namespace: "large", Blobs: n.fullBlobs(4), Waited: waited, Pieces: true}).blobs...)
		n.Wait(ms)
	}
	return pieces
}

// given returns how many posts are now given to the turn of each height, and the heights that are told to hurry.
func (n *node) given() (posts map[uint64]int, hurried []uint64) {
	n.T.Helper()
	n.offerer.Offer()
	posts = map[uint64]int{}
	offers, to := blobstest.Take[*wire.Offer](n.Node)
	for i, m := range offers {
		if m.Height == 0 || to[i] != wideProposer(m.Height) {
			n.T.Fatalf("validator %d is offered %d posts for height %d", to[i], len(m.Posts), m.Height)
		} else if len(m.Posts) == 0 {
			hurried = append(hurried, m.Height)
		} else {
			posts[m.Height] += len(m.Posts)
		}
	}
	slices.Sort(hurried)
	return posts, hurried
}

func (n *node) expectGiven(height uint64, count int) {
	n.T.Helper()
	if posts, _ := n.given(); posts[height] != count || len(posts) != min(1, count) {
		n.T.Fatalf("it gives %v, want %d posts to height %d", posts, count, height)
	}
}

func (n *node) askedFor(proposer int, blobs []chain.Blob) (sent int) {
	for _, blob := range blobs {
		n.offerer.OnWant(proposer, &wire.Want{Commitment: blob.Commitment()})
	}
	answers, _ := blobstest.Take[*wire.Blob](n.Node)
	return len(answers)
}

func TestPiecesAreGivenToOneTurnUntilThatHasGoneByWithoutThem(t *testing.T) {
	n := newWideNode(t, wideIngress)
	pieces := n.postPieces(2)
	if posts, hurried := n.given(); posts[4] != 2 || len(posts) != 1 || !slices.Equal(hurried, []uint64{2, 3}) {
		t.Fatalf("it gives %v, and hurries %v", posts, hurried)
	}
	if first, again := n.askedFor(wideProposer(4), pieces), n.askedFor(wideProposer(4), pieces); first != 8 || again != 0 {
		t.Fatalf("the proposer gets %d pieces, and then %d", first, again)
	}
	for range 2 {
		n.commit(300*ms, "a")
		n.expectGiven(0, 0)
	}
	n.Heights.Current().Decide(wideNet.Block(n.Heights.Tip(), "large", pieces[:4]...).Certified)
	n.expectGiven(6, 1)
}

func TestPiecesAreFreeAgainIfTheirProposerDeclinesThemOrIsLost(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.postPieces(1)
	n.offerer.Offer()
	offers, _ := blobstest.Take[*wire.Offer](n.Node)
	post := offers[slices.IndexFunc(offers, func(m *wire.Offer) bool { return len(m.Posts) > 0 })].Posts[0].Signed
	n.offerer.OnRefusal(wideProposer(3), idOf(post))
	n.commit(300*ms, "a")
	n.expectGiven(0, 0) // That was not the proposer who had them.
	n.offerer.OnRefusal(wideProposer(4), idOf(post))
	n.expectGiven(5, 1)

	lost := n.Validators.Get(wideProposer(5))
	n.Disconnect(wideProposer(5))
	n.offerer.SessionChanged(lost)
	n.commit(300*ms, "a")
	n.expectGiven(6, 1)
}

func TestAnIngressGivesLessAfterATurnHasLeftOutWhatItAskedFor(t *testing.T) {
	n := newWideNode(t, wideIngress)
	pieces := n.postPiecesAfter(time.Second, 8)
	n.expectGiven(4, 8)
	n.askedFor(wideProposer(4), pieces)
	for range 3 {
		n.commit(300*ms, "a")
	}
	n.expectGiven(7, 4)
	n.commit(300*ms, "a")
	n.expectGiven(8, 4)
}

func TestALargePayloadIsDividedBetweenTwoTurns(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.Wait(ms)
	n.postPieces(8)
	if posts, hurried := n.given(); !maps.Equal(posts, map[uint64]int{4: 2, 5: 6}) || !slices.Equal(hurried, []uint64{2, 3, 4}) {
		t.Fatalf("it gives %v, and hurries %v", posts, hurried)
	}
	n.commit(300*ms, "a")
	n.expectGiven(0, 0)
}

func TestInABacklogATurnThatIsAboutToSealIsGivenNoMore(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.commit(time.Second, "other", n.fullBlobs(60)...)
	n.postPieces(1)
	n.expectGiven(5, 1)
	n.Wait(1500 * ms) // The turn of height 5 should seal two seconds after the last commit.
	n.postPieces(1)
	n.expectGiven(6, 1)
}

func TestInABacklogAllButALittleIsGivenAHeightFurtherAhead(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.commit(time.Second, "other", n.fullBlobs(60)...)
	n.postPiecesAfter(time.Second, 8)
	if posts, _ := n.given(); !maps.Equal(posts, map[uint64]int{5: 2, 6: 6}) {
		t.Errorf("it gives %v", posts)
	}
}

// They are a copy of what another gateway has withheld, or was late with.
func TestOvertakenPiecesGoToTheNearestTurnOnceTheCurrentBlockIsKnown(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.commit(time.Second, "other", n.fullBlobs(60)...)
	n.postPieces(8)
	n.given()
	pieces := n.postPiecesAfter(3*time.Second, 2)
	n.Wait(timing.Jitter)
	n.expectGiven(0, 0)
	n.Heights.Current().Decide(wideNet.Block(n.Heights.Tip(), "large", pieces[:4]...).Certified)
	n.expectGiven(5, 1)
}

func TestOnlyAFewOvertakenPiecesGoToTheNearestTurn(t *testing.T) {
	n := newWideNode(t, wideIngress)
	n.commit(time.Second, "other", n.fullBlobs(60)...)
	n.postPieces(1)
	n.given()
	n.postPiecesAfter(3*time.Second, 7)
	n.Heights.Current().Decide(wideNet.Block(n.Heights.Tip(), "a").Certified)
	if posts, _ := n.given(); !maps.Equal(posts, map[uint64]int{5: 4, 6: 3}) {
		t.Errorf("it gives %v", posts)
	}
}

// No block is full, so there is no backlog.
func TestOnABusyChainASealWaitsForNoGivenPost(t *testing.T) {
	for _, blobs := range []int{8, 39} {
		n := newWideNode(t, wideProposer(7))
		for range 5 {
			n.commit(time.Second, "other", n.fullBlobs(blobs)...)
		}
		old := wire.Offered{Signed: wideNet.SignPost(wideNet.Keys[wideIngress], nil, pool.Refs("large", n.fullBlobs(4)), n.Heights.Tip().Elapsed), Waited: 3 * time.Second}
		n.fetcher.Inbox.OnOffer(wideIngress, &wire.Offer{Height: 7, Posts: []wire.Offered{old}})
		if _, awaits := n.fetcher.Plan(pool.Refs("small", n.newBlobs(1)), true); awaits != (blobs == 8) || n.Shares().HasBacklog() {
			t.Errorf("after blocks of %d blobs it waits: %t; there is a backlog: %t", blobs, awaits, n.Shares().HasBacklog())
		}
	}
}

// Heights take a quarter of a signature's life, and the turn is two heights off.
func TestAPostIsNotFetchedAheadIfItsSignatureWillEndBeforeTheSeal(t *testing.T) {
	life := wideNet.Charter.PostLifetime()
	for age, wanted := range map[time.Duration]int{life / 4: 4, life * 2 / 3: 0} {
		n := newWideNode(t, wideProposer(9))
		for range 5 {
			n.commit(life/4, "a")
		}
		post := wideNet.SignPost(wideNet.Keys[wideIngress], nil, pool.Refs("large", n.fullBlobs(4)), n.Heights.Tip().Elapsed-age)
		n.fetcher.Inbox.OnOffer(wideIngress, &wire.Offer{Height: 9, Posts: []wire.Offered{{Signed: post}}})
		n.prepare()
		if wants, _ := blobstest.Take[*wire.Want](n.Node); len(wants) != wanted {
			t.Errorf("it asks for %d blobs of a post that was signed %v ago", len(wants), age)
		}
	}
}

func TestOneLatePostCostsAnIngressLittleOfItsAllowance(t *testing.T) {
	n := newWideNode(t, wideIngress)
	pieces := n.postPiecesAfter(time.Second, 8)
	n.expectGiven(4, 8)
	n.askedFor(wideProposer(4), pieces)
	n.commit(300*ms, "a")
	n.commit(300*ms, "a")
	n.commit(300*ms, "large", pieces[8:]...)
	n.postPiecesAfter(time.Second, 8)
	n.expectGiven(7, 7)
}

// gives has an ingress validator give a turn so many posts of four pieces.
func (n *node) gives(ingress int, height uint64, count int) (pieces []chain.Blob) {
	m := &wire.Offer{Height: height}
	for range count {
		blobs := n.fullBlobs(4)
		m.Posts, pieces = append(m.Posts, wire.Offered{Signed: wideNet.SignPost(wideNet.Keys[ingress], nil, pool.Refs("large", blobs), 0)}), append(pieces, blobs...)
	}
	n.fetcher.Inbox.OnOffer(ingress, m)
	return pieces
}

// prepare lets a proposer fetch, and its worker check.
func (n *node) prepare() {
	for range 3 {
		n.fetcher.Prepare()
		n.Host.FinishBackground()
		n.Wait(timing.Crossing)
	}
}

// deliver lets a proposer fetch, and answers it from some blobs until it asks for no more. It returns how many it asked for each time.
func (n *node) deliver(ingress int, blobs []chain.Blob) (rounds []int) {
	for {
		n.prepare()
		wants, _ := blobstest.Take[*wire.Want](n.Node)
		if len(wants) == 0 {
			return rounds
		}
		rounds = append(rounds, len(wants))
		for _, want := range wants {
			n.fetcher.Inbox.OnBlob(ingress, blobs[slices.IndexFunc(blobs, func(b chain.Blob) bool { return b.Commitment() == want.Commitment })])
		}
	}
}

func TestPostsThatHaveBeenFetchedKeepTheirPlaces(t *testing.T) {
	n := newWideNode(t, wideProposer(4))
	n.deliver(wideIngress, n.gives(wideIngress, 4, 10))
	older := wire.Offered{Signed: wideNet.SignPost(wideNet.Keys[wideIngress], nil, pool.Refs("large", n.fullBlobs(4)), 0), Waited: 3 * time.Second}
	n.fetcher.Inbox.OnOffer(wideIngress, &wire.Offer{Height: 4, Posts: []wire.Offered{older}})
	if n.prepare(); len(n.Host.Sent[wideNet.Validators[wideIngress].Key]) != 1 {
		t.Errorf("for an older post it sends %v", n.Host.Sent)
	}
	blobstest.ExpectSent[*wire.Refusal](n.Node, wideIngress)
}

// The first capacity is 48 blobs, and the reserve 8.
func TestAProposerFetchesItsTurnInPartsTwoHeightsAheadAndDeclinesTheRest(t *testing.T) {
	n := newWideNode(t, wideProposer(4))
	n.gives(wideIngress+1, 3, 1) // That turn is not ours.
	rounds := n.deliver(wideIngress, n.gives(wideIngress, 4, 12))
	if declined, _ := blobstest.Take[*wire.Refusal](n.Node); !slices.Equal(rounds, []int{16, 16, 8}) || len(declined) != 2 {
		t.Fatalf("it asks for %v blobs, and declines %d posts", rounds, len(declined))
	}
	n.commit(300*ms, "a")
	n.commit(300*ms, "a")
	if picks, _ := n.fetcher.Plan(nil, true); len(picks) != 10 {
		t.Errorf("it picks %d posts", len(picks))
	}
}

func TestASmallPostGetsIntoATurnThatIsFull(t *testing.T) {
	n := newWideNode(t, wideProposer(2))
	small, large := n.post("small", n.newBlobs(1)...).blobs, n.post("batch", n.fullBlobs(1)...).blobs
	n.offerer.Offer()
	picks, _ := n.fetcher.Plan(pool.Refs("large", n.fullBlobs(48)), true)
	if len(picks) != 1 || !picks[0].Refs[0].Matches(small[0]) {
		t.Errorf("of %v and %v it picks %v", small[0].Commitment(), large[0].Commitment(), picks)
	}
}

func TestInABacklogNoTwoTurnsInARowAreGivenTheSameBatch(t *testing.T) {
	turns := map[chain.Hash][]uint64{}
	for later := range 2 {
		n := newWideNode(t, wideIngress)
		n.commit(300*ms, "other", n.fullBlobs(60)...)
		blobs := n.fullBlobs(8)
		for range later {
			n.commit(300*ms, "a")
		}
		for _, blob := range blobs {
			n.Must(n.OnPost(&peers.Peer{}, &wire.Post{Signed: wideNet.Post(0, blob.Ref("a")).Signed(), Blobs: []chain.Blob{blob}, Backup: later > 0}))
		}
		n.Host.FinishBackground()
		n.offerer.Offer()
		offers, _ := blobstest.Take[*wire.Offer](n.Node)
		for _, m := range offers {
			for _, post := range m.Posts {
				turns[idOf(post.Signed)] = append(turns[idOf(post.Signed)], m.Height)
			}
		}
	}
	for _, heights := range turns {
		if len(heights) != 2 || heights[0] < 5 || (heights[0]+heights[1])%2 != 0 {
			t.Errorf("a post is offered for the heights %v", heights)
		}
	}
	if len(turns) != 8 {
		t.Errorf("%d posts are given", len(turns))
	}
}

func TestPiecesFromAfarComeThroughTheProposersNeighboursOrElseFromTheirIngress(t *testing.T) {
	self, nodes := wideProposer(4), map[int]*node{}
	at := func(v int) *node {
		if nodes[v] == nil {
			nodes[v] = newNodeOf(t, wideNet, v, func(v int) string { return fmt.Sprint(v == wideIngress) })
			nodes[v].commit(time.Second, "a")
		}
		return nodes[v]
	}
	ingress, n := at(wideIngress), at(self)
	pieces := ingress.postPieces(1)
	ingress.offerer.Offer()
	offers, to := blobstest.Take[*wire.Offer](ingress.Node)
	n.fetcher.Inbox.OnOffer(wideIngress, offers[slices.Index(to, self)])
	n.prepare()
	wants, neighbours := blobstest.Take[*wire.Want](n.Node)
	if len(slices.Compact(slices.Clone(neighbours))) != 4 || slices.Contains(neighbours, wideIngress) {
		t.Fatalf("it asks %v", neighbours)
	}
	for i, v := range neighbours[1:] { // The first one fails.
		detours := at(v).fetcher.Detours()
		detours.OnWant(wideIngress, wants[i+1]) // It has no turn.
		detours.OnWant(self, wants[i+1])
		onward := blobstest.ExpectSent[*wire.Want](at(v).Node, wideIngress)[0]
		ingress.offerer.OnWant(v, onward)
		ingress.offerer.OnWant(v, onward)
		blob := blobstest.ExpectSent[*wire.Blob](ingress.Node, v)[0]
		detours.OnBlob(wideIngress, blob)
		detours.OnBlob(wideIngress, blob)
		n.fetcher.Inbox.OnBlob(v, blobstest.ExpectSent[*wire.Blob](at(v).Node, self)[0].Blob)
	}
	n.commit(300*ms, "a")
	n.commit(300*ms, "a")
	n.fetcher.Plan(nil, true)
	ingress.offerer.OnWant(self, blobstest.ExpectSent[*wire.Want](n.Node, wideIngress)[0])
	n.fetcher.Inbox.OnBlob(wideIngress, blobstest.ExpectSent[*wire.Blob](ingress.Node, self)[0].Blob)
	n.Wait(timing.Jitter)
	if picks, _ := n.fetcher.Plan(nil, true); len(picks) != 1 || len(picks[0].Blobs) != len(pieces) {
		t.Errorf("it picks %v", picks)
	}

	for range 100 {
		at(neighbours[0]).fetcher.Detours().OnWant(self, wants[0])
	}
	if sent, _ := blobstest.Take[*wire.Want](at(neighbours[0]).Node); len(sent) != 7 { // Two blocks are 256 blobs, and there are 38 neighbours.
		t.Errorf("a lying proposer has one neighbour fetch %d blobs", len(sent))
	}
}

func TestASmallPostRidesInItsOfferAndIsSealedWithoutWaitingForOthers(t *testing.T) {
	ingress := newWideNode(t, wideIngress)
	ingress.post("small", ingress.newBlobs(1)...)
	ingress.Wait(ms)
	ingress.post("batch", ingress.fullBlobs(2)...)
	ingress.offerer.Offer()
	offers, to := blobstest.Take[*wire.Offer](ingress.Node)

	n := newWideNode(t, wideProposer(2))
	n.fetcher.Inbox.OnOffer(wideIngress, offers[slices.Index(to, wideProposer(2))])
	picks, awaits := n.fetcher.Plan(nil, true)
	if wants, _ := blobstest.Take[*wire.Want](n.Node); len(picks) != 1 || awaits || len(wants) != 2 {
		t.Fatalf("it picks %d posts, asks for %d blobs, and waits: %t", len(picks), len(wants), awaits)
	}
	n.Wait(2*timing.Linger + ms)
	if _, awaits := n.fetcher.Plan(nil, true); !awaits {
		t.Error("it does not wait for a batch that has missed a block")
	}
}

func TestASealWaitsForAnOldGivenPostUnlessThereIsABacklog(t *testing.T) {
	for _, blobs := range []int{0, 60} {
		n := newWideNode(t, wideProposer(3))
		n.commit(300*ms, "other", n.fullBlobs(blobs)...)
		old := wire.Offered{Signed: wideNet.SignPost(wideNet.Keys[wideIngress], nil, pool.Refs("large", n.fullBlobs(4)), 0), Waited: 3 * time.Second}
		n.fetcher.Inbox.OnOffer(wideIngress, &wire.Offer{Height: 3, Posts: []wire.Offered{old}})
		if _, awaits := n.fetcher.Plan(pool.Refs("small", n.newBlobs(1)), true); awaits != (blobs == 0) {
			t.Errorf("after a block of %d blobs it waits: %t", blobs, awaits)
		}
	}
}

func TestAWorkerChecksManySignaturesAndAForgerIsBanned(t *testing.T) {
	n, forger := newWideNode(t, wideProposer(2)), wideIngress+1
	for i := range 50 {
		blobs, ingress := n.newBlobs(1), wideIngress
		post := wire.Offered{Signed: wideNet.SignPost(wideNet.Keys[ingress], nil, pool.Refs("a", blobs), 0), Blobs: blobs}
		if i == 40 {
			post.Signed.Signature[0]++
			ingress = forger
		}
		n.fetcher.Inbox.OnOffer(ingress, &wire.Offer{Posts: []wire.Offered{post}})
	}
	before, _ := n.fetcher.Plan(nil, true)
	n.Host.FinishBackground()
	n.Wait(timing.Jitter)
	if after, _ := n.fetcher.Plan(nil, true); len(before) != 8 || len(after) != 49 || !slices.Equal(n.Host.Banned, []chain.PublicKey{wideNet.Validators[forger].Key}) {
		t.Errorf("it picks %d posts and then %d, and bans %v", len(before), len(after), n.Host.Banned)
	}
}

func TestAWorkerChecksWhatFollowersHandOver(t *testing.T) {
	n := newWideNode(t, wideIngress)
	for i := range byte(5) {
		blobs := n.newBlobs(1)
		m := &wire.Post{Signed: wideNet.Post(0, pool.Refs("a", blobs)...).Signed(), Blobs: blobs}
		if i == 3 {
			m.Signed.Signature[0]++
		}
		n.Must(n.OnPost(&peers.Peer{Contact: wire.Contact{Key: chain.PublicKey{i}}}, m))
	}
	if n.Host.FinishBackground(); n.Blobs() != 4 || !slices.Equal(n.Host.Banned, []chain.PublicKey{{3}}) {
		t.Errorf("it has %d blobs, and bans %v", n.Blobs(), n.Host.Banned)
	}
}

func idOf(post chain.SignedPost) chain.Hash { return order.ID(post.Author, post.Refs) }
