package chain_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestTheOperatorWhoHasSignedAnOrderCanResumeUnderIt(t *testing.T) {
	n, heir := chaintest.New(1), chaintest.Key("heir")
	parent := n.Block(n.Anchor(), "").Header().Anchor()
	blocks, next := n.Amend(parent, func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, parent)) })
	takes := func(ch *chain.Charter, key chain.PrivateKey) bool {
		return ch.VerifyResume(n.SignResume(key, chain.Resume{})) == nil
	}
	if takes(n.Charter, heir) || takes(next.Charter, n.OperatorKey) {
		t.Error("without an order, a charter takes another operator's word")
	}
	kept := blocks[2].Header()
	n.ObeyKeeping(n.SignOrder(heir, chain.Order{Era: 1, Height: kept.Height, Hash: kept.Hash()}), kept)
	if !takes(n.Charter, heir) || !takes(n.Charter, n.OperatorKey) {
		t.Error("while the change is pending at the kept block, an operator is refused")
	}
	if takes(next.Charter, n.OperatorKey) {
		t.Error("the replaced operator can resume")
	}
}
