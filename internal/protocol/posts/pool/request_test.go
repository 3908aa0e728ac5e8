package pool_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func (n *node) postAs(sender string) pool.Client {
	return n.submit(pool.Request{Namespace: "a", Blobs: blobs, Sender: sender, Released: func() {}})
}

func (n *node) expectReleased(want ...pool.Client) {
	n.t.Helper()
	if got := n.Released(); !slices.Equal(got, want) {
		n.t.Errorf("it has released %v, and not %v", got, want)
	}
}

func TestARequestIsReleasedOnlyWhenItsPostLeavesThePool(t *testing.T) {
	for how, leave := range map[string]func(*node){
		"it is committed":    func(n *node) { n.block(refs...) },
		"its signature ends": func(n *node) { n.blockAfter(late) },
		"the node jumps":     func(n *node) { n.FastForward() },
	} {
		t.Run(how, func(t *testing.T) {
			n := newNode(t)
			client := n.postAs("one")
			n.Forget(client)
			n.block()
			n.expectReleased()
			leave(n)
			n.expectReleased(client)
			n.block()
			n.expectReleased()
		})
	}
}

func TestARepeatOfASavedPostIsReleasedAtOnce(t *testing.T) {
	n := newNode(t)
	n.block(refs...)
	n.expectReleased(n.postAs("one"))
}

func TestASendersRepeatTakesThePlaceOfItsEarlierRequest(t *testing.T) {
	n := newNode(t)
	first, other := n.postAs("one"), n.postAs("other")
	n.Dismiss(n)
	n.expectReleased()
	second := n.postAs("one")
	n.expectReleased(first)
	n.block(refs...)
	n.expectReleased(second, other)
}
