package p2p

import (
	"testing"
	"time"
)

type fakeSocket struct {
	tcpState
	algorithm string
}

func (s *fakeSocket) state() tcpState      { return s.tcpState }
func (s *fakeSocket) use(algorithm string) { s.algorithm = algorithm }

func TestOnlyABacklogOnALongLossyLinkLeavesCubic(t *testing.T) {
	const shard, blob, near, far = 11 << 10, 128 << 10, 4 * time.Millisecond, 160 * time.Millisecond
	for name, c := range map[string]struct {
		roundTrip time.Duration
		lostAt    int // the second, of 100
		queued    int // at the end
		want      string
	}{
		"all three":       {far, 90, blob, whenLossy},
		"no backlog":      {far, 90, shard, atFirst},
		"a short link":    {near, 90, blob, atFirst},
		"no loss":         {far, -1, blob, atFirst},
		"a loss long ago": {far, 5, blob, atFirst},
	} {
		socket, start := &fakeSocket{tcpState: tcpState{roundTrip: c.roundTrip}, algorithm: atFirst}, time.Now()
		link := congestion{socket: socket}
		for second := range 99 {
			if second == c.lostAt {
				socket.retransmitted++
			}
			link.adapt(0, start.Add(time.Duration(second)*time.Second))
		}
		if link.adapt(c.queued, start.Add(100*time.Second)); socket.algorithm != c.want {
			t.Errorf("with %s the socket uses %s", name, socket.algorithm)
		}
	}
}

func TestAShortLinkLeavesCubicIfItLosesPacketsWithoutAQueue(t *testing.T) {
	const blob, full = 128 << 10, 50 * time.Millisecond
	for name, c := range map[string]struct {
		queues []time.Duration // at each loss
		queued int
		want   string
	}{
		"a faulty link":        {[]time.Duration{0, 0, 0}, blob, whenLossy},
		"a full link":          {[]time.Duration{full, full, full, full}, blob, atFirst},
		"one that is draining": {[]time.Duration{full, 0, full, 0, full, 0}, blob, atFirst},
		"no backlog":           {[]time.Duration{0, 0, 0, 0}, 0, atFirst},
	} {
		socket, now := &fakeSocket{tcpState: tcpState{roundTrip: 2 * time.Millisecond}, algorithm: atFirst}, time.Now()
		link := congestion{socket: socket}
		for _, queue := range c.queues {
			socket.retransmitted, socket.queue, now = socket.retransmitted+1, queue, now.Add(idleLook)
			link.adapt(c.queued, now)
		}
		if socket.algorithm != c.want {
			t.Errorf("%s uses %s", name, socket.algorithm)
		}
	}
}

// BBR would hold such a link to four packets for a moment in every ten seconds, for as long as its session lasts.
func TestAPacketThatWasSentAgainNeedlesslyIsNoLoss(t *testing.T) {
	socket, now := &fakeSocket{tcpState: tcpState{roundTrip: 160 * time.Millisecond}, algorithm: atFirst}, time.Now()
	link := congestion{socket: socket}
	// The peer's word on the first comes a look later, and on the second at once. The third was lost.
	for _, look := range [][2]uint32{{1, 0}, {1, 1}, {2, 2}, {2, 2}, {3, 2}, {4, 2}} {
		if socket.algorithm != atFirst {
			t.Fatalf("it uses %s before any loss is sure", socket.algorithm)
		}
		socket.retransmitted, socket.needless, now = look[0], look[1], now.Add(time.Second)
		link.adapt(2*backlog, now)
	}
	if socket.algorithm != whenLossy {
		t.Errorf("it uses %s after a loss", socket.algorithm)
	}
}
