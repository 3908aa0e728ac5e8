package swarm

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// No follower says that it has a slice, as in a region that lags.
func TestADealerAmongManyLeavesTheNearbyFollowersToTheOthers(t *testing.T) {
	usual := network
	t.Cleanup(func() { network = usual })
	network = chaintest.New(16, func(p *chain.Params) { p.Pace, p.MaxBlobs = chain.Eager, 256 })
	schedule := proposers.New(network.Charter)
	dealer, other := schedule.Order(2).Proposer(0), 0
	for other == dealer || other == schedule.Order(1).Proposer(0) {
		other++
	}
	for name, c := range map[string]struct {
		self, region int
		pull         wire.Pull
		shows        bool
	}{
		"a dealer among 16":            {dealer, 16, wire.Pull{From: wire.Gateway}, false},
		"a dealer among 8":             {dealer, 8, wire.Pull{From: wire.Gateway}, true},
		"another validator":            {other, 16, wire.Pull{From: wire.Gateway}, true},
		"a dealer to one that starves": {dealer, 16, wire.Pull{From: wire.Gateway, Starved: true}, true},
	} {
		r := newRig(t, network.Validators[c.self].Key)
		for i, v := range network.Validators[:c.region] {
			if i != c.self {
				r.table.Add(wire.Contact{Key: v.Key})
			}
		}
		r.hear("follower", &c.pull)
		r.inventory.ReceiveRow(threeSlices)
		for range 20 {
			r.wait(50 * time.Millisecond)
		}
		if shown := r.shown("follower"); (shown != 0) != c.shows {
			t.Errorf("%s shows the slices %b", name, shown)
		}
	}
}
