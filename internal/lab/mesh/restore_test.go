package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
)

// Three validators of four are put back to a snapshot that is one block old. The fourth has that block, and dials again within a second.
func TestAQuorumThatIsPutBackAtOnceStillListens(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("three blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2)) == 3 })
	snapshots := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("one more", func() bool { return w.tip(3) == 4 })
	w.run(100 * time.Millisecond)
	for id, snapshot := range snapshots {
		w.restore(id, snapshot)
	}
	w.connect(0, 1, 2)
	w.run(time.Second)
	if w.machines[0].Status().Voting {
		t.Error("it votes before a running node has had the time to dial")
	}
	w.connect(0, 1, 2, 3)
	w.run(5 * time.Second)
	for id, n := range w.machines {
		if n.err != nil {
			t.Errorf("validator %d has stopped: %v", id, n.err)
		}
	}
}

// All seven are restored. The first group has caught up, as the runbook demands, and is cut off while the rest start.
func TestARestoreInTwoGroupsForksOnlyIfTheFirstHoldsUnderAThird(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6}
	for first, forks := range map[int]bool{2: true, 3: false} {
		w := newMesh(t, chaintest.New(len(all)))
		w.resumesAtOnce = true
		w.start(all...)
		w.connect(all...)
		w.await("three blocks", func() bool { return w.tip(0) == 3 })
		backups := map[int]*vfs.MemFS{}
		for _, id := range all[first:] {
			backups[id] = w.backup(id)
		}
		w.await("more blocks", func() bool { return w.tip(0) == 8 })
		for _, id := range all[first:] {
			w.restoreMachine(id, backups[id])
		}
		w.connect(all[first:]...)
		w.run(5 * time.Second)
		for _, id := range all[first:] {
			w.recover(id)
		}
		if forked := w.until(30*time.Second, func() bool { return w.tip(6) >= 6 }); forked != forks {
			t.Errorf("with %d in the first group, the rest are at height %d", first, w.tip(6))
		}
	}
}

func TestValidatorsThatLoseOnlyTheirDataWaitForTheBlocksAndNeedNoOperator(t *testing.T) {
	w := running(t)
	disks := []*vfs.MemFS{w.backup(0), w.backup(1), vfs.NewCrashableMem()}
	w.await("more blocks", func() bool { return w.tip(3) == 8 })
	for id, disk := range disks {
		w.restoreData(id, disk)
	}
	w.connect(0, 1, 2)
	w.run(10 * time.Second)
	for id := range disks {
		w.recover(id) // It is premature, and must do no harm.
	}
	w.expectOneBlockAt(4, 3, 0)
	w.connect(0, 1, 2, 3)
	w.expectBlock(2, 12)
}
