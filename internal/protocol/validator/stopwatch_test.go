package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
)

// heldFor returns for how long, in real time, a chain holds a block if its validator's clock
// jumps a second ahead after each of the first blocks. The host's time is the real one.
func heldFor(t *testing.T, window time.Duration, jumps int, restarts bool) time.Duration {
	net := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = window })
	env, real := hosttest.New(t, net, net.Validators[0].Key)
	watch, tip := NewStopwatch(env, net.Anchor()), net.Anchor()
	commit := func(jump time.Duration) {
		real.Time = real.Time.Add(time.Second)
		tip = net.Extend(tip, chain.Header{Time: tip.Time.Add(time.Second + jump)}).Anchor()
		for !watch.hasPassedOrWake(tip.Uptime) {
			real.Time++
		}
		watch.TipMoved(tip)
	}
	commit(0)
	began := real.Time
	for next := tip; !net.Expired(next, tip); jumps-- {
		if jumps <= 0 {
			commit(0)
			continue
		}
		if restarts {
			watch = NewStopwatch(env, tip)
		}
		commit(time.Second)
	}
	return real.Time.Sub(began)
}

func TestMoreJumpsThanTheMarginHasIntervalsExpireNothingBeforeItsDate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, window := range []time.Duration{10 * time.Hour, 250 * time.Second} {
		for _, restarts := range []bool{false, true} {
			for _, jumps := range []int{1000, 100_000} {
				if held := heldFor(t, window, jumps, restarts); held < window {
					t.Errorf("%d jumps, restarts: %t; a block expired after %v of %v", jumps, restarts, held, window)
				}
			}
		}
	}
}

func TestJumpsExpireNothingBeforeItsDateInAShortWindow(t *testing.T) {
	for _, window := range []time.Duration{2 * time.Second, 10 * time.Second, 100 * time.Second, 249 * time.Second} {
		for _, restarts := range []bool{false, true} {
			for _, jumps := range []int{10, 1000} {
				if held := heldFor(t, window, jumps, restarts); held < window {
					t.Errorf("%d jumps, restarts: %t; a block expired after %v of %v", jumps, restarts, held, window)
				}
			}
		}
	}
}

func TestRightClocksWaitForTheStopwatchOnlyAfterAStart(t *testing.T) {
	env, real := hosttest.New(t, network, network.Validators[0].Key)
	watch, tip := NewStopwatch(env, network.Anchor()), network.Anchor()
	// Proposers' clocks are a whole bound ahead and behind in turn, and a block takes 400 ms to commit.
	waits := func(blocks int) (count int) {
		for i := range blocks {
			skew := time.Duration(i%2*2-1) * network.ClockBound.Duration
			real.Time = real.Time.Add(600 * ms)
			tip = network.Extend(tip, chain.Header{Time: max(tip.Time+1, real.Time.Add(skew))}).Anchor()
			if !watch.hasPassedOrWake(tip.Uptime) {
				count++
			}
			real.Time = real.Time.Add(400 * ms)
			watch.TipMoved(tip)
		}
		return count
	}
	if count := waits(1000); count > 0 {
		t.Errorf("%d prevotes of a new chain had to wait", count)
	}
	watch = NewStopwatch(env, tip)
	if first, later := waits(150), waits(1000); first == 0 || later > 0 {
		t.Errorf("%d of the first prevotes after a start had to wait, and %d later ones", first, later)
	}
}
