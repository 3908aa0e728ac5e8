//go:build long

package p2p

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/yardstick"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
)

// volleys returns what liars may send without end, by name.
func volleys() map[string][]byte {
	repeat := func(l lane, m wire.Message) []byte {
		one := chunk(l, wire.Encode(m))
		return bytes.Repeat(one, max(1, BatchBytes/len(one)))
	}
	vote := realChain.SignStatement(realChain.Keys[1], chain.Position{Height: 1, Step: chain.Prevote}, chain.Hash{})
	return map[string][]byte{
		"votes":      repeat(urgent, &wire.Votes{Votes: []chain.Statement{vote}}),
		"wants":      repeat(urgent, &wire.Want{}),
		"blobs":      repeat(bulk, &wire.Blob{Blob: chaintest.Blob(make([]byte, 60_000))}),
		"keepalives": bytes.Repeat(keepalive, 1000),
	}
}

// The liars are in another process, so that this one's time is the validator's alone. It checks every vote that it is given.
func TestWhatAFloodCostsAValidator(t *testing.T) {
	if address := os.Getenv("FLOOD_ADDRESS"); address != "" {
		flood(t, address, volleys()[os.Getenv("FLOOD_VOLLEY")], os.Getenv("FLOOD_RECONNECTS") == "true")
		return
	}
	// The limits are for a validator with one core. With more, the runtime spends idle ones on spinning and on garbage.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const warmUp, measured = 15, 15 // seconds
	const handshake = 2500 * time.Microsecond
	for name := range volleys() {
		for _, reconnects := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",reconnects=", reconnects), func(t *testing.T) {
				n := onRealChain(t, 0)
				liars := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestWhatAFloodCostsAValidator$")
				liars.Env = append(os.Environ(), "FLOOD_ADDRESS="+n.Self().Address, "FLOOD_VOLLEY="+name, fmt.Sprint("FLOOD_RECONNECTS=", reconnects))
				if err := liars.Start(); err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { liars.Wait() })
				n.serve(0, warmUp)
				read := n.Counters().BytesReceived
				w := n.measure(warmUp, measured)
				mbit := float64(n.Counters().BytesReceived-read) * 8 / 1e6 / measured
				most := 55 * time.Millisecond
				if w.signatures*int(pricedCheck) > measured*int(most) {
					t.Errorf("it has checked %d signatures in %d s", w.signatures, measured)
				}
				if w.sessions > (39+maxFollowers)*int(measured*time.Second/budget.SessionEvery+1) {
					t.Errorf("it has begun %d sessions in %d s", w.sessions, measured)
				}
				if reconnects {
					most += 39 * handshake * 1000 / time.Duration(budget.SessionEvery.Milliseconds()) // Validators must be let back in.
				}
				if t.Logf("%v and %.1f Mbit a second", w, mbit); w.cost() > most || mbit > 31 || mbit == 0 {
					t.Fail()
				}
			})
		}
	}
}

// pricedCheck is how long a signature's check takes on the core in whose time package budget states its prices.
const pricedCheck = 75 * time.Microsecond

// work is what a node has done for its peers.
type work struct {
	signatures, sessions int
	cpu                  time.Duration // in each second
	check                time.Duration // of a signature, on this host meanwhile
}

// cost returns the processor time of each second. A host that is slower than the prices assume is scaled to those, and a faster one is not.
func (w work) cost() time.Duration { return w.cpu * pricedCheck / max(w.check, pricedCheck) }

func (w work) String() string {
	return fmt.Sprintf("%v of a core (%v on this host, where a check takes %v), %d signatures, %d sessions",
		w.cost().Round(time.Millisecond), w.cpu.Round(time.Millisecond), w.check.Round(time.Microsecond), w.signatures, w.sessions)
}

// measure is serve, in turns with the yardstick, since a shared host's speed changes from second to second.
func (n *node) measure(from, heights uint64) (all work) {
	for height := range heights {
		began := cpuTime()
		w := n.serve(from+height, 1)
		all.cpu += (cpuTime() - began) / time.Duration(heights)
		all.signatures, all.sessions = all.signatures+w.signatures, all.sessions+w.sessions
		all.check += yardstick.SignatureCheck(50, cpuTime) / time.Duration(heights)
	}
	return all
}

// serve takes in events for so many heights of a second each, and counts the signatures and sessions.
func (n *node) serve(from, heights uint64) (w work) {
	for height := range heights {
		n.Reached(from+height+1, 0)
		for end := time.After(time.Second); end != nil; {
			select {
			case <-end:
				end = nil
			case <-n.Ready():
				for e, ok := n.Next(); ok; e, ok = n.Next() {
					if e.Kind == Connected {
						w.sessions++
					}
					for _, s := range wire.Statements(e.Message) {
						realChain.Authenticate(s)
						w.signatures++
					}
				}
			}
		}
	}
	return w
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// flood runs 39 validators and all followers until the process is killed.
func flood(t *testing.T, address string, volley []byte, reconnects bool) {
	target := realChain.Validators[0].Key
	for i := range 39 + maxFollowers {
		name := fmt.Sprint("f", i)
		cfg := Config{Charter: realChain.Charter, Key: chaintest.Key(name), Ticket: realChain.Ticket(name)}
		if i < 39 {
			cfg.Key, cfg.Ticket = realChain.Keys[1+i], nil
		}
		n := start(t, cfg)
		go func() {
			for ; ; time.Sleep(10 * time.Millisecond) {
				socket, err := n.endpoint.DialContext(n.ctx, "tcp", address)
				if err != nil {
					os.Exit(0)
				}
				l, err := n.secure(n.ctx, socket, target, false)
				if err == nil {
					_, err = n.greet(l, false, func() {})
				}
				if err == nil {
					go io.Copy(io.Discard, l)
					if reconnects {
						l.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
					}
					for err == nil {
						_, err = l.Write(volley)
					}
					n.mu.Lock()
					n.end(n.sessions[target], errHangup)
					n.mu.Unlock()
					n.drain()
				}
				socket.Close()
			}
		}()
	}
	select {}
}
