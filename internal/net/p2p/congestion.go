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

	// A short link that loses packets in so many looks in a row, with less of a queue, is faulty and not full.
	faultyLooks, shortQueue = 2, 10 * time.Millisecond

	busyLook, idleLook = 200 * time.Millisecond, 10 * time.Second
)

// tunable is a socket's own TCP.
type tunable interface {
	state() tcpState
	use(algorithm string)
}

type tcpState struct {
	retransmitted uint32
	needless      uint32        // of those, the peer has had so many twice. A peer that was only busy makes them.
	roundTrip     time.Duration // the shortest
	queue         time.Duration // what the latest round trips have added to that
}

// congestion moves a link to BBR once it has a backlog while it loses packets, and a short one only if no queue explains the loss. It stays
// there: the backlog shows BBR the real bandwidth, and Linux would go on pacing cubic.
type congestion struct {
	socket       tunable // nil if it cannot be tuned, or has been
	last         tcpState
	losses       int // of packets, as far as they are sure
	looked, lost time.Time
	unexplained  int // looks that have found a loss and no queue, since the last that found both
}

// adapt is told how many bytes wait in the outbox.
func (c *congestion) adapt(queued int, now time.Time) {
	pause := idleLook
	if queued > backlog {
		pause = max(busyLook, 2*c.last.roundTrip)
	}
	if c.socket == nil || now.Sub(c.looked) < pause {
		return
	}
	s := c.socket.state()
	repeated := s.retransmitted
	if s.roundTrip > longLink { // The peer has yet to say which of the latest were needless.
		repeated = c.last.retransmitted
	}
	if losses := int(repeated) - int(s.needless); losses > c.losses {
		switch {
		case s.queue >= shortQueue || now.Sub(c.lost) >= recentLoss:
			c.unexplained = 0
		case queued > backlog: // An idle link has no queue now, whatever it had at the loss.
			c.unexplained++
		}
		c.losses, c.lost = losses, now
	}
	c.last, c.looked = s, now
	if queued > backlog && (s.roundTrip > longLink || c.unexplained >= faultyLooks) && now.Sub(c.lost) < recentLoss {
		c.socket.use(whenLossy)
		c.socket = nil
	}
}
