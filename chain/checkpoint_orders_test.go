package chain_test

import (
	"encoding/binary"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestACheckpointFromBeforeOrdersWereKeptStillOpens(t *testing.T) {
	n := chaintest.New(1)
	_, next := n.Amend(n.Anchor(), func(*chain.Motion) {})
	genesis, link, g := n.Genesis.Hash(), next.Link().Append(nil), n.Copy()
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(genesis[:], 1), 0)
	c, err := chain.DecodeCheckpoint(append(binary.BigEndian.AppendUint32(data, uint32(len(link))), link...))
	if err != nil || g.Recall(c) != nil || g.NewestCharter().ID != next.ID {
		t.Errorf("its charter is lost: %v", err)
	}
}

func TestAStoredOrderOfAReplacedOperatorTakesNoKnownCharterBack(t *testing.T) {
	n, heir := chaintest.New(1), chaintest.Key("heir")
	kept := n.Block(n.Anchor(), "").Header()
	_, next := n.Amend(kept.Anchor(), func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, kept.Anchor())) })
	for _, header := range []*chain.Header{nil, kept} {
		order := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: kept.Height, Hash: kept.Hash()})
		err := n.Recall(chain.Checkpoint{Genesis: n.Genesis.Hash(), Orders: chain.Orders{order}, Kept: header})
		if err != nil || len(n.Orders()) > 0 || n.NewestCharter() != next.Charter {
			t.Errorf("the order counts: %v", err)
		}
	}
}

func TestABlocksFateIsUnknownWithoutTheOrderThatEndedItsEra(t *testing.T) {
	orders := chain.Orders{{Era: 1, Height: 10}, {Era: 2, Height: 30, Branch: 1}}
	if with, without := orders.Fate(0, 20), orders[1:].Fate(0, 20); with != chain.GivenUp || without != chain.FateUnknown {
		t.Errorf("it is %d with that order, and %d without", with, without)
	}
}
