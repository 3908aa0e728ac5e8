package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// See bug 8301. An fsync takes so many milliseconds at each validator, or it is dead. The simulator writes the two copies of the signing record one after the other.
func TestPostsAreSavedWhileDisksAreSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const dead = -1
	for name, millis := range map[string][]time.Duration{
		"all alike":            {1000, 1000, 1000, 1000},
		"each its own":         {200, 500, 1000, 2000},
		"one that all need":    {0, 0, dead, 2000},
		"all, and one is dead": {1000, 1000, dead, 1000},
	} {
		for _, pace := range []chain.Pace{chain.Eager, chain.Steady} {
			t.Run(fmt.Sprint(name, " ", pace), func(t *testing.T) {
				t.Parallel()
				s := onLimitedMachines(len(millis), 2)
				s.pace, s.blobSize, s.maxBlobs, s.retention = pace, 200, 60, time.Hour
				stage(t, s, func(w *world) {
					w.clients.quiet = true
					w.run(5 * time.Second)
					for i, n := range w.validators() {
						if n.syncTime = millis[i] * time.Millisecond; millis[i] == dead {
							n.process.kill(time.Hour)
						}
					}
					w.run(5 * time.Second)
					began, posts := w.now, w.postSteadily(1, 20, w.nodes[len(millis):])
					for unsaved(posts) > 0 && w.now < began+2*time.Minute && !w.isOver() {
						w.run(time.Second)
					}
					if t.Logf("%v, %d blocks", w.now-began, w.witness.height); unsaved(posts) > 0 {
						t.Errorf("%d of %d posts are unsaved", unsaved(posts), len(posts))
					}
				})
			})
		}
	}
}

// See bug 10909. A height takes longer than a node with a fast disk would wait for it.
func TestAChainThatCommitsOnSlowDisksSendsNoClientAway(t *testing.T) {
	t.Parallel()
	for _, atValidators := range []bool{true, false} {
		s := onLimitedMachines(4, 2)
		s.pace, s.blobSize, s.maxBlobs, s.retention = chain.Eager, 200, 60, time.Hour
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(5 * time.Second)
			for _, n := range w.validators() {
				n.syncTime = 2 * time.Second
			}
			from, entries := w.witness.height, w.validators()
			if !atValidators {
				entries = w.nodes[4:]
			}
			w.postSteadily(1, 150, entries)
			w.run(150 * time.Second)
			if blocks := w.witness.height - from; blocks < 2 || blocks > 7 {
				t.Errorf("%d blocks came in 150 s, which is not the case to test", blocks)
			}
			if sent := w.coverage["post sent away in a stall"]; sent > 0 {
				t.Errorf("%d clients were sent away", sent)
			}
		})
	}
}
