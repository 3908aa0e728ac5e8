package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// inParts is a node whose testimonies have the heads of the first two validators, and one more in a part of its own.
type inParts struct {
	api.Backend
	third  int
	signed chain.Hash // in place of that part's path
}

func (b inParts) Testify(ctx context.Context, nonce chain.Hash) (chain.Testimony, bool) {
	first, _ := b.Backend.Testify(ctx, nonce)
	second, ok := b.Backend.Testify(ctx, chain.Join(nonce, b.signed))
	return chain.Testimony{Heads: first.Heads[:2], More: []chain.Testimony{{Path: []chain.Hash{{1}}, Heads: second.Heads[b.third:][:1]}}}, ok
}

func TestATestimonyInPartsNeedsAQuorumOfSignersOfItsNonce(t *testing.T) {
	for parts, holds := range map[inParts]bool{{nil, 2, chain.Hash{1}}: true, {nil, 1, chain.Hash{1}}: false, {nil, 2, chain.Hash{2}}: false} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node := n.Add(func(c *api.Config) { c.Backend = inParts{c.Backend, parts.third, parts.signed} })
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			if _, err := connect(n, nil, node).Post(ctx, "a", []byte("x")); (err == nil) != holds {
				t.Errorf("with %+v: %v", parts, err)
			}
		})
	}
}
