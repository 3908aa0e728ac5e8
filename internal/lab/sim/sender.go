package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
)

// recordBytes is what TLS adds to a record.
const recordBytes = 22

// sender runs package p2p's outboxes and pacer for a process on a limited machine, in the place of that package's goroutines.
type sender struct {
	process  *process
	outboxes *p2p.Outboxes
	line     fifo[*flow]   // whose outboxes may have something to write
	isAsked  bool          // The pacer wants to give turns.
	turnsAt  time.Duration // when it next does by itself
}

// record is one write to a socket. Its frames are read once all of it has arrived.
type record struct {
	made   time.Duration // or that of its oldest urgent frame
	unsent int
	frames []*frame // those that end in it
	marks  [][]byte
}

func newSender(p *process) *sender {
	s := &sender{process: p}
	s.outboxes = p2p.NewOutboxes(cmp.Or(p.link.setting, p.world.bandwidth), p.Now, func() { s.isAsked = true })
	return s
}

// parcel is a frame on its way to the outboxes.
type parcel struct {
	frame   *frame
	sockets []*socket
}

// queue puts a frame into the outboxes that have room for it.
func (s *sender) queue(out parcel) {
	p, w := s.process, s.process.world
	if p.dead {
		return
	}
	var to []*p2p.Outbox
	for _, socket := range out.sockets {
		if !socket.closed {
			to = append(to, socket.flow.outbox)
		}
	}
	f, room := s.outboxes.NewFrame(out.frame.message), p2p.RoomOf(w.limits)
	f.Tag = out.frame
	for range append(s.outboxes.Send(f, room, to...), s.outboxes.Shed(room, s.eachOutbox)...) {
		w.note("outbox overflow", "at %s, with a %s", p.node, out.frame.kind)
	}
	s.run()
}

func (s *sender) eachOutbox(yield func(o *p2p.Outbox, isValidator bool) bool) {
	for _, socket := range s.process.sockets() {
		if !yield(socket.flow.outbox, socket.far.owner.validates()) {
			return
		}
	}
}

// enlist has the next run look at a flow's outbox.
func (s *sender) enlist(f *flow) {
	if !f.isEnlisted {
		f.isEnlisted = true
		s.line.push(f)
	}
}

// run writes all that the pacer and the sockets have room for.
func (s *sender) run() {
	for !s.process.dead && (s.isAsked || len(s.line) > 0) {
		if len(s.line) > 0 {
			s.write(s.line.pop())
		} else {
			s.giveTurns()
		}
	}
}

func (s *sender) giveTurns() {
	w := s.process.world
	s.isAsked = false
	if wait := s.outboxes.GiveTurns(); wait > 0 && w.now+wait != s.turnsAt {
		s.turnsAt = w.now + wait
		w.after(wait, func() {
			s.isAsked = s.isAsked || s.turnsAt == w.now
			s.run()
		})
	}
}

// write gives a flow one record, unless its socket is full.
func (s *sender) write(f *flow) {
	w := s.process.world
	if f.isEnlisted, f.isFull = false, f.unsent >= p2p.UnsentBytes; f.isFull || !f.isOpen() {
		return
	}
	r := &record{made: w.now}
	if w.scratch == nil {
		w.scratch = make([]byte, 0, p2p.BatchBytes)
	}
	batch := p2p.Batch{Chunks: w.scratch, OnMark: func(m []byte) { r.marks = append(r.marks, slices.Clone(m)) }, OnFrame: func(ended *p2p.Frame) {
		whole := ended.Tag.(*frame)
		if r.frames = append(r.frames, whole); whole.lane() == urgentLane {
			r.made = min(r.made, whole.made)
		}
	}}
	if f.outbox.Fill(&batch) == p2p.HasMore {
		s.enlist(f)
	}
	if len(batch.Chunks) > 0 {
		r.unsent = len(batch.Chunks) + recordBytes
		f.push(r)
	}
}

// take hands over what a record has brought.
func (s *socket) take(r *record) {
	w := s.owner.world
	for _, m := range r.marks {
		if !s.closed && w.barrierBetween(s.far.owner.node, s.owner.node) == nil {
			check(s.flow.outbox.TakeMark(m))
			s.owner.sender.run()
		}
	}
	for _, whole := range r.frames {
		w.meter.received(s, whole)
		s.far.carry(whole, whole.lane(), w.now, 0)
	}
}

// CanSend counts what the present pass has sent, too. A machine without limits has no outboxes.
func (p *process) CanSend(kind wire.Kind, to chain.PublicKey) bool {
	n := p.world.byKey[to]
	if n == nil || p.loop == nil || p.peering(n).socket == nil {
		return true
	}
	s, coming := p.peering(n).socket, 0
	for _, u := range p.loop.unsent {
		if u.frame.lane() == laneOf(kind) && slices.Contains(u.sockets, s) {
			coming += p2p.QueuedCost(u.frame.size)
		}
	}
	invites := p.sender.outboxes.Invites(p2p.RoomOf(p.world.limits), s.flow.outbox, kind, coming)
	if !invites {
		p.world.coverage["sender waits for room"]++
	}
	return invites
}

func (p *process) SyncRoomAt() time.Time {
	if p.sender == nil {
		return p.uplink.FreeAt()
	}
	return p.sender.outboxes.SyncRoomAt()
}

func (p *process) Downloaded() uint64 { return p.link.arrived }

func (p *process) LinkSpeed() int {
	if p.sender == nil {
		return 0
	}
	return p.sender.outboxes.LinkSpeed()
}

func (p *process) DownlinkLoad() float64 {
	if p.sender == nil {
		return 0
	}
	return p.sender.outboxes.DownlinkLoad(p.link.arrived)
}
