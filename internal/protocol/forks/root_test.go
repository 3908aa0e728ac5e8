package forks

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// The chain needs this node, so no later commit can come.
func TestTheKeptBlockVouchesForThoseOfEarlierCharters(t *testing.T) {
	n := chaintest.New(4)
	blocks, next := n.Amend(n.Anchor(), chaintest.ReplaceAll("a"))
	kept := next.Block(blocks[len(blocks)-1].Header().Anchor(), "")
	env, _ := hosttest.New(t, next, chain.PublicKey{1})
	g := NewGuard(env, peers.NewTable(env), NewOrder(next.Charter, 1, kept.Certified, 0, nil))
	var below []chain.Outline
	for _, b := range blocks {
		below = append(below, b.Header().Outline())
	}
	if !g.Choose() || !g.Doubts(blocks[0].Proof()) {
		t.Fatal("it believes a block before the headers link it to the kept one", env.Err())
	}
	if err := env.Store.Backfill(below); err != nil || !g.Accept(blocks[0].Certified) {
		t.Error("it refuses an ancestor of the kept block", err)
	}
}
