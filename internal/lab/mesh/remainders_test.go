package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// These tests lose the disks of a third of the power or more, counting liars. faultmodel_test.go has what cannot be survived.

// eachLoss plays a scenario once with data/ put back, and once with the whole home, on machines that are not rebooted.
func eachLoss(t *testing.T, play func(w *mesh, restore func(int, *vfs.MemFS))) {
	t.Run("data", func(t *testing.T) { w := running(t); play(w, w.restoreData) })
	t.Run("home", func(t *testing.T) { w := running(t); play(w, w.restore) })
}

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
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 6 })
	for id, backup := range backups {
		w.restore(id, backup)
	}
	w.connect(0, 1, 2)
	w.run(time.Hour)
	w.expectOneBlockAt(4, 3, 0)
	w.recoverAndReach(10)
}

// The liar is a validator that forgets what suits it. The one that is cut off has seen nothing since the snapshot.
func TestAnOldDiskThatNobodyCanNoticeHelpsNoLiarToFork(t *testing.T) {
	w := running(t)
	w.restoreBesideALiar(w.restoreData)
	w.expectOneBlockAt(5, 0, 1)
}

func (w *mesh) restoreBesideALiar(restore func(int, *vfs.MemFS)) {
	const ahead, behind, restored, liar = 0, 1, 2, 3
	w.isolate(behind)
	snapshot, liarsPast := w.backup(restored), w.backup(liar)
	w.await("more blocks", func() bool { return w.tip(ahead) == 6 })
	restore(restored, snapshot)
	w.restoreWithMemory(liar, liarsPast)
	w.connect(behind, restored, liar)
}

func TestARecoveryWhileEveryHonestHolderIsSilentHelpsNoLiarToFork(t *testing.T) {
	w := running(t)
	w.recoverBesideALiar(nil)
	w.recoverAgainWithoutTheMark(nil)
	w.expectOneBlockAt(5, 0, 1)
}

// recoverAgainWithoutTheMark follows [mesh.recoverBesideALiar], whose recovery the mark must have refused.
func (w *mesh) recoverAgainWithoutTheMark(lost chain.Set) {
	if w.run(30 * time.Second); w.tip(1) > 4 {
		w.t.Fatal("a recovery has given up blocks that the mark shows")
	}
	w.reboot(2)
	w.connect(1, 2, 3)
	w.run(10 * time.Second)
	w.recoverWithout(2, lost)
}

func (w *mesh) recoverBesideALiar(lost chain.Set) {
	const ahead, behind, wiped, liar = 0, 1, 2, 3
	w.isolate(behind)
	liarsPast := w.backup(liar)
	w.await("more blocks", func() bool { return w.tip(ahead) == 6 })
	w.restore(wiped, vfs.NewCrashableMem())
	w.restoreWithMemory(liar, liarsPast)
	w.connect(behind, wiped, liar)
	w.run(10 * time.Second)
	w.recoverWithout(wiped, lost)
}

// Three validators are recovered together, and skip the usual rounds. They lose their disks again in the next one.
func TestValidatorsThatLoseTheirDisksTogetherTwiceInOneHeightSignNothingAgain(t *testing.T) {
	w := running(t)
	w.loseDisksTwice(false, w.wipe)
	w.expectNoSecondSignature()
}

// The second time they see just what they saw the first.
func TestValidatorsThatLoseTheirDisksTwiceAndTheTimeBetweenSignNothingAgain(t *testing.T) {
	eachLoss(t, func(w *mesh, restore func(int, *vfs.MemFS)) {
		w.loseDisksTwice(true, func(ids ...int) {
			for _, id := range ids {
				restore(id, vfs.NewCrashableMem())
				w.stop(id)
			}
		})
		w.expectNoSecondSignature()
	})
}

func (w *mesh) loseDisksTwice(clocksGoBack bool, wipe func(...int)) {
	began := w.now
	round := consensus.UsualRounds(w.Charter)
	down := proposers.New(w.Charter).Order(4)[1]
	lost := slices.DeleteFunc([]int{0, 1, 2, 3}, func(id int) bool { return id == down })
	wipe(lost...)
	w.start(lost...)
	w.connect(0, 1, 2, 3)
	w.run(5 * time.Second)
	w.stop(down)
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if carries(m, func(s chain.Statement) bool { return s.Round >= round && s.Step > chain.Open }) {
			return nil
		}
		return m
	}
	for _, id := range lost {
		w.recover(id)
	}
	w.run(30 * time.Second)
	w.tap = passAll
	wipe(lost...)
	if clocksGoBack {
		w.lag = w.now.Sub(began) - time.Second
	}
	w.recoverUntil(5, append(lost, down)...)
}

// The snapshots are from the open height, so all three see what they would after a blackout.
func TestValidatorsThatAreRestoredTogetherUnnoticedSignNothingAgain(t *testing.T) {
	w := running(t)
	order := proposers.New(w.Charter).Order(4)
	w.stop(order[0])
	snapshots := []*vfs.MemFS{w.backup(order[1]), w.backup(order[2]), w.backup(order[3])}
	w.failRounds(2)
	for i, snapshot := range snapshots {
		w.restore(order[i+1], snapshot)
	}
	w.start(order[0])
	w.connect(order...)
	w.await("the chain goes on", func() bool { return w.tip(order[0]) >= 5 })
	w.expectNoSecondSignature()
}

// All three see what a new network sees.
func TestValidatorsThatAreEmptiedTogetherBeforeTheFirstBlockSignNothingAgain(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.resumesAtOnce = true
	lost := proposers.New(w.Charter).Order(1)[1:]
	w.start(lost...)
	w.connect(lost...)
	w.failRounds(2)
	w.wipe(lost...)
	w.start(lost...)
	w.connect(lost...)
	w.await("the first block", func() bool { return w.tip(lost[0]) > 0 })
	w.expectNoSecondSignature()
}

// Three skip after a blackout, and vote for nil. They are put back before their clocks show another span.
func TestValidatorsThatAreRestoredJustAfterASkipSignNothingAgain(t *testing.T) {
	eachLoss(t, func(w *mesh, restore func(int, *vfs.MemFS)) {
		w.tap = dropSeals
		snapshots := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
		w.blackout(0, 0, 1, 2)
		w.run(5 * time.Second)
		w.tap = passAll
		for id, snapshot := range snapshots {
			restore(id, snapshot)
		}
		w.start(3)
		w.connect(0, 1, 2, 3)
		w.expectBlock(3, 4)
	})
}

// One honest loss notice is far too wide, and the liar steps towards it until nothing is left to skip.
func TestValidatorsThatAreRestoredAfterALiarHasUsedUpTheSpansSignNothingAgain(t *testing.T) {
	const wide, liar = 0, 3
	eachLoss(t, func(w *mesh, restore func(int, *vfs.MemFS)) {
		w.tap = dropSeals
		w.lossNotice(wide, 4, 400, 1)
		for spans := 1; spans <= 8; spans++ {
			w.lossNotice(liar, 4, spans, 1)
			w.run(100 * time.Millisecond)
		}
		w.restoreThreeAfterFailedRounds(restore)
	})
}
