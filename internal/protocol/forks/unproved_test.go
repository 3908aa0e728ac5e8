package forks

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// No peer passes an unsigned order on, so the follower sees only a commit of its era.
func TestAfterAnUnsignedOrderAnOverlookedNodeStopsNoFollower(t *testing.T) {
	bug, n := known.Open(t, 5030, "the follower has stopped"), chaintest.New(4)
	chosen, abandoned := branch(n, 0), branch(n, 5)
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, chosen[1:6]...)
	g := NewGuard(env, peers.NewTable(env), Order{})
	n.Era = 1
	g.Accept(n.Block(chosen[5].Header().Anchor(), "a").Certified)
	if g.Accept(abandoned[5].Certified); env.Err() != nil {
		bug.Errorf("the follower has stopped: %v", env.Err())
	}
}

// An order from a peer comes without the hashes of its block's ancestors.
func TestACutOffNodeWithAPeersOrderServesTheChosenBlocksThatItHas(t *testing.T) {
	bug, n := known.Open(t, 5050, "withholds"), chaintest.New(4)
	chosen := branch(n, 0)
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, chosen[1:6]...)
	g := NewGuard(env, peers.NewTable(env), NewOrder(n.Charter, 1, chosen[10].Certified, 0, nil))
	if !g.Choose() {
		t.Fatal(env.Err())
	} else if !g.IsOnChosenBranch() {
		bug.Error("the node withholds its five sound blocks")
	}
}
