package sim

import (
	"time"

	"github.com/barge-chain/barge/internal/lab/wan"
)

const (
	packetBytes = 1448 // of payload
	// queueTime is how much a downlink holds, as in package wan. What arrives beyond that is dropped.
	queueTime = 100 * time.Millisecond
	// A flow's turn on an uplink is about a millisecond of it, and one TLS record at most.
	segmentTime     = time.Millisecond
	maxSegmentBytes = 16 << 10
)

// link is a machine's connection to the world. It is equally fast in both directions.
type link struct {
	world     *world
	bandwidth int // in bytes a second
	setting   int // the node's p2p.uplink_mbit, likewise; zero for the world's bandwidth

	upFree, downFree time.Duration // when each direction will have carried what it has been given
	stormFree        time.Duration // when the downlink will have carried what it was given in the storm
	turns            fifo[*flow]   // the flows that wait for the uplink
	arrived          uint64        // bytes, through the downlink
	serving          bool          // serve is running or planned
}

// timeFor returns how long some bytes take, with the headers of their packets.
func (l *link) timeFor(bytes int) time.Duration {
	return time.Duration(wan.WithHeaders(bytes)) * time.Second / time.Duration(l.bandwidth)
}

func (l *link) segmentBytes() int {
	return min(max(l.bandwidth/int(time.Second/segmentTime), packetBytes), maxSegmentBytes)
}

// request puts a flow in line for the uplink. The flows share it equally, a segment each. Nothing is dropped
// on the way out, because a kernel holds back a socket whose packets are still in the machine's own queue.
func (l *link) request(f *flow) {
	if l.turns.push(f); !l.serving {
		l.serving = true
		l.serve()
	}
}

func (l *link) serve() {
	w := l.world
	for len(l.turns) > 0 && l.upFree <= w.now+segmentTime {
		l.turns.pop().takeTurn()
	}
	if l.serving = len(l.turns) > 0; l.serving {
		w.after(l.upFree-w.now, l.serve)
	}
}

// send puts bytes on the uplink, and returns when they begin to leave.
func (l *link) send(bytes int) time.Duration {
	leaves := max(l.upFree, l.world.now)
	l.upFree = leaves + l.timeFor(bytes)
	return leaves
}

// receive queues bytes on the downlink, and returns when they will be through, unless its queue is full.
func (l *link) receive(bytes int) (through time.Duration, ok bool) {
	now := l.world.now
	if l.downFree > now+max(queueTime, l.timeFor(initialWindow)) {
		return 0, false
	}
	if l.downFree = max(l.downFree, now) + l.timeFor(bytes); l.world.stormy {
		l.stormFree = l.downFree
	}
	return l.downFree, true
}
