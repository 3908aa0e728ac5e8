package sim

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Sessions behave as package p2p's do, on a shorter scale.
const (
	banTime                     = 4 * time.Second
	firstRedial, longestRedial  = 50 * time.Millisecond, time.Second
	firstKeepalive, lastTimeout = 500 * time.Millisecond, 3 * time.Second
)

// socket is one end of a session. The ends close separately, so that a node can
// go on talking to a peer that is long gone.
type socket struct {
	owner  *process
	far    *socket
	closed bool
	known  bool          // Its replica has been told of it, which a busy one is late.
	heard  time.Duration // when a frame or a keepalive last arrived
	flow   *flow         // what it sends, if machines are limited
	// What has arrived from a peer that is over its budget, if machines are limited.
	unread      fifo[*frame]
	unreadBytes int
	// When the last message will have arrived, in each of p2p's lanes.
	drained [lanes]time.Duration
}

// peering is what a process has to do with one other node.
type peering struct {
	socket      *socket // nil unless connected
	wanted      bool
	dialing     bool
	bannedUntil time.Duration
}

func (p *process) peering(n *node) *peering { return &p.peers[n.id] }

// Dial keeps a peer connected until Hangup.
func (p *process) Dial(c wire.Contact) {
	if n := p.world.byKey[c.Key]; n != nil && n.contact.Key != p.contact.Key && !p.shadow {
		p.peering(n).wanted = true
		p.redial(n, firstRedial)
	}
}

// Hangup ends a session, and stops dialing.
func (p *process) Hangup(key chain.PublicKey) {
	if n := p.world.byKey[key]; n != nil && !p.shadow && !p.dead {
		p.peering(n).wanted = false
		p.drop(n)
	}
}

// Silence counts the keepalives that a running peer would have got through, although none is simulated.
func (p *process) Silence(key chain.PublicKey) time.Duration {
	w, n := p.world, p.world.byKey[key]
	s := p.peering(n).socket
	if s == nil {
		return 0 // The replica is about to be told that the session has ended.
	}
	if far := s.far.owner; !s.far.closed && !far.dead && w.now >= far.pausedUntil && w.barrierBetween(n, p.node) == nil {
		s.heard = w.now - (w.now-s.heard)%timing.KeepaliveEvery
	}
	return w.now - s.heard
}

// Ban ends a session and refuses the peer for a while.
func (p *process) Ban(key chain.PublicKey, reason error) {
	n := p.world.byKey[key]
	if p.dead || p.liar != nil {
		return
	}
	p.world.note("ban", "%s bans %s: %v", p.node, n, reason)
	if n.liar == nil {
		p.world.fail("%s banned %s, which is honest: %v", p.node, n, reason)
	}
	p.peering(n).bannedUntil = p.world.now + banTime
	if p.loop != nil {
		p.loop.inbox.dropMessages(n)
		p.loop.budgets.Banned(p.Now(), key)
	}
	p.world.after(0, func() { p.drop(n) }) // A host never calls back into the replica.
}

func (p *process) redial(n *node, backoff time.Duration) {
	w, peer := p.world, p.peering(n)
	if peer.dialing || !peer.wanted || peer.socket != nil {
		return
	}
	peer.dialing = true
	w.after(p.timingTo(n, sessions, 0).between(backoff/2, backoff)+2*w.distance(p.node, n), func() {
		if peer.dialing = false; p.dead || !peer.wanted || peer.socket != nil {
			return
		}
		if q := n.process; q != nil && p.admits(n) && q.admits(p.node) {
			connect(p, q)
			return
		}
		p.redial(n, min(2*backoff, longestRedial))
	})
}

func (p *process) admits(n *node) bool {
	w := p.world
	if p.loop != nil && p.loop.budgets.SessionWait(p.Now(), n.contact.Key) > 0 {
		return false
	}
	return !p.dead && w.now >= p.pausedUntil && w.now >= p.peering(n).bannedUntil && w.barrierBetween(n, p.node) == nil
}

func connect(p, q *process) {
	a, b := &socket{owner: p, heard: p.world.now}, &socket{owner: q, heard: p.world.now}
	a.far, b.far = b, a
	for _, s := range []*socket{a, b} {
		n := s.far.owner.node
		peer := s.owner.peering(n)
		if peer.socket != nil {
			peer.socket.close()
		}
		if peer.socket = s; p.world.limited {
			s.flow = newFlow(s)
		}
		if l := s.owner.loop; l != nil {
			l.budgets.Proved(s.owner.Now(), n.contact.Key)
			l.budgets.BeginSession(s.owner.Now(), n.contact.Key)
		}
		s.owner.tell(n, nil, func(p *process) {
			s.known = true
			p.replica.Connected(n.contact)
		})
	}
	p.world.log("%s and %s connect", p.node, q.node)
}

// drop ends the session with n, and lets n know.
func (p *process) drop(n *node) {
	if s := p.peering(n).socket; s != nil {
		s.close()
		s.far.closeAfter(p.world.distance(p.node, n))
	}
}

func (s *socket) closeAfter(d time.Duration) { s.owner.world.after(d, s.close) }

func (s *socket) close() {
	p, n := s.owner, s.far.owner.node
	if s.closed || p.dead {
		return
	}
	s.closed, p.peering(n).socket = true, nil
	if s.flow != nil {
		s.flow.outbox.Discard()
	}
	if p.loop != nil {
		p.loop.budgets.Disconnected(p.Now(), n.contact.Key)
	}
	p.tell(n, nil, func(p *process) { p.replica.Disconnected(n.contact.Key) })
	p.redial(n, firstRedial)
}

// sockets returns the process's open sessions.
func (p *process) sockets() []*socket {
	open := make([]*socket, len(p.peers))
	for i, peer := range p.peers {
		open[i] = peer.socket
	}
	return slices.DeleteFunc(open, func(s *socket) bool { return s == nil })
}
