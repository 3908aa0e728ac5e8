package pool_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const ms = time.Millisecond

var (
	writer = chaintest.Key("writer")
	// net has the namespace "rollup", with half a blob a second.
	net = chaintest.New(40, func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "rollup", Writers: []chain.PublicKey{writer.Public()}, Share: chain.BlobPerSecond / 2})
	})
	blobs = []chain.Blob{chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two"))}
	refs  = pool.Refs("a", blobs)
	late  = net.RetryWindow() + time.Second
)

// node is a pool with its world. It fails the test if a request is answered twice.
type node struct {
	*pool.Pool
	*poststest.World
	t       *testing.T
	last    pool.Client
	answers map[pool.Client]pool.Answer
}

func newNode(t *testing.T) *node {
	w := poststest.New(net)
	return &node{Pool: pool.New(net.Charter, w.Key.Public()), World: w, t: t, answers: map[pool.Client]pool.Answer{}}
}

func (n *node) submit(r pool.Request) pool.Client {
	n.last++
	n.Submit(n, n.last, r)
	return n.last
}

func (n *node) post(ns chain.Namespace, blobs ...chain.Blob) pool.Client {
	return n.submit(pool.Request{Namespace: ns, Blobs: blobs})
}

func (n *node) postPieces(blobs ...chain.Blob) pool.Client {
	return n.submit(pool.Request{Namespace: "a", Blobs: blobs, Pieces: true})
}

func (n *node) postSigned(key chain.PrivateKey, at time.Duration, ns chain.Namespace, blobs ...chain.Blob) pool.Client {
	n.last++
	n.Submit(n, n.last, pool.SignedRequest(n.Signed(key, at, pool.Refs(ns, blobs)), blobs))
	return n.last
}

// take gives the pool a block as a node does.
func (n *node) take(h *chain.Header) {
	n.Shares().Commit(h, n.Commit(n, n.Append(h)))
	n.Renew(n)
}

// block commits some blobs a second from now.
func (n *node) block(refs ...chain.BlobRef) { n.blockAfter(time.Second, refs...) }

func (n *node) blockAfter(d time.Duration, refs ...chain.BlobRef) {
	n.Wait(d)
	n.take(n.Header(refs...))
}

func (n *node) answer(client pool.Client) (pool.Answer, bool) {
	for _, a := range n.Answers() {
		if _, twice := n.answers[a.Client]; twice {
			n.t.Errorf("request %d was answered twice", a.Client)
		}
		n.answers[a.Client] = a
	}
	a, ok := n.answers[client]
	return a, ok
}

// expect checks the heights in a client's receipts. With none, the client must still be waiting.
func (n *node) expect(client pool.Client, heights ...uint64) {
	n.t.Helper()
	a, _ := n.answer(client)
	if a.Err != nil || !slices.EqualFunc(a.Receipts, heights, func(r chain.Receipt, height uint64) bool {
		return r.Height == height && r == net.Receipt(n.Headers[height-1], r.Index)
	}) {
		n.t.Fatalf("request %d got %+v, want receipts of the heights %v", client, a, heights)
	}
}

func (n *node) expectError(client pool.Client, want error) {
	n.t.Helper()
	if a, _ := n.answer(client); !errors.Is(a.Err, want) || a.Receipts != nil {
		n.t.Fatalf("request %d got %+v, want the error %q", client, a, want)
	}
}

func (n *node) expectBlobs(want int) {
	n.t.Helper()
	if n.Blobs() != want {
		n.t.Fatalf("the pool has %d blobs, want %d", n.Blobs(), want)
	}
}

// only returns the one post that can be sent.
func (n *node) only() pool.Ranked {
	n.t.Helper()
	foremost := n.Foremost(n, 1)
	if len(foremost) != 1 {
		n.t.Fatalf("%d posts can be sent", len(foremost))
	}
	return foremost[0]
}

func (n *node) expectNothingToSend() {
	n.t.Helper()
	if foremost := n.Foremost(n, 1); foremost != nil {
		n.t.Fatalf("it would send %v", foremost[0].Refs)
	}
}

