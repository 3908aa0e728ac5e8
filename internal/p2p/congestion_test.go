package p2p

import (
	"testing"
	"time"
)

type fakeSocket struct {
	lossy     bool
	algorithm string
}

func (s *fakeSocket) isLongAndLossy() bool { return s.lossy }
func (s *fakeSocket) use(algorithm string) { s.algorithm = algorithm }

func TestOnlyABacklogOnALossyLinkLeavesCubic(t *testing.T) {
	const shard, blob = 11 << 10, 128 << 10
	socket, now := &fakeSocket{algorithm: whileIdle}, time.Now()
	c := congestion{socket: socket}
	for _, step := range []struct {
		what   string
		after  time.Duration
		lossy  bool
		queued int
		want   string
	}{
		{"a backlog without loss", 0, false, blob, whileIdle},
		{"loss without a backlog", time.Second, true, shard, whileIdle},
		{"both", time.Second, true, blob, whileLossy},
		{"a pause between two replies", 2 * time.Second, true, 0, whileLossy},
		{"only votes for a while", backlogEnds, true, 200, whileIdle},
		{"a new backlog", time.Second, true, blob, whileLossy},
	} {
		now, socket.lossy = now.Add(step.after), step.lossy
		if c.adapt(step.queued, now); socket.algorithm != step.want {
			t.Fatalf("after %s the socket uses %s", step.what, socket.algorithm)
		}
	}
}
