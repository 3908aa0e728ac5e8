package forks

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Uptake keeps an era from beginning while the blocks that its order gives up could still go on. The new era's quorum need share
// no member with those of a later charter. So a quorum of that charter must have the order too, or the operator must say that the rest have stopped.
// The rest then have under a third of its power, and cannot vouch for a validator that is restored from before the order.
//
// An unsigned order waits for no peer: no peer shows it, and no key may be left for the operator's word.
type Uptake struct {
	order     chain.Order
	signsFrom time.Time                    // when the waiting time ends, which every order has
	holders   map[*chain.Charter]chain.Set // of the order, in each charter in which they are no quorum yet
}

func newUptake(env *host.Env, order chain.Order) Uptake {
	u := Uptake{order: order, signsFrom: env.Now().Add(timing.OrderWait), holders: map[*chain.Charter]chain.Set{}}
	if order.IsSigned() {
		for _, ch := range env.Charter.Outrunning(order) {
			u.holders[ch] = nil
		}
	}
	u.Note(env.Self.Key, order)
	return u
}

// Note takes the order that a node goes by.
func (u *Uptake) Note(node chain.PublicKey, order chain.Order) {
	for ch, holders := range u.holders {
		if i := ch.IndexOf(ch.LastKey(node)); i >= 0 && order == u.order {
			holders.Add(i)
		}
		if u.holders[ch] = holders; ch.IsQuorum(ch.Power(holders)) {
			delete(u.holders, ch)
		}
	}
}

// Excuse takes the operator's word that the others have the order, or will not run again without it.
func (u *Uptake) Excuse() { clear(u.holders) }

// Uptake returns that of the last order.
func (g *Guard) Uptake() *Uptake { return &g.uptake }

// Unreached names the validators that may still go on with the given-up blocks. While there are any, the era does not begin.
func (g *Guard) Unreached() (names []string) {
	if g.claimed >= g.order.Era {
		return nil
	}
	for ch, holders := range g.uptake.holders {
		for i, v := range ch.Validators {
			if !holders.Has(i) {
				names = append(names, v.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