func TestAPostEndsWhenAllItsBlobsAreCommittedInItsNamespace(t *testing.T) {
	n := newNode(t)
	client, forgotten := n.post("a", blobs...), n.post("a", blobs...)
	n.Forget(forgotten)
	n.block(pool.Refs("b", blobs)...)
	n.block(refs[1])
	n.expect(client)
	if rest := n.only(); !slices.Equal(rest.Refs, refs[:1]) || !slices.Equal(pool.Refs("a", rest.Pooled.PendingBlobs()), refs[:1]) {
		t.Fatalf("it would send %v", rest.Refs)
	}
	n.block(refs[0])
	n.expect(client, 3, 2)
	n.expect(forgotten)
	n.expectBlobs(0)
}

func TestARepeatGetsItsReceiptsAtOnce(t *testing.T) {
	n := newNode(t)
	n.block(refs...)
	n.expect(n.post("a", blobs...), 1, 1)
	n.expectBlobs(0)
}

func TestAnAncientBlockIsNoAnswer(t *testing.T) {
	n := newNode(t)
	ancient := n.Header(refs...)
	n.Wait(500 * time.Hour)
	client := n.post("a", blobs...)
	n.take(ancient)
	n.expect(client)
	n.expectNothingToSend()
	n.block()
	n.only()
	n.block(refs...)
	n.expect(client, 3, 3)
}

// The node is behind. It meets the block only after the same bytes have been posted again, past the window.
func TestABlockMustBeAnAnswerToTheLastWaiterToo(t *testing.T) {
	n := newNode(t)
	old := n.Header(refs...)
	n.post("a", blobs...)
	n.Wait(net.RetryWindow())
	last := n.post("a", blobs...)
	n.take(old)
	n.expect(last)
	n.expectBlobs(2)
}

// One request came inside the block's retry window and one after it, both before the node had the block.
func TestEachRequestIsAnsweredByItsOwnRetryWindow(t *testing.T) {
	n := newNode(t)
	old, inside := n.Header(refs...), n.post("a", blobs...)
	n.Wait(late)
	after := n.post("a", blobs...)
	n.take(old)
	n.block(refs...)
	n.expect(inside, 1, 1)
	n.expect(after, 2, 2)
}

func TestALaterRequestWithAnOlderSignatureGetsNoReceiptFromBeforeItsWindow(t *testing.T) {
	n := newNode(t)
	n.block()
	old, inside := n.Header(refs...), n.post("a", blobs...)
	n.Wait(late)
	after := n.postSigned(n.Key, 0, "a", blobs...)
	n.take(old)
	n.expect(inside, 2, 2)
	n.expectError(after, pool.ErrSignatureEnded)
}

func TestABatchKeepsItsEarlierReceiptsWhenALaterRequestJoinsIt(t *testing.T) {
	n := newNode(t)
	n.block(refs[0])
	first := n.post("a", blobs...)
	n.Wait(late)
	second := n.post("a", blobs...)
	n.block(refs...)
	n.expect(first, 1, 2)
	n.expect(second, 2, 2)
}

func TestABlockSealedAfterThePostAnswersItHoweverLateItCommits(t *testing.T) {
	n := newNode(t)
	client, h := n.post("a", blobs...), n.Header(refs...)
	n.Wait(2 * net.RetryWindow())
	n.take(h)
	n.expect(client, 1, 1)
	n.expectBlobs(0)
}

// The tip is stale, so the node's signature is one for which the blob is a repeat, although the receipt is too old.
func TestASignatureThatABlockHasUsedIsNotSent(t *testing.T) {
	n := newNode(t)
	n.block(refs[0])
	n.blockAfter(net.RetryWindow() - time.Second)
	n.Wait(2 * time.Second)
	client := n.post("a", blobs...)
	n.expectNothingToSend()
	n.block()
	n.only()
	n.block(refs...)
	n.expect(client, 4, 4)
}

func TestARefusedPostLeavesNothingBehind(t *testing.T) {
	for name, c := range map[string]struct {
		post func(n *node) pool.Client
		want error
	}{
		"a blob twice":      {func(n *node) pool.Client { return n.post("a", blobs[0], blobs[0]) }, pool.ErrInvalid},
		"not a writer":      {func(n *node) pool.Client { return n.post("rollup", blobs...) }, pool.ErrForbidden},
		"dated too far on":  {func(n *node) pool.Client { return n.postSigned(writer, net.PostLead()+ms, "rollup", blobs...) }, pool.ErrMisdated},
		"while catching up": {func(n *node) pool.Client { n.CatchingUp = true; return n.post("rollup", blobs...) }, pool.ErrUnavailable},
		"other blobs than were signed": {func(n *node) pool.Client {
			n.Submit(n, 1, pool.SignedRequest(net.Post(0, refs...), blobs[:1]))
			return 1
		}, pool.ErrInvalid},
		"a change that is not valid": {func(n *node) pool.Client {
			n.Verdicts[blobs[0].Commitment()] = registry.ErrRefused
			return n.post(chain.RegistryNamespace, blobs[0])
		}, registry.ErrRefused},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.expectError(c.post(n), c.want)
			n.expectBlobs(0)
		})
	}
}

