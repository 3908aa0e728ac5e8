package posts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// largestBacklog is that of the namespace "rollup", once the chain is five minutes old.
var largestBacklog = 2*net.MaxBlobs + int((timing.LongestBacklog+2*net.ClockBound.Duration)/time.Second)

func newOldNode(t *testing.T, self int) *node {
	n := newNode(t, self, oneRegion)
	n.commit(timing.LongestBacklog, "a")
	return n
}

// restart has a bystander forget all but its blocks.
func (n *node) restart() {
	n.Intake = posts.NewIntake(n.Env, n.Heights, net.Keys[bystander], nil)
	n.RecallOutages()
	n.offerer = posts.NewOfferer(n.Intake, n.Validators, n.striper, n.fetcher)
}

// signMany returns so many posts of the rollup.
func (n *node) signMany(count int) (posts []chain.SignedPost, blobs []chain.Blob) {
	blobs = n.newBlobs(count)
	for _, ref := range pool.Refs("rollup", blobs) {
		posts = append(posts, net.Post(n.Heights.Tip().Elapsed, ref).Signed())
	}
	return posts, blobs
}

// isShown has a peer claim a flood, and answer each request with some posts. It returns the first error, and one if no request comes.
func (n *node) isShown(from int, posts []chain.SignedPost) error {
	peer := n.Validators.Get(from)
	n.Must(n.OnFlood(peer, &wire.Floods{Floods: []wire.Flood{{Namespace: "rollup", Blobs: max(1000, len(posts))}}}))
	for asked := false; ; asked = true {
		n.Wait(time.Second)
		n.offerer.Offer()
		if queries, _ := blobstest.Take[*wire.FloodQuery](n.Node); len(queries) == 0 {
			if !asked {
				return errors.New("the node has not asked for the proof")
			}
			return nil
		}
		part := min(len(posts), wire.MaxProofBlobs)
		if err := n.OnFlood(peer, &wire.FloodProof{Posts: posts[:part], More: part < len(posts)}); err != nil {
			return err
		}
		posts = posts[part:]
	}
}

func TestOnlyMoreUnsavedPostsThanAnyBacklogProveAFlood(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(n *node, last *chain.SignedPost, first chain.SignedPost, blob chain.Blob)
		flood, forged bool
	}{
		"one more":    {change: func(*node, *chain.SignedPost, chain.SignedPost, chain.Blob) {}, flood: true},
		"a duplicate": {change: func(_ *node, last *chain.SignedPost, first chain.SignedPost, _ chain.Blob) { *last = first }},
		"one that is committed": {change: func(n *node, _ *chain.SignedPost, _ chain.SignedPost, blob chain.Blob) {
			n.commit(time.Second, "rollup", blob)
		}},
		"one that is old": {change: func(_ *node, last *chain.SignedPost, _ chain.SignedPost, _ chain.Blob) {
			*last = net.Post(0, last.Refs...).Signed()
		}},
		"one of a stranger": {change: func(_ *node, last *chain.SignedPost, _ chain.SignedPost, _ chain.Blob) {
			*last = net.SignPost(net.OperatorKey, nil, last.Refs, last.Time)
		}},
		"a forgery": {change: func(_ *node, last *chain.SignedPost, _ chain.SignedPost, _ chain.Blob) { last.Signature[0]++ }, forged: true},
	} {
		n := newOldNode(t, bystander)
		posts, blobs := n.signMany(largestBacklog + 1)
		c.change(n, &posts[largestBacklog], posts[0], blobs[largestBacklog])
		if err := n.isShown(proposerOf(1, 0), posts); (err != nil) != c.forged || n.Shares().IsFlood("rollup") != c.flood {
			t.Errorf("with %s the error is %v, and it is a flood: %t", name, err, !c.flood)
		}
	}
}

func TestRefusedPostsProveAFloodAndEachPeerGetsTheProofOnceForAClaim(t *testing.T) {
	n, peer := newOldNode(t, bystander), proposerOf(1, 0)
	for range 2 * largestBacklog {
		n.post("rollup", n.newBlobs(1)...)
	}
	n.offerer.Offer()
	if claims, _ := blobstest.Take[*wire.Floods](n.Node); len(claims) != len(net.Validators)-1 {
		t.Fatalf("it told %d validators", len(claims))
	}
	for range 10 {
		n.Must(n.OnFlood(n.Validators.Get(peer), &wire.FloodQuery{Namespace: "rollup"}))
	}
	parts, _ := blobstest.Take[*wire.FloodProof](n.Node)
	if len(parts) != 2 || !parts[0].More || parts[1].More {
		t.Fatalf("it sent %d parts", len(parts))
	}
	other := newOldNode(t, peer)
	if other.Must(other.isShown(bystander, append(parts[0].Posts, parts[1].Posts...))); !other.Shares().IsFlood("rollup") {
		t.Error("the proof has convinced nobody")
	}
}

