package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

const heartbeatEvery = time.Second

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
	r.syncer.AddPeer(c.Key, syncCost(p))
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

func (r *Replica) heartbeat() *wire.Heartbeat {
	return &wire.Heartbeat{Height: r.tip.Height, Lineage: r.role.lineage()}
}

// sendHeartbeats announces each commit, and otherwise shows that we are alive.
// Two validators need none: their votes say as much.
func (r *Replica) sendHeartbeats() {
	if !r.reached(r.heartbeatAt) {
		return
	}
	r.heartbeatAt = r.host.Now().Add(heartbeatEvery)
	amValidator := r.genesis.IndexOf(r.self.Key) >= 0
	var to []chain.PublicKey
	for _, p := range r.peers {
		if !amValidator || !p.isValidator() {
			to = append(to, p.Key)
		}
	}
	r.host.Send(r.heartbeat(), to...)
}

func (r *Replica) onFollow(p *peer, m *wire.Follow) error {
	if p.isValidator() {
		return errors.New("a validator asked to be fed")
	}
	// A new child is sent the current blobs, so each request may cost us a block.
	if m.Feed && !p.follows.take(r.host.Now(), time.Second, 2) || m.Peek && !r.mayAnswer(p) {
		return nil
	}
	r.fed = supply{}
	if reply := r.children.Request(p.Contact, m, r.role.lineage()); reply != nil {
		r.host.Send(reply, p.Key)
		r.host.Send(r.heartbeat(), p.Key)
	}
	return nil
}

// feedChildren passes on what is new of the current stream and its blobs.
func (r *Replica) feedChildren() {
	if !r.hasChanged(&r.fed) {
		return
	}
	if s := r.now.streams.Current(); r.now.decision == nil {
		r.feed(r.now.number, s.Messages(), r.gatherSome(s.Refs()))
	} else {
		r.feed(r.now.number, []wire.Message{r.now.decision.message}, r.gatherSome(r.now.decision.Header().Blobs))
	}
}

func (r *Replica) feed(height uint64, messages []wire.Message, blobs []chain.Blob) {
	for _, m := range messages {
		if to := r.children.Lacking(height, m); len(to) > 0 {
			r.host.Send(m, to...)
		}
	}
	for _, blob := range blobs {
		if to := r.children.Lacking(height, blob.Commitment()); len(to) > 0 {
			r.host.Send(&wire.Blob{Blob: blob}, to...)
		}
	}
}
