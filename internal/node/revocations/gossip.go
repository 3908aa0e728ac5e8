// Package revocations passes on the revocations whose blocks an order has given up.
//
// The chain's registry lacks them, and the order is drafted on a node that may never have seen them. So each node
// that has kept such a registry shows it to its peers, until the registry in force has all of its revoked keys.
package revocations

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// maxClaimed is how many keys one registry can revoke.
const maxClaimed = chain.MaxBlobSize / len(chain.PublicKey{})

// Gossip is one node's part in that. It is not safe for concurrent use.
type Gossip struct {
	genesis  *chain.Genesis
	era      chain.Era
	send     func(wire.Message, ...chain.PublicKey)
	keyUnder func(*chain.Charter) chain.PrivateKey // this node's network key

	vouchers map[chain.Hash]vouchers // of the kept registries

	kept    []*chain.Registry // of earlier eras
	inForce *chain.Registry
	peers   map[chain.PublicKey]*peer
}

// peer is the other side of a session.
type peer struct {
	shown   []*chain.Registry
	charter uint64            // the newest that both sides are known to have
	claimed []chain.PublicKey // that a validator has shown as revoked, without the present operator's signature
}

// NewGossip returns the Gossip of a node that has kept some registries, and goes by the order of an era.
func NewGossip(genesis *chain.Genesis, era chain.Era, kept []*chain.Registry, keyUnder func(*chain.Charter) chain.PrivateKey, send func(wire.Message, ...chain.PublicKey)) *Gossip {
	kept = slices.DeleteFunc(slices.Clone(kept), func(r *chain.Registry) bool { return r.Era >= era })
	return &Gossip{genesis: genesis, era: era, send: send, keyUnder: keyUnder, vouchers: map[chain.Hash]vouchers{}, kept: kept, inForce: &genesis.FirstRegistry, peers: map[chain.PublicKey]*peer{}}
}

// Follow takes the latest registry of the chain.
func (g *Gossip) Follow(inForce *chain.Registry) {
	g.inForce = inForce
	g.showAll()
}

// Connected notes a new session.
func (g *Gossip) Connected(key chain.PublicKey) {
	g.peers[key] = &peer{}
	g.show(key)
}

// Disconnected notes the end of a session.
func (g *Gossip) Disconnected(key chain.PublicKey) { delete(g.peers, key) }

// OnStanding shows a peer everything again once it has this node's charters, since it may not have known the operator.
func (g *Gossip) OnStanding(from chain.PublicKey, m *wire.Standing) {
	if p, newest := g.peers[from], g.genesis.NewestCharter().Number; p != nil && p.charter < newest && m.Newest >= newest {
		p.charter, p.shown = newest, nil
		g.show(from)
	}
}

// Receive takes a peer's registry, and reports whether it is genuine and new. The node must then keep and enforce it.
func (g *Gossip) Receive(from chain.PublicKey, m *wire.Revocations) bool {
	r := m.Registry
	if g.peers[from] == nil || r.Era >= g.era { // One of the present era counts once it is committed.
		return false
	}
	news := slices.DeleteFunc(slices.Clone(r.Revoked), g.knows)
	if len(news) == 0 {
		g.onVouchers(from, m)
		return false
	}
	if g.needsVouchers(r) {
		charter := g.genesis.NewestCharter()
		shown := vouchers(nil).with(charter, m)
		if !g.isVouchedFor(from, news) && !shown.includeHonest(charter) || g.genesis.VerifyRevocations(r) != nil {
			return false
		}
		g.vouchers[r.Hash()] = shown
	}
	g.kept = append(g.kept, r)
	g.showAll()
	return true
}

// needsVouchers reports whether a registry lacks the present operator's signature. The key of a replaced one may be in other hands.
func (g *Gossip) needsVouchers(r *chain.Registry) bool {
	return errors.Is(g.genesis.NewestCharter().VerifyRegistry(r), chain.ErrSignature)
}

