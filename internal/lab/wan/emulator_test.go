package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/proxy"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A busy machine only makes things slower, so these tests check lower bounds on time.

type world struct {
	*Emulator
	t         testing.TB
	nodes     []Node
	listeners []net.Listener
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newWorld has a node in each of the regions, named "0", "1" and so on.
func newWorld(t testing.TB, mbit float64, regions ...string) *world {
	t.Helper()
	w := &world{t: t}
	var reserved []net.Listener
	for i, region := range regions {
		w.listeners, reserved = append(w.listeners, listen(t)), append(reserved, listen(t))
		w.nodes = append(w.nodes, Node{fmt.Sprint(i), region, w.listeners[i].Addr().String(), reserved[i].Addr().String()})
	}
	for _, listener := range reserved {
		listener.Close()
	}
	var err error
	if w.Emulator, err = Start(w.nodes, Options{Mbit: mbit}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	return w
}

func (w *world) dial(from int, address string, patience time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	socks, _ := proxy.SOCKS5("tcp", w.nodes[from].Proxy, nil, proxy.Direct)
	return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

func (w *world) connect(from, to int) (caller, callee net.Conn) {
	w.t.Helper()
	caller, err := w.dial(from, w.nodes[to].P2P, time.Minute)
	if err == nil {
		callee, err = w.listeners[to].Accept()
	}
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

// transfer checks that random bytes arrive unchanged, and returns how long they took.
func (w *world) transfer(from, to net.Conn, size int) time.Duration {
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	began := time.Now()
	go from.Write(sent)
	to.SetReadDeadline(began.Add(time.Minute))
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, sent) {
		w.t.Errorf("%d bytes did not arrive as sent: %v", size, err)
	}
	return time.Since(began)
}

func atLeast(t *testing.T, what string, took, want time.Duration) {
	t.Helper()
	if t.Logf("%s took %v", what, took); took < want {
		t.Errorf("%s should take at least %v", what, want)
	}
}

func TestDistanceDelayAndLossAddUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const ms = time.Millisecond
	w := newWorld(t, 100, "us-east", "us-west")
	began := time.Now()
	a, b := w.connect(0, 1)
	atLeast(t, "connecting", time.Since(began), 64*ms)
	atLeast(t, "the way there", w.transfer(a, b, 1), 32*ms)
	atLeast(t, "the way back", w.transfer(b, a, 1), 32*ms)
	w.Impair(Conditions{Delay: 18 * ms}, "1")
	atLeast(t, "a delayed way", w.transfer(a, b, 1), 50*ms)
	w.Impair(Conditions{Loss: 1}, "0")
	atLeast(t, "a lost packet", w.transfer(a, b, 1), 450*ms)
	a.Close()
	if _, err := b.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("after the sender closed, the receiver got %v", err)
	}
}

func TestLossBetweenRegionsSparesTheLinksInsideOne(t *testing.T) {
	w := newWorld(t, 100, "us-east", "us-east", "us-west")
	w.Lose(0.25, 0)
	if near, far := w.path(w.host("0"), w.host("1")), w.path(w.host("0"), w.host("2")); near.loss != 0 || far.loss != 0.25 {
		t.Errorf("the loss is %v inside a region and %v between two", near.loss, far.loss)
	}
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	for a := range Regions {
		for b := range a {
			if RoundTrip(a, b) != RoundTrip(b, a) {
				t.Errorf("%s and %s disagree", Regions[a], Regions[b])
			}
		}
	}
}

func TestConnectionsShareTheUplinkAndTheDownlink(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newWorld(t, 100, "local", "local", "local", "local", "local")
	for _, line := range []string{"the uplink", "the downlink"} {
		var wg sync.WaitGroup
		began := time.Now()
		for other := 1; other <= 4; other++ {
			from, to := w.connect(0, other)
			if line == "the downlink" {
				from, to = to, from
			}
			wg.Go(func() { w.transfer(from, to, 1_250_000) })
		}
		wg.Wait()
		atLeast(t, "40 Mbit through "+line, time.Since(began), 400*time.Millisecond)
	}
}

// With a fair queue for each connection, the lone byte would pass in a few milliseconds.
func TestABulkTransferDelaysTheNodesOtherConnections(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, line := range []string{"the uplink", "the downlink"} {
		w := newWorld(t, 100, "local", "local", "local", "local")
		connect := func(other int) (from, to net.Conn) {
			if from, to = w.connect(0, other); line == "the downlink" {
				return to, from
			}
			return from, to
		}
		var bulk sync.WaitGroup
		for other := 1; other <= 2; other++ {
			from, to := connect(other)
			bulk.Go(func() { w.transfer(from, to, 5<<20) }) // It arrives whole, whatever is dropped.
		}
		from, to := connect(3)
		var worst time.Duration
		for began := time.Now(); time.Since(began) < 700*time.Millisecond; {
			worst = max(worst, w.transfer(from, to, 1))
		}
		bulk.Wait()
		atLeast(t, "a byte through "+line, worst, queueTime/2)
	}
}

func TestAFullQueueDropsAndTheWindowRegrows(t *testing.T) {
	l, now := newLine(1), time.Now()
	if _, ok := l.enqueue(now, 1<<20); !ok {
		t.Error("an idle line dropped")
	}
	if _, ok := l.enqueue(now, 1); ok {
		t.Error("a full line took more")
	}
	var w window
	w.shrink(now, 1_000_000, time.Second)
	w.shrink(now, 1_000, time.Second)
	if first, then := w.size(now), w.size(now.Add(10*time.Second)); first/1000 != 700 && first/1000 != 699 || then < 1_000_000 {
		t.Errorf("after drops at 1 MB the window was %d bytes, and %d ten seconds later", first, then)
	}
}

func TestAPartitionIsSilentAndHeals(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newWorld(t, 100, "local", "local", "local")
	a, b := w.connect(0, 1)
	w.Partition([]string{"0"}, []string{"1"})
	a.Write([]byte("held"))
	a.Close()
	b.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if _, err := b.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the partition returned %v", err)
	}
	began := time.Now()
	if _, err := w.dial(1, w.nodes[0].P2P, 300*time.Millisecond); err == nil {
		t.Error("a call crossed the partition")
	}
	atLeast(t, "an unanswered call", time.Since(began), 300*time.Millisecond)
	caller, callee := w.connect(0, 2)
	w.transfer(caller, callee, 1)

	w.Heal()
	b.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(b); string(got) != "held" || err != nil {
		t.Errorf("after the heal came %q, %v", got, err)
	}
}

func TestASenderIsHeldBackByAReceiverThatDoesNotRead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newWorld(t, 1000, "local", "local")
	a, _ := w.connect(0, 1)
	a.SetWriteDeadline(time.Now().Add(time.Second))
	if count, err := a.Write(make([]byte, 64<<20)); err == nil {
		t.Errorf("the emulator took all %d bytes", count)
	}
}

func TestOnlyListedNodesAreReached(t *testing.T) {
	w := newWorld(t, 100, "local", "local")
	w.listeners[1].Close()
	for address, want := range map[string]string{listen(t).Addr().String(): "not allowed", w.nodes[1].P2P: "refused"} {
		if _, err := w.dial(0, address, time.Minute); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func TestStartSaysWhatIsWrong(t *testing.T) {
	const free = "127.0.0.1:0"
	for want, nodes := range map[string][]Node{
		"not a loopback address": {{"a", "local", "192.0.2.1:1", free}},
		"the regions are":        {{"a", "tokyo", free, free}, {"b", "mars", free, free}},
		"address already in use": {{"a", "local", free, free}, {"b", "local", free, listen(t).Addr().String()}},
	} {
		if _, err := Start(nodes, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}
