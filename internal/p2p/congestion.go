package p2p

import "time"

// No one congestion control suits a long link. BBR takes one that carries only
// votes for a slow one, and paces a shard over 45 ms. Cubic takes any loss for
// congestion, and at 1% moves 70 KB a second. See journal/transport.md.
const (
	whileIdle   = "cubic"
	whileLossy  = "bbr"
	longLink    = 20 * time.Millisecond // round trip
	backlog     = 64 << 10              // bytes; more than a few shards
	lookEvery   = 200 * time.Millisecond
	backlogEnds = 10 * time.Second
)

// tunable is a socket's own TCP.
type tunable interface {
	// isLongAndLossy reports whether the round trip is over longLink, and a packet has been lost.
	isLongAndLossy() bool
	use(algorithm string)
}

// congestion keeps a socket on the algorithm that suits its present traffic.
type congestion struct {
	socket             tunable // nil if it cannot be tuned
	lossy              bool
	looked, backlogged time.Time
}

// adapt is told how many bytes wait in the outbox.
func (c *congestion) adapt(queued int, now time.Time) {
	if queued > backlog {
		c.backlogged = now
	}
	switch {
	case c.socket == nil:
	case c.lossy && now.Sub(c.backlogged) > backlogEnds:
		c.lossy = false
		c.socket.use(whileIdle)
	case !c.lossy && queued > backlog && now.Sub(c.looked) > lookEvery:
		if c.looked, c.lossy = now, c.socket.isLongAndLossy(); c.lossy {
			c.socket.use(whileLossy)
		}
	}
}
