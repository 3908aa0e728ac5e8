package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

const day = 24 * time.Hour

// misdate gives a running node a wrong time at once, as if its wall clock had been off by skew when it started.
func (n *node) misdate(skew time.Duration) {
	n.stepClock(skew - n.skew)
	n.process.time = clock.New(n.world.chain.Genesis, n.process.Now(), n.wall())
}

// longestGap runs for a while, and returns the longest time in which no node committed a new height.
func (w *world) longestGap(d time.Duration) (longest time.Duration) {
	height, since := w.witness.height, w.now
	for end := w.now + d; w.now < end && len(w.failures) == 0; w.run(100 * time.Millisecond) {
		if longest = max(longest, w.now-since); w.witness.height > height {
			height, since = w.witness.height, w.now
		}
	}
	return longest
}

// A chain with the real retention runs for a minute. Then some of its five machines, the last of which is
// a follower, get a wrong wall clock for a while. Nobody helps it, apart from setting the clocks right.
func TestWrongClocksCostNoBlobAndNeedNoOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const noStall = 2 * time.Second
	for name, c := range map[string]struct {
		machines  int
		by, lasts time.Duration
		restart   bool
		gap       time.Duration // the longest wait for a block after the correction
		misdates  bool          // blocks get the wrong date
	}{
		"all step ahead briefly":       {5, 19 * day, 3 * time.Second, false, noStall, false},
		"all step back briefly":        {5, -19 * day, 50 * time.Second, false, noStall, false},
		"all step ahead and follow":    {5, 19 * day, 80 * time.Second, false, time.Minute, true},
		"half are ahead for hours":     {2, 19 * day, longestSplit * time.Hour, false, time.Minute, false},
		"a quorum starts ahead":        {3, 19 * day, 30 * time.Second, true, time.Minute, true},
		"all start a century ahead":    {5, 36500 * day, 30 * time.Second, true, time.Minute, true},
		"all start a little behind":    {5, -40 * time.Second, 30 * time.Second, true, time.Minute, true},
		"all start before the genesis": {5, -19 * day, 30 * time.Second, true, time.Minute, false},
		"half start ahead":             {2, 19 * day, 30 * time.Second, true, time.Minute, false},
		"one starts ahead":             {1, 2 * time.Hour, 30 * time.Second, true, 3 * time.Second, false},
	} {
		for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
			t.Run(name+"/"+string(pace), func(t *testing.T) {
				t.Parallel()
				s := plain(1, 4, 1)
				s.pace, s.retention, s.load = pace, 18*day, 0.05
				stage(t, s, func(w *world) {
					w.run(time.Second)
					saved := w.save(w.nodes[4], chaintest.Blob([]byte("before")))[0]
					w.run(time.Minute)
					for _, n := range w.nodes[:c.machines] {
						if n.stepClock(c.by); c.restart {
							n.process.kill(time.Second)
						}
					}
					w.run(min(c.lasts, 2*time.Minute))
					w.clients.quiet = c.lasts > 2*time.Minute // Or a long stall would leave too many posts for the calm.
					w.run(max(0, c.lasts-2*time.Minute))
					if misdated := w.dateError() > 30*time.Second && w.longestGap(noStall) < noStall-time.Second/2; misdated != c.misdates {
						t.Errorf("the last block is dated %s from the real time", w.dateError())
					}

					w.correctClocks()
					gap := w.longestGap(time.Minute)
					if t.Logf("the longest wait for a block was %s", gap); gap > c.gap {
						t.Errorf("that is more than %s", c.gap)
					}
					w.await(2*time.Minute, func() error {
						if w.dateError() > 3*time.Second {
							return errors.New("blocks still get the wrong date")
						}
						return nil
					})
					w.calm()
					for _, n := range w.nodes {
						if _, err := n.process.store.Blob(saved.Height, saved.Index); err != nil || n.process.store.Bounds().Earliest > 1 {
							t.Errorf("%s holds %+v, and its first blob gives %v", n, n.process.store.Bounds(), err)
						}
					}
				})
			})
		}
	}
}

