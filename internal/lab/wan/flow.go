package wan

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"
)

const (
	// A flow reads what its link carries in segmentTime, within bounds, so a fast link takes no more system calls than a slow one.
	// Its receive buffer holds two such segments, so that a sender soon feels a full uplink.
	segmentTime                  = 2 * time.Millisecond
	leastSegment, largestSegment = 32 << 10, 256 << 10

	// slack keeps a line busy although timers fire late.
	slack = 3 * time.Millisecond
	// overdrive is how much faster than its link one connection may send. TCP does
	// the same in slow start, and so finds the end of any queue.
	overdrive = 2

	// A sender is held back once backlogBytes are under way and the first of them
	// are backlogTime overdue, because the receiver does not read or is cut off.
	backlogBytes = 64 << 10
	backlogTime  = 20 * time.Millisecond
)

// connection is two flows, one each way.
type connection struct {
	emulator *Emulator
	ctx      context.Context
	hangUp   func()
	closed   atomic.Int32 // how many ends have
}

type end struct {
	*host
	socket *net.TCPConn
}

func (c *connection) carry(a, b end) {
	flows := []*flow{c.newFlow(a, b), c.newFlow(b, a)}
	for _, f := range flows {
		c.emulator.wg.Go(f.send)
	}
	for _, f := range flows {
		select {
		case <-f.ended:
		case <-c.ctx.Done():
		}
	}
}

// flow is the bytes under way in one direction.
type flow struct {
	*connection
	from, to       end
	source, sink   syscall.RawConn
	removed, ended chan struct{}

	mu         sync.Mutex
	segments   []*segment
	bytes      int
	window     window
	delivering bool // Some goroutine is, and no other may.
}

// segment is one read from the sender. Without data it is the end of the stream.
type segment struct {
	data  []byte
	drops int
	due   time.Time // at the receiver; zero until its downlink has taken the segment
}

func (c *connection) newFlow(from, to end) *flow {
	from.socket.SetReadBuffer(2 * from.up.segmentBytes())
	f := &flow{connection: c, from: from, to: to, removed: make(chan struct{}, 1), ended: make(chan struct{})}
	f.source, _ = from.socket.SyscallConn() // It fails only without a socket.
	f.sink, _ = to.socket.SyscallConn()
	return f
}

// send takes bytes from the sender as fast as its window allows.
func (f *flow) send() {
	for paced := (time.Time{}); f.awaitRoom(); {
		data := f.read(min(f.from.up.segmentBytes(), f.windowSize()))
		f.transmit(f.push(data))
		if len(data) == 0 {
			if f.closed.Add(1) == 2 && f.path().cut {
				f.hangUp() // Both have given up, so there is nobody left to tell.
			}
			return
		}
		paced = later(paced, time.Now()).Add(f.from.up.duration(len(data)) / overdrive)
		sleep(f.ctx, time.Until(paced)-slack)
	}
}

// read returns nothing at the end of the stream. It holds no buffer while it waits, since many thousands of flows do.
func (f *flow) read(most int) (data []byte) {
	_ = f.source.Read(func(socket uintptr) bool {
		buffer := pool.Get(most)
		count, err := unix.Read(int(socket), buffer)
		if data = buffer[:max(0, count)]; count < most/2 {
			data = append(pool.Get(len(data))[:0], data...)
			pool.Put(buffer)
		}
		return err != unix.EAGAIN
	})
	return data
}

func (f *flow) path() path { return f.emulator.path(f.from.host, f.to.host) }

// transmit takes a segment through the sender's uplink, across the distance, and through the receiver's downlink.
func (f *flow) transmit(s *segment) {
	bytes := len(s.data)
	departure, ok := f.from.up.enqueue(time.Now(), bytes)
	if !ok {
		f.drop(s)
		return
	}
	arrival := departure.Add(f.path().transit(bytes))
	f.to.agenda.at(arrival, func() {
		// On an idle downlink the bytes came in while the last were still being sent.
		ready := later(arrival, time.Now().Add(-slack)).Add(-f.to.down.duration(bytes))
		if due, ok := f.to.down.enqueue(ready, bytes); ok {
			f.arrive(s, due)
		} else {
			f.drop(s)
		}
	})
}

