package p2p

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// besiege keeps many sockets at target, from the members' own address. Each
// plays one opening, waits to be closed, and comes back. It returns once all have connected.
func besiege(t *testing.T, target *node, sockets int, open func(net.Conn)) {
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	t.Cleanup(func() { cancel(); all.Wait() })
	var made atomic.Int64
	for range sockets {
		all.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
				socket, err := new(net.Dialer).DialContext(ctx, "tcp", target.Self().Address)
				if err != nil {
					continue
				}
				socket.(*net.TCPConn).SetLinger(0)
				stop := context.AfterFunc(ctx, func() { socket.Close() })
				open(socket)
				made.Add(1)
				io.Copy(io.Discard, socket)
				stop()
				socket.Close()
			}
		})
	}
	eventually(t, "the siege is in place", func() bool { return made.Load() >= int64(sockets) })
}

func knockOf(ticket chain.Ticket) func(net.Conn) {
	data := wire.EncodeKnock(wire.Knock{Protocol: wire.Protocol, Genesis: testChain.Charter.Hash(), Ticket: ticket})
	return func(socket net.Conn) { socket.Write(data) }
}

func TestNobodyKeepsAMemberOut(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	knocking := func(t *testing.T, cfg Config) func(net.Conn) {
		n := start(t, cfg)
		return func(socket net.Conn) { n.knock(socket, testChain.Validators[0].Key) }
	}
	for name, open := range map[string]func(net.Conn){
		"silent":             func(net.Conn) {},
		"slow":               func(socket net.Conn) { socket.Write([]byte{22}) },
		"a validator's key":  knockOf(chain.Ticket{Key: testChain.Validators[1].Key}),
		"a follower's key":   knockOf(*follower(1).Ticket),
		"a forged ticket":    knockOf(testChain.IssueTicket(chaintest.Key("x"), "x", chaintest.Key("x").Public())),
		"a stalled follower": knocking(t, follower(0)),
		"a faulty validator": knocking(t, validator(2)),
	} {
		t.Run(name, func(t *testing.T) {
			target := start(t, validator(0))
			besiege(t, target, 1400, open)
			began := time.Now()
			connect(start(t, validator(1)), target)
			if took := time.Since(began); took >= knockTimeout {
				t.Errorf("the validator got in after %v", took)
			}
			connect(start(t, follower(1)), target)
		})
	}
}

func TestAKnockThatHasArrivedSurvivesEviction(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	a := newAcceptor(start(t, validator(0)).Network, 0)
	a.silent.size = 0 // Every socket is evicted as it enters.
	for range 200 {
		caller, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		knockOf(*follower(0).Ticket)(caller)
		socket, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		site, host := originOf(listener.Addr().(*net.TCPAddr).AddrPort().Addr())
		if knock, err := a.awaitKnock(socket, site, host); err != nil || knock.Ticket != *follower(0).Ticket {
			t.Fatalf("got %+v, %v", knock, err)
		}
	}
}

func TestAStolenKnockOpensNoSession(t *testing.T) {
	t.Parallel()
	target, victim, thief := start(t, validator(0)), start(t, validator(1)), start(t, validator(2))
	for address, want := range map[string]bool{target.Self().Address: false, thief.Self().Address: true} {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		l := link{socket: newSocket(socket), key: target.key}
		if l.Conn, err = victim.knock(socket, target.key); err != nil {
			t.Fatal(err)
		}
		if l.Conn, err = thief.identity.Load().secure(t.Context(), l.Conn, target.key, false); err == nil {
			_, err = thief.greet(l, false, func() {})
		}
		if err == nil || errors.Is(err, errRefused) != want {
			t.Errorf("got %v; want the knock itself to be refused only at another node", err)
		}
	}
	target.expectNothing()
}

// Both keys are made, and then used, at times that are centuries apart.
func TestSessionsIgnoreTheWallClock(t *testing.T) {
	const year = 365 * 24 * time.Hour
	at := func(after time.Duration, do func(*testing.T)) {
		synctest.Test(t, func(t *testing.T) { time.Sleep(after); do(t) })
	}
	for _, c := range []struct{ made, used time.Duration }{{2 * time.Hour, 0}, {200 * year, 0}, {0, 200 * year}} {
		var ids [2]*identity
		at(c.made, func(t *testing.T) {
			for i := range ids {
				var err error
				if ids[i], err = newIdentity(testChain.Keys[i]); err != nil {
					t.Fatal(err)
				}
			}
		})
		at(c.used, func(t *testing.T) {
			var both sync.WaitGroup
			left, right := net.Pipe()
			for i, conn := range []net.Conn{left, right} {
				both.Go(func() {
					conn.SetDeadline(time.Now().Add(time.Second))
					if _, err := ids[i].secure(t.Context(), conn, ids[1-i].public, i == 0); err != nil {
						t.Errorf("%+v: %v", c, err)
					}
				})
			}
			both.Wait()
		})
	}
}

// A peer may send a node to any address and key, so a stranger can be on either side of a call.
func TestStrangersWriteNothingInTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const text = "graffiti"
	n, outsider := start(t, validator(0)), chaintest.Key("stranger")
	for range 100 {
		socket, err := net.Dial("tcp", n.Self().Address)
		if err != nil {
			t.Fatal(err)
		}
		knockOf(chain.Ticket{Name: text, Key: outsider.Public()})(socket)
		io.Copy(io.Discard, socket)
		socket.Close()
	}

	id, err := newIdentity(outsider)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n.Dial(wire.Contact{Key: outsider.Public(), Name: text, Address: listener.Addr().String()})
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	io.ReadFull(socket, make([]byte, wire.KnockSize))
	socket.Write([]byte{accepted})
	secured, err := id.secure(t.Context(), socket, n.key, true)
	if err != nil {
		t.Fatal(err)
	}
	writeGreeting(link{Conn: secured}, wire.Greeting{Refusal: text})
	n.expectLog("a peer refused this node")
	listener.Close()
	n.expectLog("cannot reach a peer")
	if log := n.logs.String(); strings.Contains(log, text) || strings.Count(log, "\n") > 10 {
		t.Errorf("the log says:\n%s", log)
	}
}

func TestNobodyConnectsUnderAnothersName(t *testing.T) {
	t.Parallel()
	v, key := start(t, validator(0)), chaintest.Key("poser")
	connect(start(t, follower(0)), v)
	ticketFor := func(name string) *chain.Ticket {
		return new(testChain.IssueTicket(testChain.OperatorKey, name, key.Public()))
	}
	twin := start(t, Config{Key: key, Ticket: ticketFor("f0")})
	twin.Dial(v.Self())
	twin.expectLog(string(nameTaken))
	twin.Close()

	poser, taken := start(t, Config{Key: key, Ticket: ticketFor("poser")}), ticketFor(testChain.Validators[1].Name)
	poser.hello.Contact.Name, poser.hello.Ticket = taken.Name, taken.Signature
	poser.Dial(v.Self())
	v.expectLog(string(stranger))
	v.expectNothing()
}
