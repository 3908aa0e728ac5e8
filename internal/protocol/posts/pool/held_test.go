package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAHeldPostStaysHereAndKeepsItsAgeUntilItsClientReturns(t *testing.T) {
	n := newNode(t)
	first := n.post("a", blobs[0])
	n.Dismiss(n)
	n.expectError(first, pool.ErrStalled)
	n.blockAfter(2 * time.Minute) // Its signature has ended.
	n.blockAfter(3 * time.Second)
	if n.expectBlobs(1); len(n.Foremost(n, 1)) > 0 {
		t.Error("it is sent on with nobody waiting")
	}
	again := n.post("a", blobs[0])
	if waited := n.only().Waited; waited != 123*time.Second {
		t.Errorf("it has waited %v", waited)
	}
	n.block(refs[0])
	n.expect(again, 3)
}

func TestAHeldPostWhoseClientDoesNotReturnGoesOnOnlyIfItHadLeft(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs[0])
	n.Offer(n.only().Pooled)
	n.post("a", blobs[1])
	n.Dismiss(n)
	for range 4 {
		n.block()
		n.expectBlobs(2)
	}
	n.block()
	if n.expectBlobs(1); n.only().Refs[0] != refs[0] {
		t.Error("the wrong post is left")
	}
}

func TestAPostThatFoundNoRoomInAStallKeepsItsAgeToo(t *testing.T) {
	n := newNode(t)
	for i := range 12 * net.MaxBlobs {
		n.post("a", chaintest.Blob([]byte{byte(i)}))
		n.Dismiss(n)
	}
	n.expectError(n.post("a", blobs[0]), pool.ErrOverloaded)
	for range 10 {
		n.block()
	}
	if n.post("a", blobs[0]); n.only().Waited != 10*time.Second {
		t.Errorf("it has waited %v", n.only().Waited)
	}
}

// A rollup's post that is not remembered loses its age, and counts toward its share once more each time that it is made.
func TestNoFloodInAStallMakesANodeForgetTheAgeOfARollupsPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, flood := range map[string]func(*node, chain.Blob){
		"a client's": func(n *node, junk chain.Blob) { n.post("junk", junk) },
		"a follower's": func(n *node, junk chain.Blob) {
			n.adopt(n.Signed(net.Keys[1], 0, pool.Refs("junk", []chain.Blob{junk})), wire.Post{Blobs: []chain.Blob{junk}})
		},
	} {
		n := newNode(t)
		n.Dismiss(n)
		for _, junk := range n.NewBlobs(5000) {
			flood(n, junk)
		}
		n.postSigned(writer, 0, "rollup", blobs[0])
		n.Dismiss(n)
		n.blockAfter(2 * time.Minute)
		for range 5 {
			n.block()
		}
		if n.postSigned(writer, n.Tip().Elapsed, "rollup", blobs[0]); n.only().Waited != 125*time.Second {
			t.Errorf("after %s flood it has waited %v", name, n.only().Waited)
		}
	}
}

func TestAStallHoldsOnlyAPostThatClientsAloneWaitFor(t *testing.T) {
	handOver := func(n *node) { n.adopt(n.Signed(n.Key, 0, refs), wire.Post{Blobs: blobs}) }
	for name, c := range map[string]struct {
		play func(*node)
		held bool
	}{
		"a client waits":          {func(n *node) { n.post("a", blobs...) }, true},
		"it has given up":         {func(n *node) { n.Forget(n.post("a", blobs...)) }, false},
		"a follower came earlier": {func(n *node) { handOver(n); n.post("a", blobs...) }, false},
		"a follower came later":   {func(n *node) { n.post("a", blobs...); handOver(n) }, false},
	} {
		n := newNode(t)
		c.play(n)
		if n.Dismiss(n); (n.Foremost(n, 1) == nil) != c.held {
			t.Errorf("%s: it is held: %t", name, !c.held)
		}
	}
}

func TestAPostThatHadLeftIsLikeAnyOtherOnceItsHoldIsOver(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs...)
	n.Offer(n.only().Pooled)
	n.Dismiss(n)
	for range 5 {
		n.block()
	}
	if n.block(refs[0]); n.only().Refs[0] != refs[1] {
		t.Error("the rest of the batch is not sent")
	}
}

// lapse lets every signature end, and every hold.
func (n *node) lapse() {
	n.blockAfter(2 * time.Minute)
	n.blockAfter(5 * time.Second)
	n.expectBlobs(0)
}

// isRemembered posts a blob to an empty pool, and reports whether it has an age already.
func (n *node) isRemembered(blob chain.Blob) bool {
	n.post("a", blob)
	defer n.FastForward()
	return n.only().Waited > 0
}

func TestTheAgeOfAPostWhoseSignatureHasEndedIsRememberedForAWhile(t *testing.T) {
	for after, want := range map[time.Duration]bool{timing.RememberAgesFor - ms: true, timing.RememberAgesFor: false} {
		n := newNode(t)
		n.Forget(n.post("a", blobs[0]))
		n.lapse()
		if n.blockAfter(after); n.isRemembered(blobs[0]) != want {
			t.Errorf("after %v it is remembered: %t", after, !want)
		}
	}
}

func TestNoAgeIsRememberedOfAFollowersPostOrOfOneThatCameAfterTheStall(t *testing.T) {
	n := newNode(t)
	n.Dismiss(n)
	n.adopt(n.Signed(n.Key, 0, refs[:1]), wire.Post{Blobs: blobs[:1]})
	n.block()
	n.post("a", blobs[1])
	n.FastForward()
	if n.block(); n.isRemembered(blobs[0]) || n.isRemembered(blobs[1]) {
		t.Fail()
	}
}

func TestOnlySoManyAgesAreRememberedAndEachRequestInAStallRenewsOne(t *testing.T) {
	const room = 4096
	n := newNode(t)
	n.Dismiss(n)
	posted := n.NewBlobs(room + 1)
	for _, blob := range posted {
		n.post("a", blob)
	}
	n.FastForward()
	if n.block(); !n.isRemembered(posted[room-1]) || n.isRemembered(posted[room]) {
		t.Errorf("it does not remember just the first %d", room)
	}
	n.Dismiss(n)
	n.isRemembered(posted[0])
	if n.blockAfter(timing.RememberAgesFor); !n.isRemembered(posted[0]) || n.isRemembered(posted[1]) {
		t.Error("it does not remember just the one that was made again")
	}
}

func TestAPostThatWasSentAwayKeepsItsAgeHoweverItLeavesThePool(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs[0])
	n.Dismiss(n)
	n.FastForward()
	if n.block(); !n.isRemembered(blobs[0]) {
		t.Fail()
	}
}
