package sim

import "slices"

// The limits of package p2p's inbox.
const (
	inboxBytes      = 256 << 10
	inboxTotalBytes = 8 << 20
	eventBytes      = 256 // charged for each message on top of its frame

	// socketBytes is what the kernel still takes from a peer that is not being read.
	socketBytes = 256 << 10
)

// inbox holds what peers have done and a busy process has yet to hear of. As in package
// p2p, the peers take turns, an event each, and a peer with too much waiting is not read.
type inbox struct {
	queues []peerQueue // by node
	turns  fifo[*peerQueue]
	bytes  int
}

type peerQueue struct {
	events  fifo[peerEvent]
	bytes   int
	stalled *flow // waits for room here
}

type peerEvent struct {
	frame  *frame // nil for the start or the end of a session
	handle func()
}

func (e peerEvent) bytes() int {
	if e.frame == nil {
		return 0
	}
	return e.frame.size + eventBytes
}

func (in *inbox) push(from *node, e peerEvent) {
	q := &in.queues[from.id]
	if len(q.events) == 0 {
		in.turns.push(q)
	}
	q.events.push(e)
	q.bytes += e.bytes()
	in.bytes += e.bytes()
}

func (in *inbox) next() (peerEvent, bool) {
	if len(in.turns) == 0 {
		return peerEvent{}, false
	}
	q := in.turns.pop()
	e := q.events.pop()
	if len(q.events) > 0 {
		in.turns.push(q)
	}
	in.forget(q, e)
	return e, true
}

func (in *inbox) forget(q *peerQueue, e peerEvent) {
	q.bytes -= e.bytes()
	in.bytes -= e.bytes()
	if f := q.stalled; f != nil {
		q.stalled = nil
		f.askTurn()
	}
}

// dropMessages is for a peer that has been banned.
func (in *inbox) dropMessages(from *node) {
	q := &in.queues[from.id]
	q.events = slices.DeleteFunc(q.events, func(e peerEvent) bool {
		in.forget(q, e)
		return e.frame != nil
	})
	if len(q.events) == 0 {
		in.turns = slices.DeleteFunc(in.turns, func(other *peerQueue) bool { return other == q })
	}
}

// admits reports whether a flow may send more. If not, the flow is woken when an event of its peer leaves.
func (in *inbox) admits(f *flow) bool {
	q, limit := &in.queues[f.socket.owner.id], inboxBytes
	if in.bytes > inboxTotalBytes {
		limit = 0
	}
	if q.bytes > limit+socketBytes {
		q.stalled = f
		return false
	}
	return true
}
