package handover_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/charterdir"
)

// twoOrders returns a charter that an order has voided, and a later order that keeps a block above its announcement.
// Between the two, each heir has a charter.
func twoOrders(n *chaintest.Network, heirs ...string) (void *chain.Charter, second forks.Order) {
	orderFor := func(era chain.Era, kept chain.Block) forks.Order {
		o := forks.NewOrder(n.Charter, era, kept.Certified, 0, nil)
		o.Order = n.SignOrder(n.OperatorKey, o.Order)
		n.Obey(o.Order)
		n.Era = era
		return o
	}
	tip := n.Block(n.Anchor(), "")
	_, abandoned := n.Amend(tip.Header().Anchor(), chaintest.ReplaceAll("a"))
	orderFor(1, tip)
	for _, name := range heirs {
		var blocks []chain.Block
		blocks, n = n.Amend(tip.Header().Anchor(), chaintest.ReplaceAll(name))
		tip = blocks[len(blocks)-1]
	}
	for range 5 {
		tip = n.Block(tip.Header().Anchor(), "")
	}
	return abandoned.Charter, orderFor(2, tip)
}

func (f *follower) isOffered(ch *chain.Charter) {
	f.mustHear(f.liar, standingOf(ch, 1))
	f.mustHear(f.liar, &wire.Charters{Links: []chain.Link{ch.Link()}})
}

// talkTo passes on what two followers send their honest peers, and returns the order for which the first one stops, if any.
func (f *follower) talkTo(other *follower) forks.Order {
	for range 4 {
		for _, m := range f.Take(f.honest) {
			other.mustHear(other.honest, m)
		}
		for _, m := range other.Take(other.honest) {
			if stop, ok := errors.AsType[*forks.Superseded](f.hears(f.honest, m)); ok {
				return stop.By
			}
		}
	}
	return forks.Order{}
}

func TestANodeUnderTheLastOrderTakesNoCharterThatAnEarlierOneVoided(t *testing.T) {
	n := chaintest.New(4)
	void, second := twoOrders(n)
	f := startUnder(t, n, second, vfs.NewMem())
	if f.isOffered(void); f.genesis.NewestCharter().Number > 0 {
		t.Error("it has taken it")
	}
}

func TestAnEmptyNodeGetsRidOfACharterThatAnEarlierOrderVoided(t *testing.T) {
	for _, heirs := range [][]string{nil, {"b"}, {"b", "c"}} {
		n := chaintest.New(4)
		void, second := twoOrders(n, heirs...)
		veteran, empty := vfs.NewMem(), vfs.NewMem()
		if dir, err := charterdir.Open(veteran, n.Genesis, "charters"); err != nil || dir.Keep(n.Genesis) != nil {
			t.Fatal("the charters are not kept", err)
		}
		f := startUnder(t, n, forks.Order{}, empty)
		if f.isOffered(void); f.genesis.NewestCharter().ID != void.ID {
			t.Fatal("it has not taken the charter")
		}
		obeyed := f.talkTo(startUnder(t, n, second, veteran))
		if obeyed.Era != second.Era || len(f.Banned) > 0 {
			t.Fatalf("with the charters %v it obeys order %d, or has banned %v", heirs, obeyed.Era, f.Banned)
		}
		if obeyed.Impose(f.genesis); f.genesis.NewestCharter().ID != n.NewestCharter().ID {
			t.Errorf("with the charters %v it does not go by the chain's newest", heirs)
		}
		if heirs == nil && startUnder(t, n, obeyed, empty).genesis.NewestCharter().Number > 0 {
			t.Error("it still has the charter")
		}
	}
}
