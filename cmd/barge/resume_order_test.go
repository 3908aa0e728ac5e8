package main

import (
	"strings"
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

func TestResumeRefusesToGoOnBelowABlockThatIsKnown(t *testing.T) {
	waiting := client.Status{Name: "v000", Height: 100, Order: chain.Order{Era: 2}}
	for name, c := range map[string]struct {
		other   client.Status
		height  uint64
		refusal string
	}{
		"the last receipt's block": {other: waiting, height: 100},
		"a later receipt":          {other: waiting, height: 101, refusal: "lacks block 101 of --height"},
		"a node that is ahead":     {other: client.Status{Name: "f000", Height: 101, Order: waiting.Order}, refusal: "f000 has block 101"},
		"given-up blocks":          {other: client.Status{Height: 101, Order: chain.Order{Era: 1}}},
		"another chain":            {other: client.Status{Height: 101, Order: waiting.Order, GenesisHash: chain.Hash{1}}},
	} {
		err := checkNothingIsLost(waiting, []client.Status{waiting, c.other}, c.height)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want the refusal %q", name, err, c.refusal)
		}
	}
}
