package catchup

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// withLaggards returns a node whose cheapest peers send every reply just before it would count as slow.
func withLaggards(t *testing.T, laggards, blobs int, behind uint64) *world {
	w := newWorld(t, newHistory(int(behind)+60, time.Hour, blobs, chain.MaxBlobSize))
	w.growing = true
	w.Chooser.Rand = rand.New(rand.NewPCG(1, 0))
	for i := range laggards {
		w.connect(&server{name: "laggard" + strings.Repeat("'", i), tip: behind, delay: prompt - 20*time.Millisecond + transit(blobs*chain.MaxBlobSize)})
	}
	for _, s := range honest(3) {
		s.tip = behind
		w.connect(s)
	}
	return w
}

// expectToCatchUp fails unless the node is within two heights of the chain after so many seconds.
func (w *world) expectToCatchUp(t *testing.T, seconds int) {
	for range seconds {
		w.Certified(w.history.blocks[w.servers[0].tip-1].Certified)
		w.run(time.Second)
	}
	if tip := w.servers[0].tip; w.anchor.Height+2 < tip {
		t.Errorf("the node is still behind, at %d of %d", w.anchor.Height, tip)
	}
}

func TestAPeerThatIsOnlyJustPromptCannotKeepANodeBehind(t *testing.T) {
	withLaggards(t, 1, 80, 40).expectToCatchUp(t, 20)
}

func TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds(t *testing.T) {
	withLaggards(t, 1, 8, 400).expectToCatchUp(t, 20)
}

func TestTwoPeersThatAreOnlyJustPromptCostANodeOnlySeconds(t *testing.T) {
	withLaggards(t, 2, 8, 400).expectToCatchUp(t, 20)
}

// They are enough to fill the window, so no honest peer is asked unless the node looks for one.
func TestManyPeersThatAreOnlyJustPromptCostANodeOnlySeconds(t *testing.T) {
	w := withLaggards(t, 40, 8, 400)
	w.connect(&server{id: w.history.Validators[0].Key, cost: 9, tip: 400, delay: 50 * time.Millisecond})
	w.expectToCatchUp(t, 20)
}

func TestManyPeersThatTakeHalfAsLongCostANodeOnlySeconds(t *testing.T) {
	for _, delay := range []time.Duration{timing.SyncHedge, 2 * timing.SyncHedge} {
		w := withLaggards(t, 40, 8, 400)
		for _, s := range w.servers[:40] {
			s.delay = delay - 10*time.Millisecond
		}
		w.connect(&server{id: w.history.Validators[0].Key, cost: 9, tip: 400, delay: 50 * time.Millisecond})
		w.expectToCatchUp(t, 20)
	}
}
