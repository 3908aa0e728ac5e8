package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// These tests show what the fault model in docs/promises.md counts as faulty. In each, the validators
// see exactly what they would in another case in which they must go on. journal/proved-starts.md has the arguments.

func (w *mesh) expectAForkAt(height uint64, a, b int) {
	w.t.Helper()
	w.await("a second branch", func() bool { return w.tip(b) >= height })
	first, _ := w.machines[a].store.Header(height)
	if second, _ := w.machines[b].store.Header(height); first.Hash() == second.Hash() {
		w.t.Error("there is no fork, so the fault model can be narrowed")
	}
}

// It sees what it would after a reboot, beside one dead validator and two honest ones.
func TestARestoredMachineBesideALiarCountsAsFaulty(t *testing.T) {
	w := running(t)
	w.restoreBesideALiar(func(id int, disk *vfs.MemFS) { w.powerOff(id); w.restore(id, disk) })
	w.expectAForkAt(5, 0, 1)
}

func TestAValidatorThatIsRecoveredWithoutTheHolderCountsAsFaulty(t *testing.T) {
	var holder chain.Set
	holder.Add(0)
	w := running(t)
	w.recoverBesideALiar(holder)
	w.recoverAgainWithoutTheMark(holder)
	w.expectAForkAt(5, 0, 1)
}

func TestRestoredMachinesCountAsFaultyIfTheyAreResumedWithoutTheHolderOrKeepTheirMemory(t *testing.T) {
	for _, keepMemory := range []bool{false, true} {
		w := running(t)
		backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
		w.await("more blocks", func() bool { return w.tip(3) == 6 })
		for id, backup := range backups {
			if keepMemory {
				w.restoreWithMemory(id, backup)
			} else {
				w.restoreMachine(id, backup)
			}
		}
		if w.connect(0, 1, 2); !keepMemory {
			w.resume(0)
		}
		w.expectAForkAt(5, 3, 0)
	}
}

// The machines are rebooted too. All answer, and none has seen the first signatures. Even the clocks show no time since.
func TestValidatorsCountAsFaultyIfEveryTraceOfWhatTheySignedIsLost(t *testing.T) {
	w := running(t)
	w.loseDisksTwice(true, func(ids ...int) { w.wipe(ids...); w.powerOff(ids...) })
	if w.run(time.Second); len(w.twice) == 0 {
		t.Error("nobody has signed twice, so the fault model can be narrowed")
	}
}

// Each home is copied to a spare machine and runs there. Later the first machine, which was never rebooted, is started again.
func TestAHomeThatWasLeftBehindCountsAsFaulty(t *testing.T) {
	w := running(t)
	var homes, memories [3]*vfs.MemFS
	for id := range 3 {
		w.stop(id)
		homes[id], memories[id] = w.machines[id].disk, w.machines[id].memory
		w.powerOff(id)
		w.restore(id, w.backup(id))
	}
	w.connect(0, 1, 2, 3)
	w.await("more blocks", func() bool { return w.tip(3) == 7 })
	w.isolate(3)
	for id := range 3 {
		w.stop(id)
		w.machines[id].memory = memories[id]
		w.restore(id, homes[id])
	}
	w.connect(0, 1, 2)
	w.expectAForkAt(6, 3, 0)
}
