package sim

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The limits of package p2p's inbox.
const (
	inboxBytes      = 256 << 10
	inboxTotalBytes = 8 << 20
	eventBytes      = 256 // charged for each message on top of its frame

	// socketBytes is what the kernel still takes from a peer that is not being read.
	socketBytes = 256 << 10
)

// inbox holds what peers have done and a busy process has yet to hear of. As in package
// p2p, a peer is not read while it has too much waiting, or is over its budget.
type inbox struct {
	events budget.Inbox[*peerQueue, peerEvent]
	queues []peerQueue // by node
	bytes  int
}

type peerQueue struct {
	bytes   int
	stalled *flow // waits for room here
}

func (q *peerQueue) wake() {
	if f := q.stalled; f != nil {
		q.stalled = nil
		f.askTurn()
	}
}

type peerEvent struct {
	from   *node
	frame  *frame // nil for the start or the end of a session
	handle func()
}

func (e peerEvent) bytes() int {
	if e.frame == nil {
		return 0
	}
	return e.frame.size + eventBytes
}

func (in *inbox) push(e peerEvent) {
	q, kind := &in.queues[e.from.id], budget.SessionEvent
	if e.frame != nil {
		kind = e.frame.kind
	}
	in.events.Push(q, kind, e)
	q.bytes += e.bytes()
	in.bytes += e.bytes()
}

func (in *inbox) next() (peerEvent, bool) {
	e, ok := in.events.Pop()
	if ok {
		in.forget(e)
	}
	return e, ok
}

func (in *inbox) forget(e peerEvent) {
	q := &in.queues[e.from.id]
	q.bytes -= e.bytes()
	in.bytes -= e.bytes()
	q.wake()
}

// dropMessages is for a peer that has been banned.
func (in *inbox) dropMessages(from *node) {
	for _, e := range in.events.DropFrames(&in.queues[from.id]) {
		in.forget(e)
	}
}

// admits reports whether a flow may send more. If not, the flow is woken when an event of its peer leaves.
func (in *inbox) admits(f *flow) bool {
	q, limit := &in.queues[f.socket.owner.id], inboxBytes
	if in.bytes > inboxTotalBytes {
		limit = 0
	}
	if q.bytes > limit+socketBytes || f.socket.far.unreadBytes > socketBytes {
		q.stalled = f
		return false
	}
	return true
}

// IsThrottled is false on a machine without limits, which keeps no budgets.
func (p *process) IsThrottled(key chain.PublicKey) bool {
	return p.loop != nil && p.loop.budgets.IsThrottled(p.Now(), key)
}

// Prepay is free there too.
func (p *process) Prepay(key chain.PublicKey) wire.Credit {
	if p.loop == nil {
		return budget.Unlimited
	}
	return p.loop.budgets.Prepay(p.Now(), key)
}

// read takes a frame that has arrived at a limited machine. It stays in the socket until its sender has paid for it.
func (s *socket) read(f *frame) {
	s.unreadBytes += f.size
	if s.unread.push(f); len(s.unread) == 1 {
		s.readOn(false)
	}
}

func (s *socket) readOn(charged bool) {
	p, from := s.owner, s.far.owner.node
	budgets, key := p.loop.budgets, from.contact.Key
	for ; len(s.unread) > 0 && !s.closed && !p.dead; charged = false {
		f := s.unread[0]
		if !charged {
			budgets.Charge(p.Now(), key, f.kind, f.size)
		}
		if wait := budgets.Wait(p.Now(), key); wait > 0 {
			if from.liar == nil {
				p.world.note("honest peer over its budget", "%s waits %v with a %s from %s", p.node, wait, f.kind, from)
				if budgets.IsThrottled(p.Now(), key) && !p.world.isOver() {
					p.world.fail("%s throttles %s, which is honest, at a %s", p.node, from, f.kind)
				}
			}
			p.world.after(wait, func() { s.readOn(true) })
			return
		}
		s.unreadBytes -= s.unread.pop().size
		budgets.Decoded(p.Now(), key, f.message)
		s.handOver(f)
		p.loop.inbox.queues[from.id].wake()
	}
}