// failingDisk is a world whose disk fails during the search for repeats.
type failingDisk struct{ *poststest.World }

func (w failingDisk) Earlier(chain.BlobRef, time.Duration) (chain.Receipt, bool) {
	w.CatchingUp = true
	return chain.Receipt{}, false
}

func TestAPostIsNotTakenForNewBecauseTheDiskHasFailed(t *testing.T) {
	n := newNode(t)
	n.Submit(failingDisk{n.World}, 1, pool.Request{Namespace: "a", Blobs: blobs})
	n.expectError(1, pool.ErrUnavailable)
}

func TestAPostIsSignedAgainOnlyWhileAClientWaits(t *testing.T) {
	n := newNode(t)
	client := n.post("a", blobs...)
	n.block(refs[0])
	n.blockAfter(net.PostLifetime())
	if signed := n.only().Pooled.Signed(); signed.Time != n.Tip().Elapsed || !slices.Equal(signed.Refs, refs[1:]) {
		t.Fatalf("it has signed %v at %v", signed.Refs, signed.Time)
	}
	n.Forget(client)
	n.blockAfter(net.PostLifetime())
	n.expectBlobs(2)
	n.blockAfter(ms)
	n.expectBlobs(0)
}

func TestANodeThatKnowsOfMoreBlocksSignsNothingAgain(t *testing.T) {
	n := newNode(t)
	client := n.post("a", blobs...)
	n.KnowsOfMore = true
	n.blockAfter(net.PostLifetime() + ms)
	n.expectNothingToSend()
	n.KnowsOfMore = false
	n.block()
	n.only()
	n.expect(client)
}

func TestARequestLapsesWithTheSignatureThatItCameWith(t *testing.T) {
	n := newNode(t)
	early, later := n.postSigned(writer, 0, "rollup", blobs...), n.postSigned(writer, 5*time.Second, "rollup", blobs...)
	replayed := n.postSigned(writer, 0, "rollup", blobs...)
	n.blockAfter(net.PostLifetime() - 1500*ms) // the last moment at which a proposer takes it
	n.expect(early)
	n.blockAfter(ms)
	n.expectError(early, pool.ErrSignatureEnded)
	n.expectError(replayed, pool.ErrSignatureEnded)
	n.expect(later)
	n.only()
	n.blockAfter(5*time.Second - ms)
	n.expect(later)
	n.blockAfter(ms)
	n.expectError(later, pool.ErrSignatureEnded)
	n.blockAfter(1499 * ms)
	n.expectBlobs(2)
	n.blockAfter(ms)
	n.expectBlobs(0)
}

// fullBlock commits a block of other posts a second from now.
func (n *node) fullBlock() { n.block(pool.Refs("others", n.NewBlobs(net.MaxBlobs))...) }

// The writer returns a block after it is told. Both the node and its first gateway must always have a signature that keeps the post's place.
func TestAPostInABacklogAlwaysHasASignatureThatLasts(t *testing.T) {
	for _, byWriter := range []bool{false, true} {
		n, returns, handovers := newNode(t), -1, 0
		post := func() pool.Client {
			if byWriter {
				return n.postSigned(writer, n.Tip().Elapsed, "rollup", blobs...)
			}
			return n.post("a", blobs...)
		}
		client, handed := post(), time.Duration(0)
		for block := range 150 {
			if a, ended := n.answer(client); block == returns {
				client = post()
			} else if ended && block > returns {
				if returns = block + 1; !byWriter || a.Err != pool.ErrSignatureEnded {
					t.Fatalf("its client was told %v", a.Err)
				}
			}
			if sent, _ := n.HandOver(n, gateways[:1], 1, 0); len(sent) > 0 {
				handed, handovers = sent[0].Message.Signed.Time, handovers+1
			}
			if waited := n.only().Waited; waited != time.Duration(block)*time.Second || !timing.Outlasts(net.Charter, handed, n.Tip().Elapsed) {
				t.Fatalf("by its writer: %t; after %d blocks it has waited %v, and its gateway has a signature of %v", byWriter, block, waited, handed)
			}
			n.fullBlock()
		}
		if handovers != 3 {
			t.Errorf("by its writer: %t; it was handed over %d times", byWriter, handovers)
		}
	}
}

