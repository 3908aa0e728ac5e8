package p2p

import "time"

// No one congestion control suits a long link. BBR takes one that has carried only
// votes for a slow one, and paces a shard over 45 ms. Cubic takes any loss for
// congestion, and at 1% moves 70 KB a second. See journal/transport.md.
const (
	atFirst    = "cubic"
	whenLossy  = "bbr"
	longLink   = 20 * time.Millisecond // round trip
	backlog    = 64 << 10              // bytes; more than a few shards
	recentLoss = 30 * time.Second

	busyLook, idleLook = 200 * time.Millisecond, 10 * time.Second
)

// tunable is a socket's own TCP.
type tunable interface {
	state() (retransmitted uint32, roundTrip time.Duration)
	use(algorithm string)
}

// congestion moves a long link to BBR once it has a backlog while it loses packets. It stays
// there: the backlog shows BBR the real bandwidth, and Linux would go on pacing cubic.
type congestion struct {
	socket        tunable // nil if it cannot be tuned, or has been
	retransmitted uint32
	looked, lost  time.Time
}

// adapt is told how many bytes wait in the outbox.
func (c *congestion) adapt(queued int, now time.Time) {
	pause := idleLook
	if queued > backlog {
		pause = busyLook
	}
	if c.socket == nil || now.Sub(c.looked) < pause {
		return
	}
	retransmitted, roundTrip := c.socket.state()
	if c.looked = now; retransmitted != c.retransmitted {
		c.retransmitted, c.lost = retransmitted, now
	}
	if queued > backlog && roundTrip > longLink && now.Sub(c.lost) < recentLoss {
		c.socket.use(whenLossy)
		c.socket = nil
	}
}
