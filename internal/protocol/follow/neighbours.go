package follow

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// neighbours is how many other followers a follower dials. About as many dial it.
const neighbours = 4

// Neighbours is the part of a [Seeker] that finds other followers to pull slices from.
//
// Its gateways draw them by lot from their own followers, so nobody needs a list of them all, and Byzantine nodes
// cannot choose whom a follower turns to. The gateways take turns, and each names at most half, in case it is one.
type Neighbours struct {
	links *linkSet

	asked   *link // nil unless an answer is due
	askAt   time.Time
	pauses  limit.Backoff
	turn    int
	dropped map[chain.PublicKey]time.Time // when
}

// Keys returns the neighbours that are connected.
func (n *Neighbours) Keys() (keys []chain.PublicKey) {
	for _, l := range n.links.active {
		if l.metAt != nil && l.state != connecting {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// Drop has a neighbour replaced, since it brings no slices or has no room.
func (n *Neighbours) Drop(key chain.PublicKey, now time.Time) {
	maps.DeleteFunc(n.dropped, func(_ chain.PublicKey, at time.Time) bool { return now.Sub(at) > timing.GatewayDisfavour })
	if l := find(n.links.active, key); l != nil {
		l.metAt, n.dropped[key] = nil, now
	}
}

// count returns how many neighbours a gateway has named, or with nil all gateways.
func (n *Neighbours) count(by *link) (count int) {
	for _, l := range n.links.active {
		if l.metAt != nil && (by == nil || l.metAt == by) {
			count++
		}
	}
	return count
}

// seek asks the next gateway while neighbours are missing. It asks ever more seldom, since there may be no more.
func (n *Neighbours) seek(now time.Time) {
	if now.Before(n.askAt) {
		return
	}
	if n.count(nil) >= neighbours {
		n.pauses = limit.Backoff{}
		return
	}
	gateways := n.links.answering(now)
	if slices.ContainsFunc(gateways, func(l *link) bool { return !l.far }) {
		gateways = slices.DeleteFunc(gateways, func(l *link) bool { return l.far })
	}
	if len(gateways) > 0 {
		n.turn++
		n.asked, n.askAt = gateways[n.turn%len(gateways)], now.Add(n.pauses.Next(timing.IdleTick, timing.RepairWithin))
		n.links.net.Send(&wire.WantNeighbours{}, n.asked.Key)
	}
}

// Meet dials some of the followers that a gateway has named in answer.
func (n *Neighbours) Meet(from chain.PublicKey, m *wire.Neighbours, now time.Time) {
	gateway, most := n.asked, neighbours
	if gateway == nil || gateway.Key != from {
		return
	}
	if n.asked = nil; len(n.links.answering(now)) > 1 {
		most /= 2
	}
	for _, c := range m.Contacts {
		l := n.links.linkTo(c)
		isNew := l.metAt == nil && !l.gateway && c.Key != n.links.self.Key && now.Sub(n.dropped[c.Key]) > timing.GatewayDisfavour
		if isNew && n.count(nil) < neighbours && n.count(gateway) < most {
			n.links.dial(l, now).metAt = gateway
		}
	}
}

// OnWantNeighbours names some followers of the asker's region. An asker from afar may be alone in its own, so it is told of others too.
func (f *Feeder) OnWantNeighbours(asker *peers.Peer) {
	if asker.IsValidator() || !asker.TakeAnswer(f.env.Now()) {
		return
	}
	var near, far []wire.Contact
	all := f.peers.All()
	for _, i := range f.env.Rand.Perm(len(all)) {
		switch p := all[i]; {
		case p == asker || p.IsValidator() || p.Height()+timing.MaxLag < f.heights.Tip().Height:
		case p.Region == asker.Region:
			near = append(near, p.Contact)
		case !asker.Near():
			far = append(far, p.Contact)
		}
	}
	if len(near) == 0 {
		near = far
	}
	f.env.Send(&wire.Neighbours{Contacts: near[:min(len(near), wire.MaxNeighbours)]}, asker.Key)
}
