package p2p

import (
	"math"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// Load is a moving average of how full a link is. It reads no clock.
type Load struct {
	at    time.Time
	bytes uint64
	part  float64
}

// At returns it, given how many bytes the link has carried in all, and how many it can in a second. A speed of 0 is endless.
func (l *Load) At(now time.Time, bytes uint64, speed int) float64 {
	if passed := now.Sub(l.at).Seconds(); passed > 0 && speed > 0 {
		kept := math.Exp(-2 * passed / otherMemory.Seconds())
		*l = Load{now, bytes, kept*l.part + (1-kept)*float64(bytes-l.bytes)/float64(speed)/passed}
	}
	return l.part
}

// DownlinkLoad returns how full the downlink has been in the last moments. It takes that to be as fast as the uplink.
func (n *Network) DownlinkLoad() float64 {
	n.pacer.mu.Lock()
	defer n.pacer.mu.Unlock()
	return n.pacer.downlink.At(monotonic.Now(), n.bytesReceived.Load(), n.pacer.gauge.speed())
}
