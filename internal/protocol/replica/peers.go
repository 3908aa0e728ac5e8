package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// peer is one session.
type peer struct {
	wire.Contact
	validator int // its index, or -1
	near      bool
	heard     time.Time
	early     []earlyMessage
	syncTurn  uint64 // the last that it had at our syncServer

	// Requests that cost us more than they cost the peer are rationed.
	answers, blobs, relays, follows allowance
}

func (p *peer) isValidator() bool { return p.validator >= 0 }

// cost says how dear a peer is to ask for help: a far one more than a near one,
// and then a validator more than a follower.
func (p *peer) cost() (cost int) {
	if !p.near {
		cost += 2
	}
	if p.isValidator() {
		cost++
	}
	return cost
}

// allowance is a token bucket. The zero value is full.
type allowance struct{ fullAt time.Time }

// take spends a token if there is one. The bucket holds burst and refills one each every.
func (a *allowance) take(now time.Time, every time.Duration, burst int) bool {
	return a.spend(now, every, every*time.Duration(burst))
}

// spend is take for things of unequal cost, which is the time that it takes to earn them.
func (a *allowance) spend(now time.Time, cost, limit time.Duration) bool {
	debt := max(0, a.fullAt.Sub(now)) + cost
	if debt > limit {
		return false
	}
	a.fullAt = now.Add(debt)
	return true
}

func (r *Replica) mayAnswer(p *peer) bool {
	return p.answers.take(r.host.Now(), 50*time.Millisecond, 20)
}

// Connected starts a session with an authenticated peer.
func (r *Replica) Connected(c wire.Contact) {
	r.Disconnected(c.Key)
	p := &peer{Contact: c, validator: r.genesis.IndexOf(c.Key), near: c.Region == r.self.Region, heard: r.host.Now()}
	r.peers, r.byKey[c.Key] = append(r.peers, p), p
	r.syncer.AddPeer(c.Key, p.cost())
	r.host.Send(r.heartbeat(), c.Key)
	r.role.connected(p)
}

// Disconnected ends a session.
func (r *Replica) Disconnected(key chain.PublicKey) {
	p := r.byKey[key]
	if p == nil {
		return
	}
	delete(r.byKey, key)
	r.peers = slices.DeleteFunc(r.peers, func(other *peer) bool { return other == p })
	r.syncer.RemovePeer(key)
	r.children.Remove(key)
	r.role.disconnected(p)
}

// hint notes that a peer seems to have committed a height.
func (r *Replica) hint(p *peer, height uint64) { r.syncer.Hint(p.Key, height, r.host.Now()) }

// hintBy notes that a validator signs only at the height above its tip.
func (r *Replica) hintBy(p *peer, s chain.Statement) {
	if s.Signer == p.validator && s.Height > 0 {
		r.hint(p, s.Height-1)
	}
}
