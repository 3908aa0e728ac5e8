package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

// Blocks are full. A follower keeps up on a link with little room to spare, and is then frozen for three seconds.
func TestAFollowerOnATightLinkIsLiveAgainAfterAPause(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, percent := range []int{190, 220} {
		t.Run(fmt.Sprint(percent, "% of the chain's rate"), func(t *testing.T) {
			t.Parallel()
			const allowed, steady = 150, 30 // seconds
			s := asMeasured(onLimitedMachines(4, 1))
			s.retention = time.Minute
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				follower := w.nodes[4]
				follower.link.bandwidth = w.maxBlobs * w.blobSize * percent / 100
				w.run(3 * time.Second)
				var load stopwatch
				load.sendSteadily(w.nodes[0], time.Second/6, (allowed+steady+10)*time.Second, nil, "load")
				w.run(10 * time.Second)
				follower.process.pause(3 * time.Second)
				w.run(3 * time.Second)
				for second, live := 0, 0; live < steady; second++ {
					if w.run(time.Second); follower.tip()+2 >= w.witness.height {
						live++
					} else if live = 0; second >= allowed {
						t.Fatalf("after %d s it has %d of %d blocks", second, follower.tip(), w.witness.height)
					}
				}
				t.Logf("it has kept up since %v", w.now-steady*time.Second)
			})
		})
	}
}

// Blocks are full. One of four validators keeps up on a link of two and a half times the chain's rate, and is then frozen for twenty seconds.
// Any one seed may meet bug 4005, so it takes many to tell that from a validator that falls behind more often.
func TestAValidatorOnATightLinkIsLiveAgainAfterAPause(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const seeds, mayFail = 40, 10
	bug, failed, results := known.Sometimes(t, 4005, ": it has "), 0, make([]error, seeds)
	t.Run("seed", func(t *testing.T) {
		for i := range results {
			t.Run(fmt.Sprint(i+1), func(t *testing.T) {
				t.Parallel()
				results[i] = pauseATightValidator(t, uint64(i+1))
			})
		}
	})
	for i, err := range results {
		if err != nil {
			bug.Errorf("seed %d: %v", i+1, err)
			failed++
		}
	}
	if failed > mayFail {
		t.Errorf("it has fallen behind on %d of %d seeds", failed, seeds)
	}
}

// pauseATightValidator fails if the validator is behind.
func pauseATightValidator(t *testing.T, seed uint64) (behind error) {
	const allowed, steady = 60, 10 // seconds
	s := asMeasured(onLimitedMachines(4, 0))
	s.seed, s.retention = seed, 2*time.Minute
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		tight := w.nodes[3]
		tight.link.bandwidth = w.maxBlobs * w.blobSize * 5 / 2
		tight.link.setting = tight.link.bandwidth // as the manual asks
		if tight.process != nil {
			t.Fatal("it has started without its setting")
		}
		w.run(3 * time.Second)
		var load stopwatch
		load.sendSteadily(w.nodes[0], time.Second/6, (allowed+steady+40)*time.Second, nil, "load")
		if w.run(20 * time.Second); tight.tip()+2 < w.witness.height {
			behind = fmt.Errorf("the link is too tight even without a pause: it has %d of %d blocks", tight.tip(), w.witness.height)
			return
		}
		tight.process.pause(20 * time.Second)
		w.run(20 * time.Second)
		for second, live := 0, 0; live < steady; second++ {
			if w.run(time.Second); tight.tip()+2 >= w.witness.height {
				live++
			} else if live = 0; second >= allowed {
				behind = fmt.Errorf("it has not caught up after %d s: it has %d of %d blocks", second, tight.tip(), w.witness.height)
				return
			}
		}
		t.Logf("it has kept up since %v", w.now-steady*time.Second)
	})
	return behind
}
