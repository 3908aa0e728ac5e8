package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// The proxy's archive stores such an ancestor whenever a run of its headers ends beyond a boundary.
func TestAStoredAncestorMakesNoTrueBlockOfARetiredCharterCountAsGivenUp(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, retired := n.Add(), n.Network
		n.Amend(chaintest.ReplaceAll("a"))
		time.Sleep(3 * time.Second)
		c, first := connectAfresh(n, nil, node), retired.Successor().From
		last := must(c.Block(ctx, first-1))
		ancestors := must(c.Ancestors(ctx, must(c.Block(ctx, first)), first-2))
		if err := c.CheckKept(ctx, ancestors[0]); err != nil {
			t.Fatal(err)
		}
		if err := c.CheckKept(ctx, last); err != nil {
			t.Errorf("of the first charter's true last block it says: %v", err)
		}
	})
}
