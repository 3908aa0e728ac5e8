//go:build long

package p2p

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

// The liars send each keepalive alone, and spend 47 ms of budget in each second together, so none has to wait.
func TestLiarsThatNeverWaitCostNoMoreThanTheirBudgets(t *testing.T) {
	if address := os.Getenv("FLOOD_ADDRESS"); address != "" {
		trickle(t, address)
		return
	}
	bug := known.Sometimes(t, 477, "of a core in each second")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const warmUp, measured = 5, 10 // seconds
	n := onRealChain(t, 0)
	liars := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	liars.Env = append(os.Environ(), "FLOOD_ADDRESS="+n.Self().Address)
	if err := liars.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { liars.Wait() })
	n.serve(0, warmUp)
	cpu := cpuTime()
	n.serve(warmUp, measured)
	if cpu = (cpuTime() - cpu) / measured; cpu > 55*time.Millisecond {
		bug.Errorf("they cost %v of a core in each second", cpu.Round(time.Millisecond))
	}
}

// trickle runs 39 validators and all followers until the process is killed.
func trickle(t *testing.T, address string) {
	for i := range 39 + maxFollowers {
		name, every := fmt.Sprint("f", i), 30*time.Millisecond
		cfg := Config{Charter: realChain.Charter, Key: chaintest.Key(name), Ticket: realChain.Ticket(name)}
		if i < 39 {
			cfg.Key, cfg.Ticket, every = realChain.Keys[1+i], nil, 5*time.Millisecond
		}
		n := start(t, cfg)
		socket, err := n.endpoint.DialContext(n.ctx, "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l, err := n.secure(n.ctx, socket, realChain.Validators[0].Key, false)
		if err == nil {
			_, err = n.greet(l, false, func() {})
		}
		if err != nil {
			t.Fatal(err)
		}
		go io.Copy(io.Discard, l)
		go func() {
			time.Sleep(rand.N(every))
			for range time.Tick(every) {
				if _, err := l.Write(keepalive); err != nil {
					os.Exit(0)
				}
			}
		}()
	}
	select {}
}
