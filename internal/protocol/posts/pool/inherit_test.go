package pool_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestALightAccountIsNotRefusedForTheFewBlocksAfterABoundary(t *testing.T) {
	for name, key := range map[string]chain.PrivateKey{"with the same key": net.Keys[0], "with a new one": net.Keys[1]} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			for range 20 {
				blobs := n.NewBlobs(3)
				n.post("a", blobs...)
				n.block(pool.Refs("a", blobs)...)
			}
			last := n.Pool
			n.Key, n.Pool = key, pool.New(net.Charter, key.Public())
			n.Inherit(last)
			for range 3 {
				n.post("a", n.NewBlobs(1)...)
			}
			for range 5 {
				n.block(pool.Refs("b", n.NewBlobs(6))...)
			}
			if answer, refused := n.answer(n.post("a", n.NewBlobs(1)...)); refused {
				t.Errorf("with three posts waiting: %v", answer.Err)
			}
		})
	}
}
