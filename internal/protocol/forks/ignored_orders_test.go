package forks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

func TestASignedCopyOfAnUnsignedOrderIsTakenAndPassedOn(t *testing.T) {
	n := chaintest.New(4)
	blocks := branch(n, 0)
	env, h := hosttest.New(t, n, chain.PublicKey{1}, blocks[1:6]...)
	order, table := NewOrder(n.Charter, 40, blocks[5].Certified, 0, nil), peers.NewTable(env)
	g := NewGuard(env, table, order)
	order.Order = n.SignOrder(n.OperatorKey, order.Order)
	if err := g.OnOrder(order.Message()); err != nil {
		t.Fatal(err)
	} else if errors.As(env.Err(), new(*Superseded)) {
		return // Its node stores the copy, and starts again with it.
	}
	peer := table.Add(wire.Contact{Key: n.Validators[1].Key})
	g.Greet(peer)
	if !slices.ContainsFunc(h.Sent[peer.Key], func(m wire.Message) bool { _, isOrder := m.(*wire.Order); return isOrder }) {
		t.Error("the node keeps the unsigned order")
	}
}

// The validators have gone back to backups, and so cannot know that their charter has expired.
func TestANodeThatRefusesADeepOrderStopsServingOnceAQuorumCommitsUnderIt(t *testing.T) {
	brief := func(p *chain.Params) { p.Retention.Duration = time.Second }
	old, restored := chaintest.New(4, brief), chaintest.New(4, brief)
	kept := old.Block(old.Anchor(), "a")
	blocks, n := old.Amend(kept.Header().Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
	for tip := blocks[len(blocks)-1].Header(); !old.HasExpiredBy(tip.Height, tip.Uptime); tip = blocks[len(blocks)-1].Header() {
		blocks = append(blocks, n.Block(tip.Anchor(), "a"))
	}
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, slices.Insert(blocks, 0, kept)...)
	g := NewGuard(env, peers.NewTable(env), Order{})

	restored.Era = 40
	order := NewOrder(restored.Charter, restored.Era, kept.Certified, 0, nil)
	order.Order = restored.SignOrder(restored.OperatorKey, order.Order)
	if err := g.OnOrder(order.Message()); err != nil {
		t.Fatal(err)
	}
	if g.Accept(restored.Block(kept.Header().Anchor(), "a").Certified); env.Err() == nil && g.IsOnChosenBranch() {
		t.Error("the node serves given-up blocks, although it has the operator's order and a commit of its era")
	}
}

// Those blocks are above the first height of a charter that the order has voided, and the commit comes before the order.
func TestALaterCommitUnderARefusedOrderCountsOnlyWithThatOrder(t *testing.T) {
	brief := func(p *chain.Params) { p.Retention.Duration = time.Second }
	old, restored := chaintest.New(1, brief), chaintest.New(1, brief)
	blocks, n := old.Amend(old.Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
	for n.LastExpiry().IsZero() {
		blocks = append(blocks, n.Block(blocks[len(blocks)-1].Header().Anchor(), "a"))
	}
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, blocks...)
	g := NewGuard(env, peers.NewTable(env), Order{})
	restored.Era = 40
	servesAfter := func(commit chain.Proof) bool {
		if certified, err := g.Certify(commit); err == nil && g.IsNews(commit) {
			g.Accept(certified)
		}
		return g.IsOnChosenBranch()
	}
	if !servesAfter(*restored.CommitAt(2)) || !servesAfter(*restored.CommitAt(500)) {
		t.Fatal("retired keys alone have stopped the node")
	}
	order := NewOrder(restored.Charter, restored.Era, chain.Certified{}, 0, nil)
	order.Order = restored.SignOrder(restored.OperatorKey, order.Order)
	if err := g.OnOrder(order.Message()); err != nil || !g.IsOnChosenBranch() {
		t.Fatalf("the order alone has stopped the node: %v", err)
	} else if servesAfter(*restored.CommitAt(500)) {
		t.Error("the node serves given-up blocks")
	}
}
