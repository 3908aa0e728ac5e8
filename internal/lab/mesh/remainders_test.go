package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// These tests show what lost disks can still do. journal/recovery.md says why.

func (w *mesh) expectOneBlockAt(height uint64, a, b int) {
	w.t.Helper()
	first, err := w.machines[a].store.Header(height)
	w.must(err)
	if w.until(time.Minute, func() bool { return w.tip(b) >= height }) {
		if second, _ := w.machines[b].store.Header(height); first.Hash() != second.Hash() {
			w.t.Errorf("validators %d and %d have different blocks at height %d", a, b, height)
		}
	}
}

func TestARestoredQuorumThatNoHolderOfTheChainReachesDoesNotFork(t *testing.T) {
	if known.Open(t, 3, "have different blocks") {
		return
	}
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 6 })
	for id, backup := range backups {
		w.restore(id, backup)
	}
	w.connect(0, 1, 2)
	w.expectOneBlockAt(4, 3, 0)
}

// The liar is a validator that forgets what suits it. The one that is cut off has seen nothing since the snapshot.
func TestAnOldDiskThatNobodyCanNoticeHelpsNoLiarToFork(t *testing.T) {
	if known.Open(t, 5, "have different blocks") {
		return
	}
	const ahead, behind, restored, liar = 0, 1, 2, 3
	w := running(t)
	w.isolate(behind)
	snapshot, liarsPast := w.backup(restored), w.backup(liar)
	w.await("more blocks", func() bool { return w.tip(ahead) == 6 })
	w.restore(restored, snapshot)
	w.restore(liar, liarsPast)
	w.connect(behind, restored, liar)
	w.expectOneBlockAt(5, ahead, behind)
}

func TestARecoveryWhileEveryHonestHolderIsSilentHelpsNoLiarToFork(t *testing.T) {
	if known.Open(t, 2, "have different blocks") {
		return
	}
	const ahead, behind, wiped, liar = 0, 1, 2, 3
	w := running(t)
	w.isolate(behind)
	liarsPast := w.backup(liar)
	w.await("more blocks", func() bool { return w.tip(ahead) == 6 })
	w.restore(wiped, vfs.NewCrashableMem())
	w.restore(liar, liarsPast)
	w.connect(behind, wiped, liar)
	w.run(10 * time.Second)
	w.machines[wiped].do((*replica.Replica).Recover)
	w.expectOneBlockAt(5, ahead, behind)
}

// Three validators have come to round 2 without the fourth, and all three lose that.
func TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainInALaterRound(t *testing.T) {
	if known.Open(t, 6, "signed 4/1/") {
		return
	}
	w := running(t)
	down := proposers.New(w.Genesis).Order(4)[0]
	lost := slices.DeleteFunc([]int{0, 1, 2, 3}, func(id int) bool { return id == down })
	w.stop(down)
	w.failRounds(2)
	for _, id := range lost {
		w.stop(id)
		w.machines[id].disk = vfs.NewCrashableMem()
	}
	w.recoverUntil(5, append(lost, down)...)
	w.expectNoSecondSignature()
}
