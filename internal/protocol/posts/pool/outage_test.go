package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// sendAway has clients post so many blobs in a stall. Afterwards the node has only their ages.
func (n *node) sendAway(ns chain.Namespace, count int) []chain.Blob {
	posted := n.NewBlobs(count)
	for _, blob := range posted {
		n.post(ns, blob)
		n.Dismiss(n)
		n.Wait(300 * ms)
	}
	n.FastForward()
	n.block()
	return posted
}

func TestABacklogThatIsLargerThanThePoolDrainsOldestFirst(t *testing.T) {
	n := newNode(t)
	backlog := n.sendAway("a", 180)
	clients := make([]pool.Client, len(backlog))
	for next := 0; next < len(backlog); next += net.MaxBlobs {
		for i := len(backlog) - 1; i >= next; i-- { // The oldest is always the last to return.
			if _, ended := n.answer(clients[i]); ended || clients[i] == 0 {
				clients[i] = n.post("a", backlog[i])
			}
			if n.Blobs() > 8*net.MaxBlobs {
				t.Fatalf("the pool has grown to %d blobs", n.Blobs())
			}
		}
		var block []chain.BlobRef
		for i, r := range n.Foremost(n, 1) {
			if block = append(block, r.Refs...); r.Refs[0] != backlog[next+i].Ref("a") {
				t.Fatalf("post %d of the backlog has lost its place", next+i)
			}
		}
		n.block(block...)
	}
}

func TestYoungerPostsDoNotUseTheRationOfOneFromAnOutage(t *testing.T) {
	n := newNode(t)
	backlog := n.sendAway("a", 3)
	n.post("a", backlog[1])
	n.Offer(n.only().Pooled)
	n.ration()
	n.expectError(n.post("a", backlog[2]), pool.ErrOverloaded)
	n.expect(n.post("a", backlog[0]))
}

func TestOnlyAYoungerPostOfTheSameNameThatHasNotLeftGivesUpItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		ns          chain.Namespace
		left, letIn bool
	}{"the same name": {"a", false, true}, "another name": {"b", false, false}, "they have left": {"a", true, false}} {
		n := newNode(t)
		old := n.sendAway("a", 1)
		n.post("a", n.NewBlobs(1)...)
		n.Offer(n.only().Pooled)
		n.fill(n.Key, c.ns)
		n.fill(n.Key, "a")
		if c.left {
			for _, r := range n.Foremost(n, 24) {
				n.Offer(r.Pooled)
			}
		} else if c.ns != "a" {
			for _, r := range n.Foremost(n, 24) {
				if r.Refs[0].Namespace == "a" {
					n.Offer(r.Pooled)
				}
			}
		}
		before := n.Blobs()
		if _, refused := n.answer(n.post("a", old...)); refused == c.letIn || n.Blobs() != before {
			t.Errorf("%s: it was refused: %t, and %d blobs have become %d", name, refused, before, n.Blobs())
		}
	}
}

func TestAnAgeThatAClientClaimsWinsNoRoom(t *testing.T) {
	n := newNode(t)
	n.Dismiss(n)
	honest := n.NewBlobs(8 * net.MaxBlobs)
	for _, blob := range honest {
		n.post("a", blob)
	}
	n.FastForward()
	n.Wait(time.Second)
	n.submit(pool.Request{Namespace: "a", Blobs: blobs[:1], Waited: time.Minute})
	n.Dismiss(n)
	n.FastForward()
	n.block()
	for _, blob := range honest {
		n.post("a", blob)
	}
	n.expectError(n.post("a", blobs[0]), pool.ErrOverloaded)
}

func TestAnOvertakenPostFromAnOutageIsHandedOverAgainWhenItsGatewaysWereFull(t *testing.T) {
	n := newNode(t)
	backlog, gateways := n.sendAway("a", 2), []chain.PublicKey{net.Keys[1].Public()}
	n.post("a", backlog[1])
	n.HandOver(n, gateways, 1, 0)
	oldest := n.post("a", backlog[0])
	n.HandOver(n, gateways, 1, 0)
	n.refused(order.ID(n.Key.Public(), pool.Refs("a", backlog[:1])), gateways[0], gateways)
	n.expect(oldest)
	if handed, _ := n.HandOver(n, gateways, 1, 0); len(handed) > 0 {
		t.Error("it is handed over again before a block has made room")
	}
	n.block(backlog[1].Ref("a"))
	if handed, _ := n.HandOver(n, gateways, 1, 0); len(handed) != 1 {
		t.Errorf("%d posts are handed over after the block", len(handed))
	}
}
