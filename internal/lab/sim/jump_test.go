package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestARetryAcrossAJumpOfTheClocksGetsItsFirstReceipt(t *testing.T) {
	for _, restarted := range []int{0, 1, 2, 4} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(restarted, " restarted, seed ", seed), func(t *testing.T) {
				s := plain(seed+1, 4, 1)
				s.version, s.retention, s.load = chain.CurrentVersion, 18*day, 0.05
				stage(t, s, func(w *world) {
					w.run(time.Minute)
					blob := chaintest.Blob([]byte("before"))
					first := w.save(w.nodes[4], blob)[0]
					for i, n := range w.nodes {
						if n.stepClock(2 * time.Hour); i < restarted {
							n.process.kill(time.Second)
						}
					}
					gap := w.longestGap(2 * time.Minute)
					second := w.save(w.nodes[4], blob)[0]
					if t.Logf("the longest wait for a block was %s", gap); second.Height != first.Height {
						t.Errorf("it is saved in blocks %d and %d", first.Height, second.Height)
					}
				})
			})
		}
	}
}
