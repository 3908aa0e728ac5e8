package mesh

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// restoreByCommand leaves some validators stopped, on new machines with nothing but the note of barge restore.
func (w *mesh) restoreByCommand(ids ...int) {
	w.powerOff(ids...)
	w.wipe(ids...)
	for _, id := range ids {
		w.must(restoreNoteOn(w.machines[id].disk).Write(restorenote.Note{Since: 1}))
	}
}

// recoverAsTold forces the recovery of a validator whose status says that the quorum needs it, and asks for nothing else.
func (w *mesh) recoverAsTold(id int) {
	w.t.Helper()
	w.await("the advice to recover", func() bool {
		s := w.machines[id].Status()
		return strings.Contains(s.Reason, "Lost signing records") && !strings.Contains(s.Reason, "barge resume")
	})
	w.recover(id)
}

// Only validator 0 has committed block 4, and it is lost together with 1. The other two hold that block's lock.
func TestTwoRestoredValidatorsKeepTheBlockThatTheOthersHaveLocked(t *testing.T) {
	for _, mode := range []string{"at once", "after a reboot of the others", "with a restart"} {
		t.Run(mode, func(t *testing.T) {
			w := running(t)
			w.tap = func(from, to int, m wire.Message) wire.Message {
				isPrecommit := slices.ContainsFunc(wire.Statements(m), func(s chain.Statement) bool { return s.Step == chain.Precommit })
				if to != 0 && (isPrecommit || from == 0 && w.tip(0) > 3) {
					return nil
				}
				return m
			}
			w.await("one commit", func() bool { return w.tip(0) == 4 })
			decided, err := w.machines[0].store.Header(4)
			if w.must(err); max(w.tip(2), w.tip(3)) != 3 {
				t.Fatal("the others have the commit")
			}
			w.restoreByCommand(0, 1)
			if w.tap = passAll; mode == "after a reboot of the others" {
				w.powerOff(2, 3)
				w.start(2, 3)
			}
			w.start(0, 1)
			w.connect(everybody...)
			if w.recoverAsTold(0); mode == "with a restart" {
				w.await("the recovery", func() bool { return w.machines[0].Status().Voting })
				w.stop(0)
				w.start(0)
				w.connect(everybody...)
			}
			w.await("later blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) >= 6 })
			kept, err := w.machines[2].store.Header(4)
			if w.must(err); kept.Hash() != decided.Hash() {
				t.Error("the block is replaced")
			}
			w.expectNoSecondSignature()
		})
	}
}

func TestTwoHomesThatAreRestoredBeforeTheLaunchNeedNoOrder(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.restoreByCommand(0, 1)
	w.neverForces = true
	w.start(everybody...)
	for id := 1; id < 4; id++ { // The others answer it before any quorum has answered them.
		w.connect(0, id)
	}
	w.run(2 * time.Second)
	w.connect(everybody...)
	w.recoverAsTold(0)
	w.await("blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) >= 3 })
}

// The two intact validators have been rebooted, so the first recovery lets nobody vote yet.
func TestARecoveryThatNeedsOthersCountsAsDone(t *testing.T) {
	w := newMesh(t, chaintest.New(6))
	all := []int{0, 1, 2, 3, 4, 5}
	w.start(all...)
	w.connect(all...)
	w.await("blocks", func() bool { return min(w.tip(4), w.tip(5)) >= 3 })
	w.restoreByCommand(0, 1, 2, 3)
	w.powerOff(4, 5)
	w.start(all...)
	w.connect(all...)
	if w.run(20 * time.Second); w.machines[0].Operator().HasRecovered() {
		t.Fatal("it counts as recovered before the command")
	}
	w.recoverAsTold(0)
	if w.run(10 * time.Second); !w.machines[0].Operator().HasRecovered() || w.machines[0].Status().Voting {
		t.Errorf("its status is %+v", w.machines[0].Status())
	}
}
