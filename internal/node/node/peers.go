package node

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/roster"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func (n *node) newRoster() *roster.Roster {
	return roster.New(roster.Config{
		Genesis: n.home.Genesis, Self: n.network.Self(), Version: version.String(), Contacts: n.home.Contacts(),
		Silence: n.network.Silence, Now: monotonic.Now,
	})
}

// reviewRoster keeps the roster current, and logs who is down when that has changed, at most once in a while.
func (n *node) reviewRoster(ctx context.Context) error {
	var logged []string
	for loggedAt := monotonic.Now(); sleep(ctx, monotonic.UntilBeat(timing.IdleTick)); {
		n.roster.Review()
		if down := n.roster.Down(); !slices.Equal(down, logged) && monotonic.Now().Sub(loggedAt) >= reportEvery {
			n.log.Info("the validators that are down have changed", "count", len(down), "down", strings.Join(down, ","))
			logged, loggedAt = down, monotonic.Now()
		}
	}
	return nil
}

// Send adds the roster's report to the replica's heartbeats, and keeps those of followers for the [pulse].
func (h host) Send(m wire.Message, to ...chain.PublicKey) {
	if heartbeat, ok := m.(*wire.Heartbeat); ok {
		stamped := *heartbeat
		stamped.Absences, m = h.node.roster.Absences(), &stamped
		for _, key := range to {
			if h.node.inForce.Load().IndexOf(key) < 0 {
				h.node.pulse.note(&stamped, key, monotonic.Now())
			}
		}
	}
	h.Network.Send(m, to...)
}

func (n *node) Peers() client.Peers {
	return n.roster.Peers(n.Clock().Time, n.store.Bounds().Tip.Height)
}

var validatorUp = prometheus.NewDesc("validator_up", "1 for a validator that is up as this node sees it, 0 for one that is down, and absent if it cannot tell.", []string{"validator"}, nil)

// rosterMetrics is a [prometheus.Collector].
type rosterMetrics struct{ node *node }

func (rosterMetrics) Describe(to chan<- *prometheus.Desc) { to <- validatorUp }

func (r rosterMetrics) Collect(to chan<- prometheus.Metric) {
	for _, v := range r.node.Peers().Validators {
		if v.State != client.Unknown {
			to <- prometheus.MustNewConstMetric(validatorUp, prometheus.GaugeValue, float64(one(v.State == client.Up)), v.Name)
		}
	}
}
