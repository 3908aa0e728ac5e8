package peers_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

func TestANearPeerIsCheaperThanAFarOneAndThenAFollowerThanAValidator(t *testing.T) {
	n := chaintest.New(3)
	env, _ := hosttest.New(t, n, n.Validators[0].Key)
	table, last := peers.NewTable(env), -1
	for _, c := range []wire.Contact{
		{Key: chain.PublicKey{1}}, {Key: n.Validators[1].Key}, {Key: chain.PublicKey{2}, Region: "far"}, {Key: n.Validators[2].Key, Region: "far"},
	} {
		cost := table.Add(c).Cost()
		if cost <= last {
			t.Errorf("%+v costs %d, and the one before it %d", c, cost, last)
		}
		last = cost
	}
}

func TestFarValidatorsAreSentAMessageFirst(t *testing.T) {
	n := chaintest.New(6)
	env, _ := hosttest.New(t, n, n.Validators[0].Key)
	table := peers.NewTable(env)
	for _, index := range []int{5, 4, 3, 2, 1} {
		table.Add(wire.Contact{Key: n.Validators[index].Key, Region: []string{1: "", "b", "a", "", "b"}[index]})
	}
	validators := peers.NewValidators(env, table, nil)
	validators.Refresh()
	var order []int
	for _, p := range validators.All() {
		order = append(order, p.Index())
	}
	if !slices.Equal(order, []int{3, 2, 5, 1, 4}) {
		t.Errorf("the order is %v", order)
	}
}
