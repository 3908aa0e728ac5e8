package forks

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

func signedOrder(n *chaintest.Network, era chain.Era, kept chain.Block) Order {
	o := NewOrder(n.Charter, era, kept.Certified, 0, nil)
	o.Order = n.SignOrder(n.OperatorKey, o.Order)
	o.Impose(n.Genesis)
	return o
}

func TestAPeerHoldsTheOrderOnlyOnceItAwaitsNoUnknownCharter(t *testing.T) {
	n := chaintest.New(4)
	kept, grow := n.Block(n.Anchor(), "a"), func(m *chain.Motion) { m.MaxBlobs++ }
	blocks, first := n.Amend(kept.Header().Anchor(), grow)
	_, second := first.Amend(blocks[len(blocks)-1].Header().Anchor(), grow)
	order := signedOrder(n, 40, kept)
	env, h := hosttest.New(t, n, n.Validators[0].Key, kept)
	table := peers.NewTable(env)
	g, peer := NewGuard(env, table, order), table.Add(wire.Contact{Key: chain.PublicKey{1}})
	hears := func(validator int, awaited ...wire.Awaited) {
		g.Uptake().Note(n.Validators[validator].Key, &wire.Order{Order: order.Order, Uptake: &wire.Uptake{Awaited: awaited}})
	}
	mustHaveTold := func(want ...wire.Awaited) {
		t.Helper()
		if sent := h.Sent[peer.Key]; len(sent) == 0 || !slices.Equal(sent[0].(*wire.Order).Uptake.Awaited, want) {
			t.Errorf("the peer was not told that %v is awaited", want)
		}
		clear(h.Sent)
	}
	known := wire.Awaited{Number: 2, ID: second.ID}
	g.Greet(peer)
	mustHaveTold(known)

	hears(1, known)
	hears(2, known, wire.Awaited{Number: 3, ID: chain.Hash{3}})
	g.Uptake().Note(n.Validators[3].Key, order.Message()) // as from 1.0.0
	if names := g.Unreached(); len(names) != 2 {
		t.Fatalf("it waits for %q", names)
	}

	hears(2, wire.Awaited{Number: 2, ID: chain.Hash{2}}) // This one can follow only the first.
	g.ShowInTurn()
	if g.Unreached() != nil {
		mustHaveTold(wire.Awaited{Number: 1, ID: first.ID})
	} else {
		t.Fatal("it does not wait for a rival of the second charter")
	}

	hears(2)
	g.ShowInTurn()
	if mustHaveTold(); g.Unreached() != nil {
		t.Errorf("one peer of four holds it up: it waits for %q", g.Unreached())
	}
}

func TestAnOrderThatUndoesAnOrderWaitsForTheCharterOfThatEra(t *testing.T) {
	n := chaintest.New(4)
	early := n.Block(n.Anchor(), "a")
	blocks, next := n.Amend(early.Header().Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
	late := next.Block(blocks[len(blocks)-1].Header().Anchor(), "a")
	if awaited := n.Outrunning(signedOrder(next, 39, late).Order); awaited != nil {
		t.Fatalf("an order that undoes no charter waits for %d", len(awaited))
	}
	signedOrder(n, 40, early)
	if awaited := n.Outrunning(signedOrder(next, 41, late).Order); !slices.Equal(awaited, []*chain.Charter{n.Charter}) {
		t.Errorf("it waits for %d charters, and not for the first alone", len(awaited))
	}
}

func TestAnOrderBringsTheOrdersThatItUndoesToANodeThatMissedThem(t *testing.T) {
	n := chaintest.New(4)
	early := n.Block(n.Anchor(), "a")
	blocks, next := n.Amend(early.Header().Anchor(), chaintest.ReplaceAll("a", "b", "c", "d"))
	late := next.Block(blocks[len(blocks)-1].Header().Anchor(), "a")
	missed := n.SignOrder(n.OperatorKey, NewOrder(n.Charter, 40, early.Certified, 0, nil).Order)
	unsigned := missed
	unsigned.Signature = chain.Signature{}
	order := signedOrder(next, 41, late)
	for _, undone := range []chain.Order{missed, unsigned} {
		order.Undone = []chain.Order{undone}
		order.Sign(next.Genesis, next.OperatorKey)
		forged := order.Message()
		forged.Annex = new(next.SignAnnex(n.Keys[0], order.Order, *order.Annex))
		if _, err := VerifyOrder(next.Charter, forged); err == nil {
			t.Error("a validator's list is taken")
		}
		heard, err := VerifyOrder(next.Charter, order.Message())
		if err != nil {
			t.Fatal(err)
		}
		env, _ := hosttest.New(t, next, next.Validators[0].Key)
		if names := NewGuard(env, peers.NewTable(env), heard).Unreached(); len(names) != 4 {
			t.Errorf("it waits for %q", names)
		}
	}
}