// Left alone, the validators would keep the wrong time for as long again as they had run with it.
func TestRestartingAThirdOfTheValidatorsEndsAWrongDateAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	stage(t, plain(1, 4, 1), func(w *world) {
		for _, n := range w.nodes {
			n.stepClock(19 * day)
		}
		w.run(2 * time.Minute)
		w.correctClocks()
		for _, n := range w.nodes[:2] {
			w.run(5 * time.Second)
			n.process.kill(time.Second)
		}
		if gap := w.longestGap(20 * time.Second); gap > 15*time.Second || w.dateError() > 3*time.Second {
			t.Errorf("the chain stopped for %s, and its date is off by %s", gap, w.dateError())
		}
		w.calm()
	}, "block time set back")
}

// dateError returns how far the date of the last block is from the real time.
func (w *world) dateError() time.Duration {
	return w.witness.headers[w.witness.height].Time.Std().Sub(w.clock()).Abs()
}

// Each step ahead would earn the schedule's whole credit, and the blocks made with it count toward expiry.
// Only full blocks can spend most of that credit, so the chain is tried both idle and flooded.
func TestRacingWallClocksDoNotSpeedTheChainUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const seconds = 100
	for _, flooded := range []bool{false, true} {
		s := plain(1, 4, 0)
		if flooded {
			s.load = 3
		}
		stage(t, s, func(w *world) {
			w.clients.quiet = !flooded
			w.run(3 * time.Second)
			from := w.witness.height
			for range seconds {
				for _, n := range w.nodes {
					n.stepClock(time.Hour)
				}
				w.run(time.Second)
			}
			if blocks := w.witness.height - from; blocks < seconds-1 || blocks > seconds+1 {
				t.Errorf("flooded: %t; %d blocks in %d seconds", flooded, blocks, seconds)
			}
		})
	}
}

// The window is shorter than the hour that one jump may take from it, so only the uptime and the count of blocks protect it.
func TestTheCountOfBlocksKeepsAShortWindowThroughAJump(t *testing.T) {
	s := plain(1, 4, 0)
	s.history, s.retention, s.clockBound = 100, 100*time.Second, 663*time.Millisecond // The margin is then five blocks.
	stage(t, s, func(w *world) {
		w.run(3 * time.Second)
		for _, n := range w.nodes {
			n.misdate(19 * day)
		}
		w.run(20 * time.Second)
		for _, n := range w.nodes {
			held := n.process.store.Bounds()
			tip, elapsed := held.Tip, 100*time.Second+w.now
			if spent := time.Duration(tip.Height)*time.Second - elapsed; tip.Uptime > elapsed || spent < 8*time.Second {
				t.Errorf("after %v, %s has %d blocks and an uptime of %v: the jump should add blocks, and no uptime", elapsed, n, tip.Height, tip.Uptime)
			}
			// Each block of the history has a second of uptime.
			if want := uint64((tip.Uptime - 105*time.Second - 1) / time.Second); held.Earliest != want {
				t.Errorf("%s starts at block %d, but a whole window and its margin start at %d", n, held.Earliest, want)
			}
		}
	}, "block from the future")
}

// The follower restarts while the uptime stands still, so its disk must have the pause too.
func TestABlobSavedWhileTheClocksWereAheadOutlastsItsReceipt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 1)
	s.retention, s.load = 300*time.Second, 0.05
	stage(t, s, func(w *world) {
		w.run(3 * time.Second)
		for _, n := range w.nodes {
			n.misdate(25 * time.Second)
		}
		w.run(3 * time.Second)
		saved := w.save(w.nodes[4], chaintest.Blob([]byte("misdated")))[0]
		for _, n := range w.nodes {
			n.misdate(0)
		}
		w.run(8 * time.Second)
		w.nodes[4].process.kill(time.Second)
		w.run(saved.ExpiresAt.Std().Sub(w.clock()))
		for _, n := range w.nodes {
			if b := n.process.store.Bounds(); b.Earliest > saved.Height {
				t.Errorf("at its expires_at, %s has given up block %d: it starts at %d", n, saved.Height, b.Earliest)
			}
		}
		w.calm()
	}, "block time set back")
}

