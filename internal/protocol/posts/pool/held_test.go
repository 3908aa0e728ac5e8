package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestAHeldPostStaysHereAndKeepsItsAgeUntilItsClientReturns(t *testing.T) {
	n := newNode(t)
	first := n.post("a", blobs[0])
	n.Dismiss()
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
	n.Dismiss()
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
		n.Dismiss()
	}
	n.expectError(n.post("a", blobs[0]), pool.ErrOverloaded)
	for range 10 {
		n.block()
	}
	if n.post("a", blobs[0]); n.only().Waited != 10*time.Second {
		t.Errorf("it has waited %v", n.only().Waited)
	}
}
