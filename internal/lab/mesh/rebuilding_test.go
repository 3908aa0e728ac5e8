package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/storage/store"
)

// V and A are put back together, and A answers while it rebuilds its index. X has opened round 1 and
// seen no more of it, and Y has seen nothing of that height. In the control A keeps its index.
func TestAnAnswerDuringARebuildComesWithALossNotice(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(6)
		a, v, x, y := order[0], order[1], order[2], order[3]
		pastOfA := w.backup(a)
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool {
				return endsRoundZeroOnly(s) || s.Height == 6 && (to == y || to == x && s.Round == 1 && s.Step != chain.Open)
			}) {
				return nil
			}
			return m
		}
		pastOfV := w.stopAfterPrevote(a, v, x, 6, 1)
		if !control {
			w.must(store.DiscardIndex(pastOfA, "store"))
		}
		w.restore(a, pastOfA)
		w.machines[a].isBusy = !control
		w.restore(v, pastOfV)
		w.connect(a, v, x, y)
		w.run(10 * time.Second)
		w.machines[a].isBusy, w.machines[a].wake = false, w.now
		w.await("its vote", func() bool { return w.machines[a].Status().Voting && w.tip(a) > 8 })
		w.expectNoSecondSignature()
	})
}
