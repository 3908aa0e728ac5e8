package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestOneClockAheadWithinAWideBoundStallsNobody(t *testing.T) {
	for _, pace := range []chain.Pace{chain.Eager, chain.Steady} {
		w := newMesh(t, chaintest.New(4, func(p *chain.Params) { p.Pace, p.ClockBound.Duration = pace, 30*time.Second }))
		w.machines[3].lead = 25 * time.Second
		w.start(0, 1, 2, 3)
		w.connect(0, 1, 2, 3)
		w.await("the first block", func() bool { return w.tip(0) > 0 })
		for range 40 {
			if last := w.tip(0); !w.until(4*time.Second, func() bool { return w.tip(0) > last }) {
				t.Fatalf("with the %s pace no block follows block %d within 4 s", pace, last)
			}
		}
	}
}
