package main

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func TestResumeGoesByTheCharterThatTheNodesOrderReturnsTo(t *testing.T) {
	n := chaintest.New(4)
	kept := n.Block(n.Anchor(), "a").Header()
	_, void := n.Amend(kept.Anchor(), chaintest.ReplaceAll("a"))
	n.Reach(void.From + 1)
	status := client.Status{
		Height: kept.Height, Order: n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: kept.Height, Hash: kept.Hash()}),
		Wait: &client.Wait{Starts: []client.WaitingStart{{Name: "v002", Nonce: "1"}}},
	}
	if order, err := orderToResume(n.Genesis, status); err != nil || !order.Names(chain.Start{Validator: 2, Nonce: 1}) {
		t.Errorf("it would sign %v: %v", order, err)
	}
	if n.NewestCharter() != void.Charter {
		t.Error("the checkpoint has lost a charter on one node's word")
	}
}
