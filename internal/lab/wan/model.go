package wan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Regions are the regions of the Tidewater network.
var Regions = []string{"us-east", "us-west", "europe", "tokyo", "singapore"}

// roundTrips are in milliseconds, in the order of Regions.
var roundTrips = [5][5]time.Duration{
	{6, 64, 93, 150, 220},
	{64, 3, 143, 98, 160},
	{93, 143, 4, 227, 160},
	{150, 98, 227, 3, 71},
	{220, 160, 160, 71, 4},
}

func regionIndex(name string) int { return slices.Index(Regions, name) }

// RoundTrip returns the time there and back between two of [Regions], by index.
func RoundTrip(a, b int) time.Duration {
	if a < 0 {
		return 0
	}
	return roundTrips[a][b] * time.Millisecond
}

// TCP as Linux runs it, with packets of 1,500 bytes.
const (
	packetPayload  = 1448
	packetOverhead = 52
	leastTimeout   = 200 * time.Millisecond // before a retransmission
	longestTimeout = 2 * time.Minute
	synInterval    = time.Second
)

func packets(bytes int) int { return (bytes + packetPayload - 1) / packetPayload }

// WithHeaders returns how much of a link some bytes take.
func WithHeaders(bytes int) int { return bytes + packets(bytes)*packetOverhead }

// path is the way from one host to another, at one moment.
type path struct {
	delay time.Duration // one way
	loss  float64
	cut   bool
}

func (p *path) add(c Conditions) {
	p.delay += c.Delay
	p.loss = 1 - (1-p.loss)*(1-c.Loss)
}

// transit draws how long some bytes are under way.
func (p path) transit(bytes int) time.Duration {
	if p.loss == 0 || rand.Float64() < math.Pow(1-p.loss, float64(packets(bytes))) {
		return p.delay
	}
	return p.delay + recovery(bytes, 2*p.delay)
}

// recovery returns how long a sender takes to send lost bytes again. The loss of one
// packet among several shows in the next acknowledgement. That of a lone one takes a timer.
func recovery(bytes int, roundTrip time.Duration) time.Duration {
	if packets(bytes) > 1 {
		return roundTrip + roundTrip/4
	}
	return 2*roundTrip + leastTimeout
}

// window bounds the bytes that one connection has under way, by cubic's curve
// (RFC 9438). The zero value has seen no drop, and bounds nothing.
type window struct {
	peak      int // the bytes that were under way at the last drop
	droppedAt time.Time
}

const (
	cubicDecrease = 0.7
	cubicGrowth   = 0.4 * packetPayload // bytes for each second cubed
	leastWindow   = 2 * packetPayload
)

func (w window) size(now time.Time) int {
	if w.droppedAt.IsZero() {
		return math.MaxInt
	}
	backAtPeak := math.Cbrt(float64(w.peak) * (1 - cubicDecrease) / cubicGrowth)
	size := float64(w.peak) + cubicGrowth*math.Pow(now.Sub(w.droppedAt).Seconds()-backAtPeak, 3)
	return int(min(max(size, leastWindow), math.MaxInt32))
}

// shrink takes note of a drop. Those of one round trip count once.
func (w *window) shrink(now time.Time, underWay int, roundTrip time.Duration) {
	if now.Sub(w.droppedAt) > roundTrip {
		*w = window{min(underWay, w.size(now)), now}
	}
}

// queueTime is how much a line holds. What arrives beyond that is dropped.
const queueTime = 100 * time.Millisecond

// line is an uplink or a downlink: one first-in-first-out queue for all of a node's connections.
type line struct {
	nanosPerByte float64
	mu           sync.Mutex
	free         time.Time
}

func newLine(mbit float64) *line { return &line{nanosPerByte: 8000 / mbit} }

func (l *line) setSpeed(mbit float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nanosPerByte = 8000 / mbit
}

func (l *line) duration(bytes int) time.Duration {
	return time.Duration(l.nanosPerByte * float64(WithHeaders(bytes)))
}

func (l *line) segmentBytes() int {
	return int(min(max(leastSegment, float64(segmentTime)/l.nanosPerByte), largestSegment))
}

// enqueue returns when the last of the bytes has passed, if the first is ready at a given time, or that they are dropped.
func (l *line) enqueue(ready time.Time, bytes int) (passed time.Time, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Until(l.free) > queueTime {
		return time.Time{}, false
	}
	l.free = later(l.free, ready).Add(l.duration(bytes))
	return l.free, true
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
