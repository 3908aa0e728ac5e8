package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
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
