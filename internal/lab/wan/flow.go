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
	idleBytes    = 8 << 10
	segmentBytes = 32 << 10
	socketBytes  = 64 << 10 // of receive buffer, so that a sender soon feels a full uplink

	// slack keeps a line busy although timers fire late.
	slack = 3 * time.Millisecond
	// A sender is held back once backlogBytes are under way and the first of
	// them are backlogTime overdue, as its congestion control would do.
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
	from, to       end
	added, removed chan struct{}

	mu       sync.Mutex
	segments []segment
	bytes    int
}

// segment is one read from the sender. Without data it is the end of the stream.
type segment struct {
	data    []byte
	arrival time.Time // at the receiver's downlink
}

func (c *connection) newFlow(from, to end) *flow {
	from.socket.SetReadBuffer(socketBytes)
	return &flow{connection: c, from: from, to: to, added: make(chan struct{}, 1), removed: make(chan struct{}, 1)}
}

// send takes bytes from the sender as fast as its uplink allows.
func (f *flow) send() {
	for size := idleBytes; f.awaitRoom(); {
		buffer := pool.Get(size)
		count, err := f.from.socket.Read(buffer)
		departure := f.from.up.book(time.Now(), count)
		p := f.emulator.path(f.from.host, f.to.host)
		f.push(segment{buffer[:count], departure.Add(p.transit(count))})
		if err != nil {
			if f.closed.Add(1) == 2 && p.cut {
				f.hangUp() // Both have given up, so there is nobody left to tell.
			}
			return
		}
		if size = idleBytes; count == len(buffer) {
			size = segmentBytes
		}
		sleep(f.ctx, time.Until(departure)-slack)
	}
}

// deliver hands each segment to the receiver when it is due.
func (f *flow) deliver() {
	for {
		s, ok := f.awaitFirst()
		if !ok || !sleep(f.ctx, time.Until(s.arrival)) || !f.awaitPath() {
			return
		}
		if len(s.data) == 0 {
			f.to.socket.CloseWrite()
			return
		}
		// On an idle downlink the bytes came in while the last were still being sent.
		ready := later(s.arrival, time.Now().Add(-slack)).Add(-f.to.down.duration(len(s.data)))
		sleep(f.ctx, time.Until(f.to.down.book(ready, len(s.data))))
		f.to.socket.Write(s.data) // If the receiver has gone, the opposite flow says so.
		f.pop()
	}
}

// awaitPath retransmits into a partition at ever longer intervals. As with TCP,
// a connection that has waited long does not wake when the partition heals.
func (f *flow) awaitPath() bool {
	p := f.emulator.path(f.from.host, f.to.host)
	for wait := leastTimeout + 2*p.delay; p.cut; wait = min(2*wait, longestTimeout) {
		if !sleep(f.ctx, wait) {
			return false
		}
		p = f.emulator.path(f.from.host, f.to.host)
	}
	return true
}

func (f *flow) push(s segment) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.segments, f.bytes = append(f.segments, s), f.bytes+len(s.data)
	signal(f.added)
}

func (f *flow) pop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	data := f.segments[0].data
	f.segments[0] = segment{}
	f.segments, f.bytes = f.segments[1:], f.bytes-len(data)
	pool.Put(data)
	signal(f.removed)
}

func (f *flow) awaitFirst() (first segment, ok bool) {
	ok = f.await(f.added, func() bool {
		if len(f.segments) > 0 {
			first = f.segments[0]
		}
		return len(f.segments) > 0
	})
	return first, ok
}

func (f *flow) awaitRoom() bool {
	return f.await(f.removed, func() bool {
		return f.bytes < backlogBytes || time.Since(f.segments[0].arrival) < backlogTime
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
