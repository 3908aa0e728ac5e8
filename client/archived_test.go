package client_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

// The stored block 2 has the certificate of block 9, which is above all that the client has seen.
func TestAStoredBlockWithALaterCertificateProvesTheHeightsBetween(t *testing.T) {
	n := chaintest.New(4)
	var old, again []chain.Certified // the same headers, certified before and after an order
	for parent := n.Anchor(); len(old) < 9; parent = old[len(old)-1].Header().Anchor() {
		old = append(old, n.Block(parent, "a").Certified)
	}
	n.Era = 5
	for _, block := range old {
		again = append(again, n.Commit(block.Header()).Certified)
	}
	stored := again[8]
	for i := 7; i >= 1; i-- {
		stored = must(stored.Parent(old[i].Header()))
	}
	c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{"http://node.test"}}))
	c.IsOverruled(again[3])
	c.IsOverruled(stored)
	if !c.IsProvedBy(old[5], func(a chain.Ancestor) *chain.Header { return old[a.Height-1].Header() }) {
		t.Error("block 6 is not proved")
	}
}