// The clocks are ahead by two windows. The follower restarts meanwhile, so its disk must have the doubt too.
func TestABlobSavedAfterALeapOfTheClocksOutlastsItsReceipt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 1)
	s.retention, s.load = 300*time.Second, 0.05
	stage(t, s, func(w *world) {
		w.run(3 * time.Second)
		for _, n := range w.nodes {
			n.misdate(2 * s.retention)
		}
		w.run(3 * time.Second)
		w.nodes[4].process.kill(time.Second)
		w.run(5 * time.Second)
		saved := w.save(w.nodes[4], chaintest.Blob([]byte("misdated")))[0]
		for _, n := range w.nodes {
			n.misdate(0)
		}
		w.run(saved.ExpiresAt.Std().Sub(w.clock()))
		for _, n := range w.nodes {
			if b := n.process.store.Bounds(); b.Earliest > saved.Height {
				t.Errorf("at its expires_at, %s has given up block %d: it starts at %d", n, saved.Height, b.Earliest)
			}
		}
		w.calm()
	}, "block time set back")
}

// To a node whose clock is slow, each old block that it catches up on seems newer than the read.
func TestANodeWithASlowClockDeniesNoBlobWhileItCatchesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		const away = 2 * time.Minute
		follower := w.nodes[4]
		w.clients.shunned = follower
		w.run(3 * time.Second)
		follower.stepClock(-time.Hour)
		follower.process.kill(away)
		w.run(away - 5*time.Second)
		saved := w.save(w.nodes[0], chaintest.Blob([]byte("missed")))[0]
		w.until("the follower is up", follower.up)
		var nextRead time.Duration
		w.until("the follower has the blob", func() bool {
			if p := follower.process; w.now >= nextRead {
				nextRead = w.now + 10*time.Millisecond
				p.do(func() { w.clients.readByHash(p, saved.Commitment) })
			}
			return follower.process.tip() >= saved.Height
		})
	})
}

// Each jump is too small to tell from a block that is a little late, and a node takes its wall clock's word when it starts.
func TestRestartsWithClocksThatCreepAheadExpireNothingBeforeItsDate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 0)
	s.retention, s.load = 250*time.Second, 0.05
	stage(t, s, func(w *world) {
		w.run(3 * time.Second)
		saved := w.save(w.nodes[0], chaintest.Blob([]byte("dated right")))[0]
		for i := 0; saved.ExpiresAt.Std().Sub(w.clock()) > 2*time.Second; i++ {
			n := w.nodes[i%len(w.nodes)]
			n.stepClock(s.clockBound)
			n.process.kill(10 * time.Millisecond)
			w.run(2 * time.Second)
		}
		for _, n := range w.nodes {
			if b := n.process.store.Bounds(); b.Earliest > saved.Height {
				t.Errorf("before its expires_at, %s has given up block %d: it starts at %d", n, saved.Height, b.Earliest)
			}
		}
	})
}

// A validator cannot vouch for the uptime before its start, and with long intervals that can be more than it will ever have run.
func TestValidatorsThatHaveJustStartedHoldUpNoLongInterval(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		s := plain(1, 4, 0)
		s.pace, s.interval = pace, 10*time.Second
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(25 * time.Second)
			from := w.witness.height
			for i := range 25 {
				w.nodes[i%4].process.kill(10 * time.Millisecond)
				w.run(4 * time.Second)
			}
			if blocks := w.witness.height - from; blocks < 7 {
				t.Errorf("%s: %d blocks in ten intervals", pace, blocks)
			}
		})
		s.interval = time.Minute
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(150 * time.Second)
			for _, n := range w.nodes {
				n.process.kill(2 * time.Minute)
			}
			w.run(2 * time.Minute)
			from := w.witness.height
			if w.run(10 * time.Second); w.witness.height == from {
				t.Errorf("%s: no block within ten seconds of a blackout", pace)
			}
		})
	}
}