// onVouchers takes those of a registry whose keys this node knows to be revoked, and passes them on once they are enough.
func (g *Gossip) onVouchers(from chain.PublicKey, m *wire.Revocations) {
	if len(m.Vouchers) == 0 {
		return
	}
	charter, hash := g.genesis.NewestCharter(), m.Registry.Hash()
	i := slices.IndexFunc(g.kept, func(r *chain.Registry) bool { return r.Hash() == hash })
	if i < 0 {
		g.onAnotherRegistry(from, m)
		return
	}
	if g.vouchers[hash].includeHonest(charter) {
		return
	}
	if g.vouchers[hash] = g.vouchers[hash].with(charter, m); g.vouchers[hash].includeHonest(charter) {
		for _, p := range g.peers {
			p.shown = slices.DeleteFunc(p.shown, func(r *chain.Registry) bool { return r == g.kept[i] })
		}
		g.showAll()
	}
}

// onAnotherRegistry is for one that this node has not kept. Too few validators may have kept any one, so each vouches for the others'.
// And a follower may get enough vouchers only for another than its own, which it then passes on too.
func (g *Gossip) onAnotherRegistry(from chain.PublicKey, m *wire.Revocations) {
	charter, r := g.genesis.NewestCharter(), m.Registry
	if !vouchers(m.Vouchers).includeHonest(charter) {
		if charter.IndexOf(from) < 0 {
			return
		}
		if own := vouchers(nil).signing(charter, g.keyUnder(charter), r.Hash()); len(own) > 0 {
			g.send(&wire.Revocations{Registry: r, Vouchers: own}, from)
		}
		return
	}
	unproved := slices.Clone(r.Revoked)
	for _, kept := range g.kept {
		if g.vouchers[kept.Hash()].includeHonest(charter) {
			unproved = slices.DeleteFunc(unproved, kept.IsRevoked)
		}
	}
	if len(unproved) == 0 {
		return
	}
	if shown := vouchers(nil).with(charter, m); shown.includeHonest(charter) && g.genesis.VerifyRevocations(r) == nil {
		g.kept, g.vouchers[r.Hash()] = append(g.kept, r), shown
		g.showAll()
	}
}

// message returns what shows a kept registry.
func (g *Gossip) message(r *chain.Registry) *wire.Revocations {
	if !g.needsVouchers(r) {
		return &wire.Revocations{Registry: r}
	}
	charter, hash := g.genesis.NewestCharter(), r.Hash()
	g.vouchers[hash] = g.vouchers[hash].signing(charter, g.keyUnder(charter), hash)
	return &wire.Revocations{Registry: r, Vouchers: g.vouchers[hash]}
}

func (g *Gossip) knows(key chain.PublicKey) bool {
	return g.genesis.WasRevoked(key) || slices.ContainsFunc(g.kept, func(r *chain.Registry) bool { return r.IsRevoked(key) })
}

// isVouchedFor notes a peer's word that some keys are revoked, and reports whether an honest validator has given it for each.
func (g *Gossip) isVouchedFor(from chain.PublicKey, keys []chain.PublicKey) bool {
	charter, p := g.genesis.NewestCharter(), g.peers[from]
	if charter.IndexOf(from) < 0 || len(p.claimed) > maxClaimed {
		return false
	}
	p.claimed = chain.SortKeys(slices.Concat(p.claimed, keys))
	return !slices.ContainsFunc(keys, func(key chain.PublicKey) bool {
		var power uint64
		for _, v := range charter.Validators {
			if p := g.peers[v.Key]; p != nil && (&chain.Registry{Revoked: p.claimed}).IsRevoked(key) {
				power += v.Power
			}
		}
		return !charter.IncludesHonest(power)
	})
}

func (g *Gossip) showAll() {
	for key := range g.peers {
		g.show(key)
	}
}

func (g *Gossip) show(to chain.PublicKey) {
	p := g.peers[to]
	for _, r := range g.kept {
		if !slices.Contains(p.shown, r) && slices.ContainsFunc(r.Revoked, func(key chain.PublicKey) bool { return !g.inForce.IsRevoked(key) }) {
			p.shown = append(p.shown, r)
			g.send(g.message(r), to)
		}
	}
}