func TestABlockWithTheOldSignatureAnswersAPostThatWasSignedAgain(t *testing.T) {
	n := newNode(t)
	client := n.post("a", blobs...)
	for n.only().Pooled.Signed().Time == 0 {
		n.fullBlock()
	}
	if n.Tip().Elapsed >= net.PostLifetime() {
		t.Fatal("the old signature has ended")
	}
	signed := n.Signed(n.Key, n.only().Pooled.Signed().Time, refs)
	n.block(refs...)
	n.expect(client, n.Tip().Height, n.Tip().Height)
	if n.expectBlobs(0); len(pool.Uncommitted(n, signed)) > 0 {
		t.Error("the new signature could take another slot")
	}
}

// The post may have left, so these are not the final ErrForbidden.
func TestAPostLapsesWhenItsAuthorLosesTheNamespace(t *testing.T) {
	n := newNode(t)
	own, signed := n.post("a", blobs...), n.postSigned(writer, 0, "rollup", blobs...)
	n.InForce, n.KnowsOfMore = n.InForce.Without("rollup").With(chain.Registration{Name: "a"}), true
	n.block()
	n.expectError(signed, pool.ErrSignatureEnded)
	n.expectNothingToSend()
	n.KnowsOfMore = false
	n.block()
	n.expectError(own, pool.ErrSignatureEnded)
	n.expectBlobs(0)
}

func TestAChangeFailsOnceAnotherHasOvertakenIt(t *testing.T) {
	n := newNode(t)
	change, other := n.post(chain.RegistryNamespace, blobs[0]), n.post("a", blobs[0])
	n.Verdicts[blobs[0].Commitment()] = registry.ErrNotYet
	n.block()
	n.expect(change)
	n.Verdicts[blobs[0].Commitment()] = registry.ErrRefused
	n.blockAfter(late)
	n.expectError(change, registry.ErrRefused)
	n.expect(other)
	n.expectBlobs(1)
}

func TestAFastForwardEndsEveryRequest(t *testing.T) {
	n := newNode(t)
	first, second := n.post("a", blobs...), n.post("b", blobs...)
	n.FastForward()
	n.expectError(first, pool.ErrUnavailable)
	n.expectError(second, pool.ErrUnavailable)
	n.expectBlobs(0)
}

func TestBytesStayForAsLongAsAnyPostHasThem(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs[0])
	n.post("b", blobs[0])
	for i, ns := range []chain.Namespace{"a", "b"} {
		n.block(blobs[0].Ref(ns))
		if _, kept := n.Blob(blobs[0].Commitment()); kept != (i == 0) {
			t.Errorf("after the commit in %s the bytes are kept: %t", ns, kept)
		}
	}
}

func TestTheVersionGrowsWheneverThereMayBeMoreToSend(t *testing.T) {
	n := newNode(t)
	for i, event := range []func(){
		func() { n.post("a", blobs...) },
		func() { n.Commit(n, n.Append(n.Header(refs[0]))) },
		func() { n.Renew(n) },
		func() { n.Disconnected(gateways[0]) },
		func() { n.FastForward() },
	} {
		before := n.Version()
		if event(); n.Version() <= before {
			t.Errorf("event %d left it at %d", i, n.Version())
		}
	}
}

// adopt hands the node some of the blobs that a follower has signed.
func (n *node) adopt(signed chain.VerifiedPost, m wire.Post) *wire.Refusal {
	m.Signed = signed.Signed()
	return n.Adopt(n, signed.Author(), signed, &m)
}

func TestAGatewayTakesAPostOnlyIfBothAgreeOnWhatIsLeftOfIt(t *testing.T) {
	n, signed := newNode(t), net.Post(0, refs...)
	n.adopt(signed, wire.Post{Blobs: blobs[1:]})
	n.block(refs[0])
	n.adopt(signed, wire.Post{Blobs: blobs})
	n.expectBlobs(0)
	n.adopt(signed, wire.Post{Blobs: blobs[1:]})
	n.expectBlobs(1)
}

