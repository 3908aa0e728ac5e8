package signer

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestASignerDropsACharterThatAnOrderWhichItMissedHasVoided(t *testing.T) {
	for heirs := range 3 {
		b := newBooth(t)
		other := &chaintest.Network{Charter: b.Copy().CharterAt(1), Keys: b.Keys, OperatorKey: b.OperatorKey}
		_, void := other.Amend(other.Anchor(), chaintest.ReplaceAll("gone"))
		if reply := b.ask(&Request{Links: [][]byte{void.Link().Append(nil)}}); reply.Newest != 1 {
			t.Fatal("it has not learned the charter", reply.Refusal)
		}
		n := b.Network
		n.Era = 1
		tip := n.Block(n.Block(n.Anchor(), "").Header().Anchor(), "")
		for range heirs {
			blocks, next := n.Amend(tip.Header().Anchor(), func(m *chain.Motion) { m.Validators[1].Power++ })
			tip, n = blocks[len(blocks)-1], next
		}
		order := n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Height: tip.Header().Height, Hash: tip.Hash()})
		n.ObeyKeeping(order, tip.Header())
		s, _, err := NewRemote(b, func() *chain.Proof { return new(tip.Proof()) }).Open(n.Charter, 0, order)
		if err == nil {
			_, err = s.Vote(chain.Position{Height: order.Height + 1, Step: chain.Prevote}, chain.Hash{})
		}
		if err != nil {
			t.Errorf("with %d charters between the orders: %v", heirs, err)
		}
	}
}