// The node was frozen, and reads at once all that a peer has claimed meanwhile.
func TestAnOldClaimHidesNoLaterOne(t *testing.T) {
	n, peer := newOldNode(t, bystander), proposerOf(1, 0)
	n.Must(n.OnFlood(n.Validators.Get(peer), &wire.Floods{Floods: []wire.Flood{{Namespace: "rollup", Blobs: wire.MaxProofBlobs}}}))
	posts, _ := n.signMany(largestBacklog + 1)
	if n.Must(n.isShown(peer, posts)); !n.Shares().IsFlood("rollup") {
		t.Error("it has not fetched the whole proof")
	}
}

func TestCommittedPostsInAProofCostNoCheckOfASignature(t *testing.T) {
	n := newOldNode(t, bystander)
	posts, blobs := n.signMany(1)
	n.commit(time.Second, "rollup", blobs...)
	posts[0].Signature[0]++
	n.Must(n.isShown(proposerOf(1, 0), posts))
}

func TestAProofThatWasNotAskedForIsIgnored(t *testing.T) {
	n := newOldNode(t, bystander)
	posts, _ := n.signMany(1)
	posts[0].Signature[0]++
	n.Must(n.OnFlood(n.Validators.Get(proposerOf(1, 0)), &wire.FloodProof{Posts: posts}))
}

func TestAFloodThatIsDatedAheadIsProvedToo(t *testing.T) {
	for _, ahead := range []time.Duration{0, 2 * time.Second} {
		n := newOldNode(t, bystander)
		for _, blob := range n.newBlobs(3 * largestBacklog) {
			n.Submit(pool.SignedRequest(net.Post(n.Heights.Tip().Elapsed+ahead, blob.Ref("rollup")), []chain.Blob{blob}), func([]chain.Receipt, error) {})
		}
		held := n.Intake.Blobs()
		for range 4 {
			n.commit(time.Second, "a")
		}
		if t.Logf("ahead by %v: %d blobs in the pool, flood: %t", ahead, held, n.Shares().IsFlood("rollup")); !n.Shares().IsFlood("rollup") {
			t.Fail()
		}
	}
}

// Clients sign their backlog anew, so all of it is recent, however many outages it is from.
func TestOutagesAddUpUntilTheirBacklogIsGone(t *testing.T) {
	for between, flood := range map[int]bool{8: false, 120: true} {
		n := newOldNode(t, bystander)
		for _, blocks := range []int{120, between} {
			for range blocks {
				n.commit(time.Second, "a")
			}
			n.commit(190*time.Second, "a")
		}
		posts, _ := n.signMany(380)
		if n.Must(n.isShown(proposerOf(1, 0), posts)); n.Shares().IsFlood("rollup") != flood {
			t.Errorf("with %d blocks between two outages, a backlog of both is a flood: %t", between, !flood)
		}
	}
}

func TestOutagesAddUpAcrossARestart(t *testing.T) {
	for restart := range 3 { // before the first has ended, before the second has, and afterwards
		n := newOldNode(t, bystander)
		for i, step := range []struct {
			blocks int
			gap    time.Duration
		}{{120, 190 * time.Second}, {8, 190 * time.Second}, {0, time.Second}} {
			for range step.blocks {
				n.commit(time.Second, "a")
			}
			if i == restart {
				n.restart()
			}
			n.commit(step.gap, "a")
		}
		backlog, _ := n.signMany(380)
		if n.Must(n.isShown(proposerOf(1, 0), backlog)); !n.Shares().Has("rollup", 380*chain.MaxBlobSize) {
			t.Errorf("after restart %d, the backlog of two outages has no room", restart)
		}
	}
}

func TestAFloodIsProvedAfterOutagesInARowIfItIsLargerThanTheirBacklog(t *testing.T) {
	for _, c := range []struct {
		outages, blobs int
		flood          bool
	}{{2, 440, false}, {2, 500, true}, {3, 630, false}, {3, 700, true}, {7, 1400, false}} {
		n := newOldNode(t, bystander)
		n.commit(time.Second, "a")
		for range c.outages {
			n.commit(190*time.Second, "a")
		}
		posts, _ := n.signMany(c.blobs)
		if n.Must(n.isShown(proposerOf(1, 0), posts)); n.Shares().IsFlood("rollup") != c.flood {
			t.Errorf("after %d outages of 190 s, %d blobs at a share of one a second are a flood: %t", c.outages, c.blobs, !c.flood)
		}
	}
}

// A rollup makes one blob a second, which is its share. None is saved between the outages or just after them:
// the blocks there are liars', or its client has not returned yet.
func TestABacklogThatAlsoGrewBetweenOutagesIsNoFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, c := range []struct{ outages, length, between, after int }{{5, 100, 23, 0}, {2, 190, 30, 50}, {8, 60, 12, 0}, {4, 70, 23, 0}, {1, 290, 0, 50}} {
		for _, restarts := range []bool{false, true} {
			n := newOldNode(t, bystander)
			n.commit(time.Second, "a")
			began := n.Heights.Tip().Time
			for i := range c.outages {
				for j := 0; i > 0 && j < c.between; j++ {
					n.commit(time.Second, "a")
				}
				n.commit(time.Duration(c.length)*time.Second, "a")
			}
			for range c.after {
				n.commit(time.Second, "a")
			}
			if restarts {
				n.restart()
			}
			made := int(n.Heights.Tip().Time.Sub(began) / time.Second)
			backlog, _ := n.signMany(made)
			if n.Must(n.isShown(proposerOf(1, 0), backlog)); n.Shares().IsFlood("rollup") {
				t.Errorf("%+v (restarted: %t): %d blobs of as many seconds are a flood", c, restarts, made)
			}
			more, _ := n.signMany(made + 100)
			if n.Must(n.isShown(proposerOf(1, 1), more)); !n.Shares().IsFlood("rollup") {
				t.Errorf("%+v (restarted: %t): twice as many are no flood", c, restarts)
			}
		}
	}
}

