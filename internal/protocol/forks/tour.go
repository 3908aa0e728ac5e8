package forks

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// A node has room for only some followers, so a tour visits so many nodes at a time. A visit covers a handshake across the world.
const (
	visitsAtOnce = 16
	visitLength  = 3 * time.Second
)

// tour lets an [Uptake] end. Only a node's own session shows that it has the order, and the members of an undone charter
// are followers again, with sessions to just a few nodes. So they and the validators call each other in turn, until the era has a block.
//
// It stands between the replica and its host, so that it never hangs up a peer that the replica has dialed.
type tour struct {
	host.Host
	stops    []wire.Contact
	next     int
	visiting []chain.PublicKey
	leaveAt  time.Time
	dialed   map[chain.PublicKey]bool // by the replica
}

// newTour returns nil unless the order outruns some charters, and this node is a member of one of those or a validator.
func newTour(env *host.Env, outrun []*chain.Charter, contacts []wire.Contact) *tour {
	isMember := func(ch *chain.Charter) bool { return ch.IndexOf(ch.LastKey(env.Self.Key)) >= 0 }
	if len(outrun) == 0 || !env.IsValidator() && !slices.ContainsFunc(outrun, isMember) {
		return nil
	}
	t := &tour{Host: env.Host, dialed: map[chain.PublicKey]bool{}, leaveAt: env.Now().Add(visitLength)}
	names := map[string]bool{env.Self.Name: true} // A member goes by its key in force, and not by one that the order has voided.
	for _, ch := range append([]*chain.Charter{env.Charter}, outrun...) {
		for _, v := range ch.Validators {
			stop := wire.Contact{Key: v.Key, Name: v.Name}
			if i := slices.IndexFunc(contacts, func(c wire.Contact) bool { return c.Key == v.Key }); i >= 0 {
				stop = contacts[i]
			}
			if !names[v.Name] {
				names[v.Name], t.stops = true, append(t.stops, stop)
			}
		}
	}
	t.next = int(env.Self.Key[0]) // Tours begin at different stops.
	env.Host = t
	return t
}

func (t *tour) Dial(c wire.Contact) {
	t.dialed[c.Key] = true
	t.Host.Dial(c)
}

func (t *tour) Hangup(key chain.PublicKey) {
	delete(t.dialed, key)
	t.Host.Hangup(key)
}

// tend ends the visits that have had their time. While the tour is needed, it calls the next nodes that have no session.
func (t *tour) tend(env *host.Env, sessions *peers.Table, isNeeded bool) {
	if !isNeeded && t.visiting == nil || !env.DueOrWake(t.leaveAt) {
		return
	}
	left := t.visiting
	t.visiting, t.leaveAt = nil, env.Now().Add(visitLength)
	for i := 0; isNeeded && i < len(t.stops) && len(t.visiting) < visitsAtOnce; i++ {
		stop := t.stops[t.next%len(t.stops)]
		if t.next++; !t.dialed[stop.Key] && sessions.Get(stop.Key) == nil {
			t.visiting = append(t.visiting, stop.Key)
			t.Host.Dial(stop)
		}
	}
	for _, key := range left {
		if !t.dialed[key] && !slices.Contains(t.visiting, key) {
			t.Host.Hangup(key)
		}
	}
	env.WakeAt(t.leaveAt)
}

// Tour has the node call those that must see its order, or show it theirs. It must come before the replica dials anybody.
func (u *Uptake) Tour(env *host.Env, contacts []wire.Contact) {
	u.tour = newTour(env, u.known, contacts)
}
