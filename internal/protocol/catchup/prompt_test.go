package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// withLaggard returns a node whose cheapest peer sends every reply just before it would count as slow.
func withLaggard(t *testing.T, blobs int, behind uint64) *world {
	w := newWorld(t, newHistory(int(behind)+60, time.Hour, blobs, chain.MaxBlobSize))
	w.growing = true
	w.Chooser.Rand = rand.New(rand.NewPCG(1, 0))
	w.connect(&server{name: "laggard", tip: behind, delay: timing.SyncPrompt - 20*time.Millisecond + transit(blobs*chain.MaxBlobSize)})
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
	withLaggard(t, 80, 40).expectToCatchUp(t, 20)
}

func TestAPeerThatIsOnlyJustPromptCostsANodeOnlySeconds(t *testing.T) {
	withLaggard(t, 8, 400).expectToCatchUp(t, 20)
}
