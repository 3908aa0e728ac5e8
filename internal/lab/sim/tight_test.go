package sim

import (
	"fmt"
	"testing"
	"time"
)

// Blocks are full. A follower keeps up on a link with little room to spare, and is then frozen for three seconds.
func TestAFollowerOnATightLinkIsLiveAgainAfterAPause(t *testing.T) {
	for _, percent := range []int{190, 220} {
		t.Run(fmt.Sprint(percent, "% of the chain's rate"), func(t *testing.T) {
			t.Parallel()
			const allowed, steady = 150, 30 // seconds
			s := onLimitedMachines(4, 1)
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
