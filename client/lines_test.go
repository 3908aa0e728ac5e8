package client_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestTrueBlocksAroundTwoBoundariesAreKeptInWhateverOrderTheyAreShown(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		var blocks []chain.Certified
		for _, name := range []string{"a", "b"} {
			retired := n.Network
			n.Amend(chaintest.ReplaceAll(name))
			time.Sleep(5 * time.Second)
			c, first := connectAfresh(n, nil, node), retired.Successor().From
			for height := first - 2; height <= first+2; height++ {
				block := must(c.Block(ctx, height))
				blocks = append(append(blocks, block), must(c.Ancestors(ctx, block, first-4))...)
			}
		}
		for seed := range uint64(20) {
			c := connectAfresh(n, nil, node)
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(blocks)) {
				if err := c.CheckKept(ctx, blocks[i]); err != nil {
					t.Fatalf("seed %d: block %d with the certificate of %d: %v", seed, blocks[i].Header().Height, blocks[i].Certificate().Height, err)
				}
			}
		}
	})
}
