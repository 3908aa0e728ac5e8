package mesh

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// In these tests every validator answers, and only a mark shows that the chain went further.

func (w *mesh) backUpAll() (backups []*vfs.MemFS) {
	for id := range w.machines {
		backups = append(backups, w.backup(id))
	}
	return backups
}

func (w *mesh) restoreAll(backups []*vfs.MemFS) {
	for id, backup := range backups {
		w.restore(id, backup)
	}
	w.connect(0, 1, 2, 3)
}

// expectAStall fails the test unless some validators make no block, confirm no read, and give a reason.
func (w *mesh) expectAStall(reason string, ids ...int) {
	w.t.Helper()
	height := w.tip(ids[0])
	w.machines[ids[0]].do(func(r *replica.Replica) {
		r.Confirm(chain.Hash{1}, 20*time.Second, func(chain.Testimony) { w.t.Error("a read was confirmed") })
	})
	w.run(30 * time.Second)
	for _, id := range ids {
		if s := w.machines[id].Status(); s.Height > height || s.Voting || !strings.Contains(s.Reason, reason) {
			w.t.Fatalf("validator %d does not wait at height %d with %q: %+v", id, height, reason, s)
		}
	}
}

func TestHomesThatArePutBackByABlockOrTwoWaitForThose(t *testing.T) {
	for lost := uint64(1); lost <= 2; lost++ {
		for _, after := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(lost, " and ", after), func(t *testing.T) {
				w := running(t)
				backups := w.backUpAll()
				w.await("more blocks", func() bool { return w.tip(0) == 3+lost })
				w.run(after)
				w.restoreAll(backups)
				w.expectAStall(fmt.Sprint("block ", 3+lost), 0, 1, 2, 3)
			})
		}
	}
}

// Nobody has a commit, but the others show the polka that the validator has forgotten.
func TestAMarkedPrecommitHoldsNobodyBackOnceItsPolkaIsShown(t *testing.T) {
	w := running(t)
	backup := w.backup(3)
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if carries(m, func(s chain.Statement) bool { return s.Step == chain.Precommit }) {
			return nil
		}
		return m
	}
	w.await("a precommit", func() bool { return w.hasSigned(3, 4, 0, chain.Precommit) })
	w.run(100 * time.Millisecond)
	w.reboot(0, 1, 2)
	w.restore(3, backup)
	w.tap = passAll
	w.connect(0, 1, 2, 3)
	w.expectBlock(3, 8)
}

func TestHomesFromBeforeAnOrderWaitForIt(t *testing.T) {
	for _, blocksSince := range []uint64{0, 3} {
		t.Run(fmt.Sprint(blocksSince), func(t *testing.T) {
			w := running(t)
			backups := w.backUpAll()
			w.await("more blocks", func() bool { return w.tip(0) == 6 })
			w.blackout(0)
			w.settled = 10
			w.nameTheLastBlockOf(0, 1, 2, 3)
			w.blackout(0, 0, 1, 2, 3)
			w.expectBlock(0, 6+blocksSince)
			w.settled, w.chosen = 0, chain.Certified{}
			w.restoreAll(backups)
			w.expectAStall("under order 10", 0, 1, 2, 3)
			w.blackout(0, 0, 1, 2, 3)
			w.expectAStall("under order 10", 0, 1, 2, 3)

			w.blackout(0)
			w.settled = 20
			w.nameTheLastBlockOf(0, 1, 2, 3)
			w.blackout(0, 0, 1, 2, 3)
			w.expectBlock(0, 6)
		})
	}
}

func TestRebootedValidatorsWaitForTheBlocksThatAnotherKnowsOf(t *testing.T) {
	w := running(t)
	backups := w.backUpAll()
	w.await("more blocks", func() bool { return w.tip(0) == 9 })
	w.powerOff(0, 1, 2)
	w.restoreAll(backups)
	w.expectAStall("by the word of "+w.Validators[3].Name, 0, 1, 2)
}

// It costs what silence would: nothing beside a proved third, and otherwise barge resume.
func TestALiarThatClaimsLaterBlocksGainsNothing(t *testing.T) {
	w := running(t)
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.RecoveryResponse); ok && from == 3 {
			answer.Sweep, answer.Proved = wire.KnowsOfMore, nil
		}
		if from == 3 && len(wire.Statements(m)) > 0 {
			return nil
		}
		return m
	}
	w.reboot(0)
	w.connect(0, 1, 2, 3)
	w.expectBlock(0, 6)
	w.reboot(0, 1, 2)
	w.connect(0, 1, 2, 3)
	w.expectAWaitFor(3, 0, 1, 2)
	w.resume(0)
	w.expectBlock(0, 9)
}