// drop has a segment that met a full queue sent again, later each time.
func (f *flow) drop(s *segment) {
	roundTrip := 2*f.path().delay + queueTime
	f.mu.Lock()
	defer f.mu.Unlock()
	f.window.shrink(time.Now(), f.bytes, roundTrip)
	if f.ctx.Err() == nil {
		f.to.agenda.at(time.Now().Add(recovery(len(s.data), roundTrip)<<min(s.drops, 6)), func() { f.transmit(s) })
		s.drops++
	}
}

// deliver hands the receiver the segments that are due, in the order of the stream. If that takes waiting, another goroutine does it.
func (f *flow) deliver() {
	for due := f.claim(); len(due) > 0; due = f.claim() {
		count, isEnd := len(due), len(due[0]) == 0
		if !isEnd && !f.path().cut {
			due = f.writeSome(due)
		}
		if len(due) == 0 {
			f.pop(count)
			continue
		}
		f.emulator.wg.Go(func() {
			switch {
			case !f.awaitPath():
			case isEnd:
				f.to.socket.CloseWrite()
				close(f.ended)
			default:
				due.WriteTo(f.to.socket) // If the receiver has gone, the opposite flow says so.
				f.pop(count)
				f.deliver()
			}
		})
		return
	}
}

// claim returns the bytes of the first segments that are due, or the end of the stream by itself. It then returns nothing until [flow.pop].
func (f *flow) claim() (due net.Buffers) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.delivering {
		return nil
	}
	now := time.Now()
	for _, s := range f.segments {
		if s.due.IsZero() || s.due.After(now) || len(s.data) == 0 && len(due) > 0 {
			break
		}
		due = append(due, s.data)
	}
	f.delivering = len(due) > 0
	return due
}

// writeSome returns what the receiver's socket does not take at once.
func (f *flow) writeSome(data net.Buffers) net.Buffers {
	var written int
	_ = f.sink.Write(func(socket uintptr) bool {
		written, _ = unix.Writev(int(socket), data)
		return true
	})
	for ; len(data) > 0 && written >= len(data[0]); data = data[1:] {
		written -= len(data[0])
	}
	if written > 0 {
		data[0] = data[0][written:]
	}
	return data
}

// awaitPath retransmits into a partition at ever longer intervals. As with TCP,
// a connection that has waited long does not wake when the partition heals.
func (f *flow) awaitPath() bool {
	p := f.path()
	for wait := leastTimeout + 2*p.delay; p.cut; wait = min(2*wait, longestTimeout) {
		if !sleep(f.ctx, wait) {
			return false
		}
		p = f.path()
	}
	return true
}

func (f *flow) push(data []byte) *segment {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &segment{data: data}
	f.segments, f.bytes = append(f.segments, s), f.bytes+len(data)
	return s
}

func (f *flow) arrive(s *segment, due time.Time) {
	f.mu.Lock()
	s.due = due
	f.mu.Unlock()
	f.to.agenda.at(later(due, time.Now()), f.deliver) // after the other arrivals that are due, so that they share a write
}

func (f *flow) windowSize() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.window.size(time.Now())
}

func (f *flow) pop(count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.segments[:count] {
		f.bytes -= len(s.data)
		pool.Put(s.data)
	}
	clear(f.segments[:count])
	f.segments, f.delivering = f.segments[count:], false
	signal(f.removed)
}

// awaitRoom reports whether the sender may go on before the connection breaks.
func (f *flow) awaitRoom() bool {
	for !f.hasRoom() {
		select {
		case <-f.removed:
		case <-f.ctx.Done():
			return false
		}
	}
	return true
}

func (f *flow) hasRoom() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	stuck := f.bytes >= backlogBytes && !f.segments[0].due.IsZero() && now.Sub(f.segments[0].due) >= backlogTime
	return !stuck && f.bytes < f.window.size(now)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
