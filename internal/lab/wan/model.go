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

// transit draws how long some bytes are under way. The loss of one packet among
// several shows in the next acknowledgement. That of a lone one takes a timer.
func (p path) transit(bytes int) time.Duration {
	count, roundTrip := packets(bytes), 2*p.delay
	switch {
	case p.loss == 0 || rand.Float64() < math.Pow(1-p.loss, float64(count)):
		return p.delay
	case count > 1:
		return p.delay + roundTrip + roundTrip/4
	default:
		return p.delay + 2*roundTrip + leastTimeout
	}
}

// line is an uplink or a downlink. Each connection books one segment at a
// time, so busy connections share it equally.
type line struct {
	nanosPerByte float64
	mu           sync.Mutex
	free         time.Time
}

func newLine(mbit float64) *line { return &line{nanosPerByte: 8000 / mbit} }

func (l *line) duration(bytes int) time.Duration {
	return time.Duration(l.nanosPerByte * float64(WithHeaders(bytes)))
}

// book returns when the last of the bytes has passed, if the first is ready at a given time.
func (l *line) book(ready time.Time, bytes int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, ready).Add(l.duration(bytes))
	return l.free
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
