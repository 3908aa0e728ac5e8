package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

const farAddress = "198.18.0.2:7000"

// routed has a node in us-east, and one in europe whose connections are passed on.
func routed(t *testing.T) (*Router, <-chan net.Conn) {
	t.Helper()
	r, err := Route([]Node{{Name: "near", Region: "us-east", P2P: "198.18.0.1:7000"}, {Name: "far", Region: "europe", P2P: farAddress}}, Options{Mbit: 1000})
	if errors.Is(err, ErrCannotRoute) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	var listener net.Listener
	if err := r.Inside("far", func() (err error) { listener, err = net.Listen("tcp4", farAddress); return err }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	accepted := make(chan net.Conn, 1)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			accepted <- conn
		}
	}()
	return r, accepted
}

func routedPair(t *testing.T) (r *Router, near, far net.Conn) {
	t.Helper()
	r, accepted := routed(t)
	near, err := r.dial("near", farAddress)
	if err != nil {
		t.Fatal(err)
	}
	far = <-accepted
	t.Cleanup(func() { near.Close(); far.Close() })
	return r, near, far
}

// A busy machine only makes these transfers longer, so they have no upper bounds.
func TestTheRouterDelaysRealTCPAndSpoilsNoByte(t *testing.T) {
	for name, c := range map[string]struct {
		impair func(*Router)
		least  time.Duration
	}{
		"slow start":  {func(*Router) {}, 3 * RoundTrip(0, 2)},
		"loss":        {func(r *Router) { r.Lose(0.02, 0) }, 3 * RoundTrip(0, 2)},
		"slow link":   {func(r *Router) { r.SetSpeed(2, "far") }, 2 * time.Second},
		"narrow path": {func(r *Router) { r.Narrow(2, "near", "far") }, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, near, far := routedPair(t)
			c.impair(r)
			sent, got := make([]byte, 500_000), make([]byte, 500_000)
			rand.Read(sent)
			began := time.Now()
			go near.Write(sent)
			far.SetDeadline(began.Add(3 * time.Minute))
			if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) || time.Since(began) < c.least {
				t.Errorf("after %v, which should be at least %v: %v; the bytes are equal: %v", time.Since(began), c.least, err, bytes.Equal(got, sent))
			}
		})
	}
}

func TestTheRouterLosesOneWayOrBoth(t *testing.T) {
	for name, c := range map[string]struct {
		impair      func(*Router)
		isNearHeard bool
	}{
		"one-way cut": {func(r *Router) { r.PartitionOneWay([]string{"far"}, []string{"near"}) }, true},
		"partition":   {func(r *Router) { r.Partition([]string{"far"}, []string{"near"}) }, false},
		"loss":        {func(r *Router) { r.Lose(1, 0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, near, far := routedPair(t)
			expect := func(conn net.Conn, toHear bool) {
				t.Helper()
				conn.SetReadDeadline(time.Now().Add(map[bool]time.Duration{true: time.Minute, false: 300 * time.Millisecond}[toHear]))
				if _, err := conn.Read(make([]byte, 1)); (err == nil) != toHear {
					t.Fatalf("reading at %v: %v", conn.LocalAddr(), err)
				}
			}
			c.impair(r)
			near.Write([]byte{1})
			far.Write([]byte{1})
			expect(far, c.isNearHeard)
			expect(near, false)
			r.Heal()
			r.Lose(0, 1) // The two are in different regions.
			expect(near, true)
		})
	}
}

func TestDialsThatWaitHoldNoThreads(t *testing.T) {
	const dials = 300
	r, _ := routed(t)
	r.Partition([]string{"far"}, []string{"near"})
	count := func() int {
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	threads := count()
	for range dials {
		go r.dial("near", farAddress) // It ends with the router.
	}
	// The test knows that they all wait by the sockets of the namespace, which the kernel lists under a heading.
	waiting := func() (sockets int) {
		if err := r.Inside("near", func() error {
			table, err := os.ReadFile("/proc/thread-self/net/tcp")
			sockets = bytes.Count(table, []byte("\n")) - 1
			return err
		}); err != nil {
			t.Fatal(err)
		}
		return sockets
	}
	for deadline := time.Now().Add(socksTimeout); waiting() < dials*2/3; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d dials wait", waiting())
		}
	}
	if more := count() - threads; more > dials/3 {
		t.Errorf("%d dials hold %d threads", dials, more)
	}
}
