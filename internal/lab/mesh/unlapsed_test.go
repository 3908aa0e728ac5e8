package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// V is put back, and A has an empty disk and a clock from before the genesis, so it takes its start for the launch.
// X has opened round 1 and seen no more of it, and Y has seen nothing of that height. In the control A's clock is right.
func TestAnAnswerFromBeforeTheGenesisTimeComesWithALossNotice(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(6)
		a, v, x, y := order[0], order[1], order[2], order[3]
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool {
				return endsRoundZeroOnly(s) || s.Height == 6 && (to == y || to == x && s.Round == 1 && s.Step != chain.Open)
			}) {
				return nil
			}
			return m
		}
		pastOfV := w.stopAfterPrevote(a, v, x, 6, 1)
		w.restore(v, pastOfV)
		w.run(2 * time.Second)
		if !control {
			w.machines[a].lead = -time.Hour
		}
		w.restore(a, vfs.NewCrashableMem())
		w.machines[a].isBusy = true // It is slow to catch up.
		w.connect(a, v, x, y)
		w.run(10 * time.Second)
		w.machines[a].isBusy, w.machines[a].wake = false, w.now
		w.await("the chain goes on", func() bool { return w.tip(v) > 8 })
		w.expectNoSecondSignature()
	})
}

// A has the order, and is put back to blocks that it gives up. It signs nothing until it is shown a block of the new era.
func TestAValidatorWithGivenUpBlocksAnswersOnlyAfterItsLossNotice(t *testing.T) {
	const a = 3
	for _, last := range []uint64{0, 50} {
		w := running(t)
		kept := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
		w.await("more blocks", func() bool { return w.tip(a) == 40 })
		past := w.backup(a)
		for id, disk := range kept {
			w.stop(id)
			w.machines[id].disk = disk
		}
		w.settled = 40
		if w.nameTheLastBlockOf(0, 1, 2, 3); last > 0 {
			w.recoverUntil(last, 0, 1, 2, 3)
		}
		hasGivenNotice := false
		w.tap = func(from, to int, m wire.Message) wire.Message {
			if from != a || to != 0 {
				return m
			}
			switch m.(type) {
			case *wire.LossNotices:
				hasGivenNotice = true
			case *wire.RecoveryResponse:
				if !hasGivenNotice {
					t.Fatalf("with the new era at height %d, it has answered without a loss notice", last)
				}
			}
			return m
		}
		w.restore(a, past)
		w.restore(0, w.backup(0))
		w.connect(0, a)
		w.run(5 * time.Second)
	}
}
