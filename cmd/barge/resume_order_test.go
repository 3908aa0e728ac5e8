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
	waiting := client.Status{Name: "v000", Height: 100, Order: chain.Order{Era: 2}, Wait: &client.Wait{}}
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
		err := checkNothingIsLost(waiting, []client.Status{waiting, c.other}, lastReceipt{height: c.height})
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want the refusal %q", name, err, c.refusal)
		}
	}
}

func TestResumeTakesAReceiptAboveTheTipOnlyByTheHashOfTheLock(t *testing.T) {
	tip, locked, other := chain.Hash{1}, chain.Hash{2}, chain.Hash{3}
	for name, c := range map[string]struct {
		wait    client.Wait
		last    lastReceipt
		refusal string
	}{
		"the locked block":         {client.Wait{Locked: locked}, lastReceipt{101, locked}, ""},
		"its height alone":         {client.Wait{Locked: locked}, lastReceipt{height: 101}, "as --hash"},
		"another block there":      {client.Wait{Locked: locked}, lastReceipt{101, other}, "Giving up"},
		"the block after the lock": {client.Wait{Locked: locked}, lastReceipt{102, locked}, "Giving up"},
		"no lock":                  {client.Wait{}, lastReceipt{101, locked}, "Giving up"},
		"the tip":                  {client.Wait{}, lastReceipt{100, tip}, ""},
		"another block at the tip": {client.Wait{}, lastReceipt{100, other}, "Giving up"},
		"restored validators":      {client.Wait{Restored: true}, lastReceipt{100, tip}, "Giving up"},
	} {
		err := checkNothingIsLost(client.Status{Height: 100, Hash: tip, Wait: &c.wait}, nil, c.last)
		if (err == nil) != (c.refusal == "") || err != nil && (!strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), "Giving up") != (c.refusal == "Giving up")) {
			t.Errorf("%s: got %v, want the refusal %q", name, err, c.refusal)
		}
	}
}

func TestResumeSaysThatTheOrderMayHaveGivenTheReceiptUp(t *testing.T) {
	waiting := client.Status{Height: 100, Order: chain.Order{Era: 2, Height: 100}, Wait: &client.Wait{}}
	if err := checkNothingIsLost(waiting, nil, lastReceipt{height: 130}); err == nil || !strings.Contains(err.Error(), "leave out --height") {
		t.Errorf("it ends with %v", err)
	}
}

func TestResumeHeedsWhatALaggingFollowerHasCertified(t *testing.T) {
	for _, c := range []struct {
		certified uint64
		locked    chain.Hash
		refuses   bool
	}{{100, chain.Hash{}, false}, {101, chain.Hash{}, true}, {101, chain.Hash{1}, false}, {102, chain.Hash{1}, true}} {
		waiting, follower := client.Status{Height: 100, Wait: &client.Wait{Locked: c.locked}}, client.Status{Height: 90, CertifiedHeight: c.certified}
		if err := checkNothingIsLost(waiting, []client.Status{waiting, follower}, lastReceipt{}); (err != nil) != c.refuses {
			t.Errorf("with %+v it ends with %v", c, err)
		}
	}
}