func TestAQuorumOfOneWaitsForTheOperatorOnlyAfterAReboot(t *testing.T) {
	w := newMesh(t, chaintest.New(1))
	w.start(0)
	w.expectBlock(0, 3)
	w.blackout(0, 0)
	w.expectBlock(0, 6)
	w.reboot(0)
	w.expectAStall("run barge resume", 0)
	w.resume(0)
	w.expectBlock(0, 9)
}

// putBackWithOneMark restores every home by some blocks. Only validator 3 keeps its mark, and its backup has no signing record.
func putBackWithOneMark(t *testing.T, blocks uint64) *mesh {
	w := running(t)
	backups := w.backUpAll()
	w.must(backups[3].Remove("signing.log"))
	w.must(backups[3].Remove(copyFile))
	w.await("more blocks", func() bool { return w.tip(3) == 3+blocks })
	w.powerOff(0, 1, 2)
	w.restoreAll(backups)
	w.expectAStall("home was put back", 3)
	return w
}

func TestARecoveryGivesUpNoBlockThatAMarkShowsCommitted(t *testing.T) {
	for _, blocks := range []uint64{2, 6} {
		w := putBackWithOneMark(t, blocks)
		if reason := w.machines[3].Status().Reason; strings.Contains(reason, "Lost signing records") {
			t.Errorf("its status asks for a recovery: %s", reason)
		}
		w.recover(3)
		w.expectAStall("by the word of "+w.Validators[3].Name, 0, 1, 2)
	}
}

func TestARecoveryGivesUpNoBlockThatAMarkShowsOnlyPrecommitted(t *testing.T) {
	w := putBackWithOneMark(t, 1)
	w.recover(3)
	if w.run(30 * time.Second); w.tip(0) > 3 {
		t.Errorf("block 4 was replaced, and the chain has come to %d", w.tip(0))
	}
}

// The records that are left have the block's polka, and nobody has its blob.
func TestNoRecoveryReleasesTheLockOnABlockThatAMarkShowsCommitted(t *testing.T) {
	for _, homes := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(homes, " whole homes"), func(t *testing.T) {
			w := running(t)
			backups := w.backUpAll()
			w.machines[0].do(func(r *replica.Replica) {
				r.Post("rollup", []chain.Blob{chaintest.Blob([]byte("saved"))}, func([]chain.Receipt, error) {})
			})
			w.await("a block", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 4 })
			if h, _ := w.machines[0].store.Header(4); len(h.Blobs) == 0 {
				t.Fatal("the block has no blob")
			}
			for id, backup := range backups {
				if id < homes {
					w.restore(id, backup)
				} else {
					w.restoreData(id, backup)
				}
			}
			w.connect(0, 1, 2, 3)
			for id := range 8 {
				w.run(10 * time.Second)
				w.recover(id % 4)
			}
			w.run(30 * time.Second)
			for id, n := range w.machines {
				if s := n.Status(); s.Height > 3 || !strings.Contains(s.Reason, "Giving up blocks") || strings.Contains(s.Reason, "Lost signing records") {
					t.Errorf("validator %d is at height %d, and says %q", id, s.Height, s.Reason)
				}
			}
		})
	}
}

// The rebooted validator drafts the order for all three.
func TestResumeGivesUpNoBlockThatAMarkShowsCommitted(t *testing.T) {
	w := running(t)
	backups := w.backUpAll()
	w.await("more blocks", func() bool { return w.tip(0) == 6 })
	w.powerOff(0, 3)
	for id := range 3 {
		w.restore(id, backups[id])
	}
	w.connect(0, 1, 2)
	w.run(time.Second)
	w.resume(0)
	w.expectAStall("Giving up blocks", 1, 2)

	w.blackout(0)
	w.settled = 10
	w.nameTheLastBlockOf(0, 1, 2)
	w.blackout(0, 0, 1, 2)
	w.run(time.Second)
	w.resume(0)
	w.expectBlock(0, 6)
}

func TestAMarkShowsAnOrderThatWasEnteredBeforeTheStartWasProved(t *testing.T) {
	w := running(t)
	backups := w.backUpAll()
	w.powerOff(0, 1, 2, 3)
	w.settled = 10
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.start(0, 1)
	w.run(time.Second)
	w.settled, w.chosen = 0, chain.Certified{}
	w.restoreAll(backups)
	w.expectAStall("under order 10", 0, 1)
}