func TestAGatewayGivesNoRoomToAPostThatIsDatedAhead(t *testing.T) {
	n, bound := newNode(t), 2*net.ClockBound.Duration
	if n.adopt(net.Post(bound+ms, refs...), wire.Post{Blobs: blobs}) != nil {
		t.Error("it was refused for lack of room")
	}
	n.expectBlobs(0)
	n.adopt(net.Post(bound, refs...), wire.Post{Blobs: blobs})
	n.expectBlobs(2)
}

func TestAGatewaySignsAChangeItself(t *testing.T) {
	n, change := newNode(t), pool.Refs(chain.RegistryNamespace, blobs[:1])
	n.adopt(n.Signed(net.Keys[1], 0, change), wire.Post{Blobs: blobs[:1]})
	if author := n.only().Author; author != n.Key.Public() {
		t.Errorf("its author is %s", author)
	}
}

func TestOnlyThePostsFirstArrivalSetsItsAgeAndWhoPushesIt(t *testing.T) {
	for _, backup := range []bool{false, true} {
		n, signed := newNode(t), net.Post(0, refs...)
		n.adopt(signed, wire.Post{Blobs: blobs, Waited: time.Second, Backup: backup})
		n.adopt(signed, wire.Post{Blobs: blobs, Waited: time.Hour, Backup: !backup})
		post := n.only()
		if first, pushes := n.Offer(post.Pooled), !post.Pooled.IsBackup(); post.Waited != time.Second || !first || pushes == backup {
			t.Errorf("as a backup: %t; it has waited %v, is new: %t, is pushed: %t", backup, post.Waited, first, pushes)
		}
		n.adopt(signed, wire.Post{Blobs: blobs})
		if n.Offer(post.Pooled) {
			t.Error("it was pushed again")
		}
	}
}

func TestAGatewayNamesThePostThatItHasNoRoomFor(t *testing.T) {
	n := newNode(t)
	n.flood(1, "a")
	refusal := n.adopt(n.Signed(net.Keys[1], 0, refs), wire.Post{Blobs: blobs})
	if refusal == nil || refusal.ID != order.ID(net.Validators[1].Key, refs) {
		t.Fatalf("it answered %v", refusal)
	}
}

func TestOnlyTheBlobWhoseBlockWasTooOldIsSignedAgain(t *testing.T) {
	n := newNode(t)
	old := n.Header(refs[0])
	n.post("a", blobs...)
	n.Wait(net.RetryWindow())
	client := n.post("a", blobs...)
	n.take(old)
	n.block(refs[1])
	if post := n.only(); !slices.Equal(post.Refs, refs[:1]) || post.Pooled.Signed().Time != n.Tip().Elapsed {
		t.Fatalf("it would send %v", post.Pooled.Signed())
	}
	n.block(refs[0])
	n.expect(client, 3, 2)
}

func TestASignatureIsNotSentOnceABlockThatIsNoAnswerHasUsedIt(t *testing.T) {
	n := newNode(t)
	n.block()
	old := n.Header(refs...)
	n.Wait(net.RetryWindow())
	client := n.postSigned(n.Key, 0, "a", blobs...)
	n.take(old)
	n.expectError(client, pool.ErrSignatureEnded)
}

func TestANewRequestRevivesAPostWhoseSignatureHasEnded(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs...)
	n.KnowsOfMore = true
	n.blockAfter(net.PostLifetime() + ms)
	n.post("a", blobs...)
	n.only()
}

func TestTheRestOfABatchIsSentWithTheSignatureThatItCameWith(t *testing.T) {
	n := newNode(t)
	n.block(pool.Refs("rollup", blobs[:1])...)
	n.postSigned(writer, 0, "rollup", blobs...)
	n.only()
}

// clockAhead is a node whose date is beyond the retry window of every block.
type clockAhead struct{ *node }

func (w clockAhead) Clock() chain.Time { return w.Time.Add(late) }

func TestABlockThatLookedTooOldByAWrongClockAnswersAPostOnceTheClockIsRight(t *testing.T) {
	n := newNode(t)
	client := n.post("a", blobs...)
	n.Wait(time.Second)
	n.Commit(clockAhead{n}, n.Append(n.Header(refs...)))
	n.expect(client)
	n.Renew(n)
	n.expect(client, 1, 1)
	n.expectBlobs(0)
}
