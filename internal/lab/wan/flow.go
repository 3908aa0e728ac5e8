package wan

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// An idle flow reads into a small buffer, since there are many thousands of them.
	idleBytes = 8 << 10
	// A busy flow reads what its link carries in segmentTime, within bounds, so a fast link takes no more system calls than a slow one.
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
	var wg sync.WaitGroup
	for _, f := range []*flow{c.newFlow(a, b), c.newFlow(b, a)} {
		wg.Go(f.send)
		wg.Go(f.deliver)
	}
	wg.Wait()
}

// flow is the bytes under way in one direction.
type flow struct {
	*connection
	from, to         end
	arrived, removed chan struct{}

	mu       sync.Mutex
	segments []*segment
	bytes    int
	window   window
}

// segment is one read from the sender. Without data it is the end of the stream.
type segment struct {
	data  []byte
	drops int
	due   time.Time // at the receiver; zero until its downlink has taken the segment
}

func (c *connection) newFlow(from, to end) *flow {
	from.socket.SetReadBuffer(2 * from.up.segmentBytes())
	return &flow{connection: c, from: from, to: to, arrived: make(chan struct{}, 1), removed: make(chan struct{}, 1)}
}

// send takes bytes from the sender as fast as its window allows.
func (f *flow) send() {
	var paced time.Time
	for size := idleBytes; f.awaitRoom(); {
		buffer := pool.Get(min(size, f.windowSize()))
		count, err := f.from.socket.Read(buffer)
		f.transmit(f.push(buffer[:count]))
		if err != nil {
			if f.closed.Add(1) == 2 && f.path().cut {
				f.hangUp() // Both have given up, so there is nobody left to tell.
			}
			return
		}
		if size = idleBytes; count == len(buffer) {
			size = f.from.up.segmentBytes()
		}
		paced = later(paced, time.Now()).Add(f.from.up.duration(count) / overdrive)
		sleep(f.ctx, time.Until(paced)-slack)
	}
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
	time.AfterFunc(time.Until(arrival), func() {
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
		time.AfterFunc(recovery(len(s.data), roundTrip)<<min(s.drops, 6), func() { f.transmit(s) })
		s.drops++
	}
}

// deliver hands each segment to the receiver when it is due, in the order of the stream.
func (f *flow) deliver() {
	for {
		s, ok := f.awaitFirst()
		if !ok || !sleep(f.ctx, time.Until(s.due)) || !f.awaitPath() {
			return
		}
		if len(s.data) == 0 {
			f.to.socket.CloseWrite()
			return
		}
		due := f.allDue()
		count := len(due)
		due.WriteTo(f.to.socket) // If the receiver has gone, the opposite flow says so.
		f.pop(count)
	}
}

// allDue returns the bytes of the first segment, and of those behind it that are due too.
func (f *flow) allDue() net.Buffers {
	f.mu.Lock()
	defer f.mu.Unlock()
	due, now := net.Buffers{f.segments[0].data}, time.Now()
	for _, s := range f.segments[1:] {
		if len(s.data) == 0 || s.due.IsZero() || s.due.After(now) {
			break
		}
		due = append(due, s.data)
	}
	return due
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
	defer f.mu.Unlock()
	s.due = due
	signal(f.arrived)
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
	f.segments = f.segments[count:]
	signal(f.removed)
}

func (f *flow) awaitFirst() (first *segment, ok bool) {
	ok = f.await(f.arrived, func() bool {
		if len(f.segments) > 0 {
			first = f.segments[0]
		}
		return first != nil && !first.due.IsZero()
	})
	return first, ok
}

func (f *flow) awaitRoom() bool {
	return f.await(f.removed, func() bool {
		now := time.Now()
		stuck := f.bytes >= backlogBytes && !f.segments[0].due.IsZero() && now.Sub(f.segments[0].due) >= backlogTime
		return !stuck && f.bytes < f.window.size(now)
	})
}

// await reports whether ready, which runs under the lock, came true before the connection broke.
func (f *flow) await(changed chan struct{}, ready func() bool) bool {
	for {
		f.mu.Lock()
		done := ready()
		f.mu.Unlock()
		if done {
			return true
		}
		select {
		case <-changed:
		case <-f.ctx.Done():
			return false
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
