package p2p

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/net/wire"
)

// dropAbove has the kernel drop the packets of over so many bytes that come for a socket.
func dropAbove(t testing.TB, socket any, bytes uint32) {
	t.Helper()
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	raw.Control(func(socket uintptr) {
		err = unix.SetsockoptSockFprog(int(socket), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		t.Skipf("the kernel lets this process filter no packets: %v", err)
	}
}

// sendLarge sends a post on a session whose path has IPv4's least MTU, and returns the receiver's next event.
func sendLarge(from, to *node) EventKind {
	const mtu, ipHeader = 576, 20
	dropAbove(to.t, to.session(from.key).link.socket.Conn, mtu-ipHeader)
	from.Send(fullPost, to.key)
	return to.next().Kind
}

// choke has a session lose its large packets, and waits for the next one.
func choke(from, to *node) {
	// Frequent keepalives, so that a busy machine does not pass for a partition.
	back := to.session(from.key)
	to.wg.Go(func() {
		for ; back.ctx.Err() == nil; sleep(back.ctx, watchSlack) {
			back.wroteAt.sinceOrigin.Store(1)
			back.askTurn()
		}
	})
	if kind := sendLarge(from, to); kind != Disconnected {
		to.t.Fatalf("the path let event %d through", kind)
	}
	from.expect(Disconnected, to)
	from.expect(Connected, to)
	to.expect(Connected, from)
}

func TestAPathThatDropsLargePacketsCostsOneSession(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	a, b, other := start(t, validator(0)), start(t, validator(1)), start(t, validator(2))
	connect(b, a)
	choke(a, b)
	if sendLarge(a, b) != Message {
		t.Fatalf("the next session ended too; the sender's log:\n%s", a.logs)
	}
	a.expectLog(chokedWarning)
	connect(a, other)
	if _, slowed := a.session(other.key).link.socket.direct.(narrowIO); slowed {
		t.Error("one peer has made a validator send small segments to another")
	}
}

func TestAFollowerWhoseLargePacketsAreDroppedLosesNoSessionWithANewGateway(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	f, old, gateway := start(t, follower(0)), start(t, validator(0)), start(t, validator(1))
	connect(f, old)
	choke(f, old)
	connect(f, gateway)
	if sendLarge(f, gateway) != Message {
		t.Fatalf("that session ended too; the follower's log:\n%s", f.logs)
	}
}

func TestAPartitionLeavesSegmentsLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, bothWays := range map[string]bool{"both ways": true, "one way": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := start(t, validator(0)), start(t, validator(1))
			connect(a, b)
			dropAbove(t, b.session(a.key).link.socket.Conn, 0)
			if bothWays {
				dropAbove(t, a.session(b.key).link.socket.Conn, 0)
			}
			a.Send(fullPost, b.key)
			b.Send(&wire.RecoveryRequest{}, a.key)
			a.expectLog("disconnected")
			if strings.Contains(a.logs.String(), chokedWarning) {
				t.Errorf("it blames the size of its packets:\n%s", a.logs)
			}
		})
	}
}

func TestHangingUpEarlyInAPartitionLeavesSegmentsLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	a, b := start(t, validator(0)), start(t, validator(1))
	connect(a, b)
	s := a.session(b.key)
	dropAbove(t, b.session(a.key).link.socket.Conn, 0)
	dropAbove(t, s.link.socket.Conn, 0)
	a.Send(fullPost, b.key)
	time.Sleep(lapse * 6 / 10)
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.wasChoked() {
		t.Error("it would blame the size of its packets")
	}
}
