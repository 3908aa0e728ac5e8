package forks

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Uptake keeps an era from beginning while the blocks that its order gives up could still go on. The new era's quorum need share
// no member with those of a later charter. So a quorum of that charter must have the order too.
// The rest then have under a third of its power, and cannot vouch for a validator that is restored from before the order.
//
// A charter's quorum is sure to have an honest member that knows the next charter, but none that knows the one after. So a peer
// does not count while it waits for a later charter that this node never saw. By induction the era then waits for all that have begun.
// A liar can only keep itself from being counted, as it can by silence.
//
// An unsigned order is shown by its hash. Nothing overrides the wait, since nobody can tell a destroyed validator from one that is cut off.
type Uptake struct {
	order     chain.Order
	hash      chain.Hash
	signsFrom time.Time // when the waiting time ends, which every order has
	isPartial bool      // see [Order.IsPartial]
	known     []*chain.Charter
	waits     []*wait // for those in which the order's holders are no quorum yet
	told      int     // how many there were when all peers last heard of them
	tour      *tour   // or nil
}

// wait has the members of a charter that have shown the order.
type wait struct {
	charter *chain.Charter
	holders chain.Set // that count
	waiting chain.Set // that may wait for a later charter, unless they are holders by now
}

func newUptake(env *host.Env, order Order) Uptake {
	u := Uptake{order: order.Order, isPartial: order.IsPartial, hash: sha256.Sum256(order.Append(nil)), signsFrom: env.Now().Add(timing.OrderWait)}
	if order.Era > 0 {
		u.known = env.Charter.Outrunning(order.Order, order.Undone...)
	}
	for _, ch := range u.known {
		u.waits = append(u.waits, &wait{charter: ch})
	}
	u.Note(env.Self.Key, &wire.Order{Order: u.order, Uptake: new(wire.Uptake)})
	u.told = len(u.waits)
	return u
}

// Note takes the order that a node goes by.
func (u *Uptake) Note(node chain.PublicKey, m *wire.Order) {
	if m.Order != u.order && (m.Uptake == nil || m.Uptake.Of != u.hash) {
		return
	}
	for _, w := range u.waits {
		isLater := func(a wire.Awaited) bool {
			return a.Number > w.charter.Number && !slices.ContainsFunc(u.known, func(ch *chain.Charter) bool { return ch.ID == a.ID })
		}
		switch i := w.charter.IndexOf(w.charter.LastKey(node)); {
		case i < 0:
		case m.Uptake == nil || slices.ContainsFunc(m.Uptake.Awaited, isLater):
			w.waiting.Add(i)
		default:
			w.holders.Add(i)
		}
	}
	u.waits = slices.DeleteFunc(u.waits, func(w *wait) bool { return w.charter.IsQuorum(w.charter.Power(w.holders)) })
}

// IsPartial reports whether this node cannot know whom its era must wait for, since a peer has given it only part of the order.
func (u *Uptake) IsPartial() bool { return u.isPartial }

// Uptake returns that of the last order.
func (g *Guard) Uptake() *Uptake { return &g.uptake }

// message shows the order, and says what this node still waits for.
func (u *Uptake) message(order Order) *wire.Order {
	var awaited []wire.Awaited
	for _, w := range u.waits {
		follows := func(next *wait) bool {
			return next.charter.Number > 0 && next.charter.Link().Header.Charter.InForce == w.charter.ID
		}
		if !slices.ContainsFunc(u.waits, follows) {
			awaited = append(awaited, wire.Awaited{Number: w.charter.Number, ID: w.charter.ID})
		}
	}
	m := new(wire.Order)
	if order.IsSigned() {
		m = order.Message()
	}
	if len(awaited) <= wire.MaxAwaited {
		m.Uptake = &wire.Uptake{Awaited: awaited, Of: u.hash}
	}
	return m
}

// tell tells the peers when this node waits for fewer charters, since they may count it now.
func (u *Uptake) tell(g *Guard) {
	if u.told == len(u.waits) {
		return
	}
	u.told = len(u.waits)
	m := u.message(g.order)
	for _, p := range g.peers.All() {
		g.env.Send(m, p.Key)
	}
}

// Unreached names the validators that may still go on with the given-up blocks. While there are any, the era does not begin.
func (g *Guard) Unreached() (names []string) {
	if g.claimed >= g.order.Era {
		return nil
	}
	if g.uptake.isPartial {
		return []string{"the validators that only the rest of the order names"}
	}
	for _, w := range g.uptake.waits {
		for i, v := range w.charter.Validators {
			if w.holders.Has(i) {
				continue
			} else if w.waiting.Has(i) {
				names = append(names, "the later validators that "+v.Name+" knows of")
			} else {
				names = append(names, v.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
