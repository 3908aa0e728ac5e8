package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// One honest validator starts one block behind, so it gives notice at heights 3 and 4. The liar steps at the two heights in turn.
func TestALiarThatAlternatesHeightsLeavesASlowHeightItsTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, heights := range [][]uint64{{3, 4}, {4}, {3}} {
		for _, lead := range []time.Duration{200 * time.Millisecond, 20 * time.Millisecond} {
			t.Run(fmt.Sprint(heights, lead), func(t *testing.T) {
				w := newMesh(t, chaintest.New(4))
				w.start(0, 1, 2, 3)
				w.connect(0, 1, 2, 3)
				w.await("two blocks", func() bool { return w.tip(1) == 2 })
				w.stop(1)
				w.await("three blocks", func() bool { return min(w.tip(0), w.tip(2), w.tip(3)) == 3 })
				w.stop(0)
				w.machines[3].lead = lead
				widest, since := map[uint64]int{}, map[uint64]chain.Time{}
				for _, h := range heights {
					parent, err := w.machines[2].store.Header(h - 1)
					w.must(err)
					since[h] = parent.Time
				}
				skipped, skippedAt := 0, w.now
				w.tap = func(from, to int, m wire.Message) wire.Message {
					if l, ok := m.(*wire.LossNotices); ok {
						for _, lossNotice := range l.LossNotices {
							widest[lossNotice.Height] = max(widest[lossNotice.Height], lossNotice.Spans)
						}
					}
					for _, s := range wire.Statements(m) {
						if spans := (s.Round + 1) / 68; s.Height == 4 && spans > skipped {
							skipped, skippedAt = spans, w.now
						}
					}
					if w.now.Sub(skippedAt) < 25*time.Second { // The height needs that long after each skip.
						return dropSeals(from, to, m)
					}
					return m
				}
				w.start(1)
				w.connect(0, 1, 2, 3)
				for end := w.now.Add(10 * time.Minute); w.now < end && w.tip(2) == 3; w.run(time.Millisecond) {
					for _, h := range heights {
						if (w.now.Sub(since[h])+lead/2+5*time.Millisecond)%timing.Span == 0 && widest[h] > 0 {
							for to := 1; to < 4; to++ {
								w.lossNotice(0, h, widest[h], to)
							}
						}
					}
				}
				if w.tip(2) == 3 {
					t.Error("no block for ten minutes")
				}
			})
		}
	}
}
