package pool_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAPostCountsAsDroppedOnlyIfNoBacklogAccountsForItsWait(t *testing.T) {
	for name, c := range map[string]struct {
		own, others chain.Namespace
		count       int
		dropped     bool
	}{
		"an empty block":                       {"a", "b", 0, false},
		"a block with room":                    {"a", "b", 1, true},
		"the commons behind the commons":       {"a", "b", net.MaxBlobs, false},
		"a rollup behind the commons":          {"rollup", "b", net.MaxBlobs, true},
		"a rollup behind its other entry node": {"rollup", "rollup", net.MaxBlobs, false},
	} {
		n := newNode(t)
		if c.own == "rollup" {
			n.postSigned(writer, 0, c.own, blobs[0])
		} else {
			n.post(c.own, blobs[0])
		}
		for _, gateway := range gateways[:2] { // Each new one has its time.
			n.HandOver(n, []chain.PublicKey{gateway}, 1, 0)
			if n.blockAfter(2*timing.Transfer(net.Charter) - ms); n.Drop.Take() {
				t.Errorf("%s: the post could not have reached this block", name)
			}
			if n.block(pool.Refs(c.others, n.NewBlobs(c.count))...); n.Drop.Take() != c.dropped || n.Drop.Take() {
				t.Errorf("%s: want %t, once", name, c.dropped)
			}
		}
	}
}