// Too much would void a proof that the other nodes accept, and too little would make a flood of a backlog.
func TestTheTimeAfterEachOutageCountsAlikeAfterARestart(t *testing.T) {
	n := newOldNode(t, bystander)
	n.commit(time.Second, "a")
	for range 4 {
		n.commit(100*time.Second, "a")
		for range 40 {
			n.commit(time.Second, "a")
		}
	}
	before := n.Shares().LargestBacklog("rollup", n.Heights.Tip().Time) / chain.MaxBlobSize
	n.restart()
	if after := n.Shares().LargestBacklog("rollup", n.Heights.Tip().Time) / chain.MaxBlobSize; after != before {
		t.Errorf("a backlog could have %d blobs before the restart, and %d after it", before, after)
	}
}

// An outage counts for five minutes at most in a ledger, but its backlog is from all of it.
func TestTheWholeOfALongOutageCountsAfterARestart(t *testing.T) {
	n := newOldNode(t, bystander)
	n.commit(time.Second, "a")
	n.commit(600*time.Second, "a")
	n.restart()
	backlog, _ := n.signMany(600)
	if n.Must(n.isShown(proposerOf(1, 0), backlog)); n.Shares().IsFlood("rollup") {
		t.Error("its backlog is a flood")
	}
}

func TestAFloodIsProvedAfterOutagesOfOverTwentyMinutes(t *testing.T) {
	n := newOldNode(t, bystander)
	for range 7 {
		n.commit(190*time.Second, "a")
	}
	posts, _ := n.signMany(2000)
	if n.Must(n.isShown(proposerOf(1, 0), posts)); !n.Shares().IsFlood("rollup") {
		t.Error("a flood that is larger than any backlog is not one")
	}
}

func TestAFloodIsProvedAfterOutagesOfAnyLength(t *testing.T) {
	bug := known.Open(t, 237, "is void")
	n := newOldNode(t, bystander)
	for range 200 {
		n.commit(190*time.Second, "a")
	}
	if n.Shares().NoteFlood("rollup"); !n.Shares().IsFlood("rollup") {
		bug.Error("the proof of a flood is void")
	}
}

func TestNoOutageMakesAProofTakeMoreMemoryOrABacklogAFlood(t *testing.T) {
	n := newOldNode(t, bystander)
	for range 3 {
		n.commit(24*time.Hour, "a")
	}
	if blobs := n.Shares().LargestBacklog("rollup", n.Heights.Tip().Time) / chain.MaxBlobSize; blobs > 33000 {
		t.Errorf("the node would keep %d blobs for a proof", blobs)
	}
	if n.Shares().NoteFlood("rollup"); n.Shares().IsFlood("rollup") {
		t.Error("so few are a flood")
	}
}

func TestAProofFromTheLastOfSuchOutagesIsVoid(t *testing.T) {
	n := newOldNode(t, bystander)
	for range 120 {
		n.commit(time.Second, "a")
	}
	n.commit(190*time.Second, "a")
	n.Shares().NoteFlood("rollup")
	if !n.Shares().HasAt("rollup", 100*chain.MaxBlobSize, n.Heights.Tip().Time.Add(190*time.Second)) {
		t.Error("the backlog has no room during the second outage")
	}
	if n.commit(190*time.Second, "a"); n.Shares().IsFlood("rollup") {
		t.Error("it is a flood after it")
	}
}

// The blocks are nearly empty, so nobody has a backlog.
func TestSlowHeightsDoNotAddUpToAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, every := range []int{10, 50} {
		n := newOldNode(t, bystander)
		for range 10000 / every {
			n.commit(4*time.Second, "a")
			for range every {
				n.commit(time.Second, "a")
			}
		}
		posts, _ := n.signMany(380)
		if n.Must(n.isShown(proposerOf(1, 0), posts)); !n.Shares().IsFlood("rollup") {
			t.Errorf("with a slow height in every %d, a proved flood is not one", every)
		}
	}
}

func TestARestartRefillsNoBucket(t *testing.T) {
	n := newOldNode(t, bystander)
	for range 20 {
		n.commit(time.Second, "junk", n.newBlobs(net.MaxBlobs)...)
	}
	tokens := func() (left int) {
		for n.Shares().Has("", left*chain.MaxBlobSize) {
			left++
		}
		return left
	}
	before := tokens()
	if n.restart(); tokens() != before {
		t.Errorf("the commons had %d tokens, and has %d after a restart", before, tokens())
	}
}
