package p2p

import (
	"math"
	"time"
)

// load is a moving average of how full a link is. It reads no clock.
type load struct {
	when  time.Time
	bytes uint64
	part  float64
}

// at returns it, given how many bytes the link has carried in all, and how many it can in a second. A speed of 0 is endless.
func (l *load) at(now time.Time, bytes uint64, speed int) float64 {
	if passed := now.Sub(l.when).Seconds(); passed > 0 && speed > 0 {
		kept := math.Exp(-2 * passed / otherMemory.Seconds())
		*l = load{now, bytes, kept*l.part + (1-kept)*float64(bytes-l.bytes)/float64(speed)/passed}
	}
	return l.part
}
