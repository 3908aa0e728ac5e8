package p2p

import (
	"testing"
	"time"
)

type fakeSocket struct {
	retransmitted uint32
	roundTrip     time.Duration
	algorithm     string
}

func (s *fakeSocket) state() (uint32, time.Duration) { return s.retransmitted, s.roundTrip }
func (s *fakeSocket) use(algorithm string)           { s.algorithm = algorithm }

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
		socket, start := &fakeSocket{roundTrip: c.roundTrip, algorithm: atFirst}, time.Now()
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
