package mesh

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// reboot starts some validators again without their marks. They have no sessions.
func (w *mesh) reboot(ids ...int) {
	w.powerOff(ids...)
	w.start(ids...)
}

// recoverAndReach connects all four, and recovers those whose status says so until they have a height. It names nobody as lost.
func (w *mesh) recoverAndReach(height uint64) {
	w.t.Helper()
	w.connect(0, 1, 2, 3)
	w.run(10 * time.Second)
	for id, n := range w.machines {
		if strings.Contains(n.Status().Reason, "Lost signing records") {
			w.recoverWithout(id, nil)
		}
	}
	w.expectBlock(0, height)
}

func (w *mesh) expectAWaitFor(missing int, ids ...int) {
	w.t.Helper()
	height := w.tip(ids[0])
	w.run(30 * time.Second)
	for _, id := range ids {
		s, name := w.machines[id].Status(), w.Validators[missing].Name
		if s.Height > height || s.Voting || s.Resume == nil || !slices.Equal(w.Names(s.Resume.Without), []string{name}) ||
			!strings.Contains(s.Reason, name) || !strings.Contains(s.Reason, "barge resume") {
			w.t.Fatalf("validator %d does not wait for %s at height %d: %+v", id, name, height, s)
		}
	}
}

func TestKilledProcessesGoOnWithABareQuorum(t *testing.T) {
	w := running(t)
	for range 3 {
		w.blackout(time.Second, 0, 1, 2)
		w.expectBlock(0, w.tip(0)+3)
	}
}

func TestRebootedValidatorsGoOnBesideAProvedThird(t *testing.T) {
	for _, c := range []struct{ validators, dead, rebooted int }{{4, 1, 1}, {4, 0, 2}, {7, 2, 2}, {9, 2, 4}} {
		for after := time.Duration(0); after < time.Second; after += 247 * time.Millisecond {
			t.Run(fmt.Sprint(c, after), func(t *testing.T) {
				w := newMesh(t, chaintest.New(c.validators))
				all := proposers.New(w.Charter).Order(3)
				w.start(all...)
				w.connect(all...)
				w.await("two blocks", func() bool { return w.tip(0) == 2 })
				w.run(after)
				w.powerOff(all[:c.dead]...)
				w.reboot(all[c.dead:][:c.rebooted]...)
				w.connect(all[c.dead:]...)
				began := w.now
				if w.expectBlock(all[c.dead], 5); w.now.Sub(began) > 12*time.Second {
					t.Errorf("it took %s", w.now.Sub(began))
				}
			})
		}
	}
}

// One validator has lost its whole home and sits out. Another is rebooted, and one of its links stays down.
func TestAValidatorThatSitsOutVouchesForOneThatIsRebooted(t *testing.T) {
	for at := uint64(3); at < 9; at++ {
		const wiped, rebooted, far, near = 0, 1, 2, 3
		w := running(t)
		w.restore(wiped, vfs.NewCrashableMem())
		w.connect(0, 1, 2, 3)
		w.run(100 * time.Millisecond)
		w.await("height", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) >= at })
		w.reboot(rebooted)
		w.connect(wiped, rebooted, near)
		w.expectBlock(near, at+4)
	}
}

func TestAfterAllHaveRebootedTheChainWaitsForTheLast(t *testing.T) {
	w := running(t)
	w.powerOff(3)
	w.reboot(0, 1, 2)
	w.connect(0, 1, 2)
	w.expectAWaitFor(3, 0, 1, 2)
	w.blackout(time.Second, 0, 1, 2) // A wait outlasts its process.
	w.expectAWaitFor(3, 0, 1, 2)
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.expectBlock(0, 6)
	w.blackout(time.Second, 0, 1, 2) // They are proved now.
	w.expectBlock(0, 9)
}

func TestAValidatorThatWaitsSignsNothing(t *testing.T) {
	w := running(t)
	w.powerOff(3)
	w.reboot(0, 1, 2)
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if _, testifies := m.(*wire.Testimony); testifies {
			t.Errorf("validator %d has signed a head", from)
		}
		return m
	}
	w.connect(0, 1, 2)
	signed := len(w.signed)
	w.run(5 * time.Second)
	w.machines[0].do(func(r *replica.Replica) {
		r.Confirm(chain.Hash{1}, time.Minute, func(chain.Testimony) { t.Error("a read was confirmed") })
	})
	if w.run(20 * time.Second); len(w.signed) > signed {
		t.Errorf("%d statements were signed", len(w.signed)-signed)
	}
}

func TestAnOrderToResumeWorksOnce(t *testing.T) {
	w := running(t)
	w.powerOff(3)
	w.reboot(0, 1, 2)
	w.connect(0, 1, 2)
	w.expectAWaitFor(3, 0, 1, 2)
	order := w.resume(0)
	w.expectBlock(0, 6)
	w.reboot(0, 1, 2)
	w.connect(0, 1, 2)
	w.run(5 * time.Second)
	for id := range 3 {
		w.give(id, order)
	}
	w.expectAWaitFor(3, 0, 1, 2)
}

func TestAValidatorThatDoesNotWaitTakesTheOrderForThoseThatDo(t *testing.T) {
	w := running(t)
	w.powerOff(3)
	w.reboot(1, 2)
	w.connect(0, 1, 2)
	w.expectAWaitFor(3, 1, 2)
	w.resume(0)
	w.expectBlock(0, 6)
}

func TestALaunchWaitsForEveryValidatorOrTheOperator(t *testing.T) {
	for _, age := range []time.Duration{0, time.Hour, 48 * time.Hour} {
		for _, resumes := range []bool{false, true} {
			w := newMesh(t, chaintest.New(4))
			w.lag = -age
			w.start(0, 1, 2)
			w.connect(0, 1, 2)
			if w.expectAWaitFor(3, 0, 1, 2); resumes {
				w.resume(0)
			} else {
				w.start(3)
				w.connect(0, 1, 2, 3)
			}
			w.expectBlock(0, 2)
		}
	}
}

// All are honest, and nobody is resumed. The later blocks move to a validator that has already answered, and their first holder is then restored too.
func TestAnswersThatAreFarApartDoNotEndAWait(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.isolate(3)
	w.await("more blocks", func() bool { return w.tip(2) == 7 })
	for id := range 2 {
		w.powerOff(id)
		w.restore(id, backups[id])
	}
	w.connect(0, 1, 3)
	w.run(2 * time.Second)
	w.isolate(3)
	w.connect(2, 3)
	w.await("the holder's blocks", func() bool { return w.tip(3) == 7 })
	w.powerOff(2)
	w.restore(2, backups[2])
	w.connect(0, 1, 2)
	w.expectAWaitFor(3, 0, 1, 2)
}

// The machines are not rebooted, so each has a mark that shows that it has run.
func TestHomesThatArePutBackEmptyOnTheFirstDayForkNothing(t *testing.T) {
	w := running(t)
	w.await("more blocks", func() bool { return w.tip(3) == 6 })
	w.isolate(3)
	for id := range 3 {
		w.restore(id, vfs.NewCrashableMem())
	}
	w.connect(0, 1, 2)
	w.expectAStall("the answers of "+w.Validators[3].Name, 0, 1, 2)
	w.blackout(0, 0, 1, 2)
	w.expectAStall("the answers of "+w.Validators[3].Name, 0, 1, 2)
}

// All answer, and none has the later blocks. But the machines were not rebooted, so their marks show that there were some.
func TestHomesThatAreAllPutBackWaitForTheBlocksThatTheirMarksShow(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.await("more blocks", func() bool { return w.tip(0) == 9 })
	for id, backup := range backups {
		w.restore(id, backup)
	}
	for range 2 {
		w.connect(0, 1, 2, 3)
		if w.run(30 * time.Second); w.tip(0) > 3 || !strings.Contains(w.machines[0].Status().Reason, "Giving up blocks") {
			t.Fatalf("it does not wait: %+v", w.machines[0].Status())
		}
		w.blackout(0, 0, 1, 2, 3)
	}
	w.blackout(0)
	w.settled = 10
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.blackout(0, 0, 1, 2, 3)
	w.expectBlock(0, 6)
}

// Their marks match, so no wait holds them back. Only the time in which every start listens, for followers that dial again, saves the chain.
func TestAQuorumRestoredWithItsMemoryHearsAHolderThatComesWithinASecond(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 9 })
	for id, backup := range backups {
		w.restoreWithMemory(id, backup)
	}
	w.connect(0, 1, 2)
	if w.run(time.Second); w.tip(0) > 3 || w.machines[0].Status().Voting {
		t.Fatal("they have begun to vote on a second branch")
	}
	w.recoverAndReach(12)
}

func TestARestartedProposerSendsItsSealAgain(t *testing.T) {
	w := running(t)
	proposer := proposers.New(w.Charter).Order(4)[0]
	w.tap = dropSeals
	w.await("a seal", func() bool { return w.hasSigned(proposer, 4, 0, chain.Seal) })
	sealed, isResent := w.signed[[2]any{proposer, chain.Position{Height: 4, Step: chain.Seal}}], false
	w.stop(proposer)
	w.run(10 * time.Millisecond)
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		seal, isSeal := m.(*wire.Seal)
		isResent = isResent || isSeal && from == proposer && seal.Statement == sealed
		return m
	}
	w.start(proposer)
	w.connect(0, 1, 2, 3)
	if w.expectBlock(proposer, 5); !isResent {
		t.Error("its record lacks the seal")
	}
}

// Its disk is old and its mark matches, so only its peers can tell it that it has signed at that height before.
func TestAValidatorThatHasHeardNoQuorumSignsNothing(t *testing.T) {
	w := running(t)
	proposer := proposers.New(w.Charter).Order(4)[0]
	backup := w.backup(proposer)
	w.await("more blocks", func() bool { return w.tip(proposer) == 6 })
	w.restoreWithMemory(proposer, backup)
	if w.run(10 * time.Second); w.machines[proposer].Status().Voting {
		t.Error("it votes")
	}
	w.connect(0, 1, 2, 3)
	w.expectBlock(proposer, 20)
}

// They see what a quorum sees at a launch.
func TestMachinesThatAreRebuiltOnTheFirstDayForkNothing(t *testing.T) {
	w := running(t)
	for id := range 3 {
		w.powerOff(id)
		w.restore(id, vfs.NewCrashableMem())
	}
	w.connect(0, 1, 2)
	w.expectAWaitFor(3, 0, 1, 2)
	w.recoverAndReach(6)
}

// The power is cut when a quorum has precommitted block 4, and nobody has committed it.
func TestAWaitNamesTheLockedBlockAndCommitsThatOne(t *testing.T) {
	w := running(t)
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Step == chain.Precommit }) {
			return nil
		}
		return m
	}
	w.await("the precommits", func() bool {
		return !slices.ContainsFunc(everybody, func(id int) bool { return !w.hasSigned(id, 4, 0, chain.Precommit) })
	})
	w.powerOff(everybody...)
	w.tap = passAll
	w.start(firstThree...)
	w.connect(firstThree...)
	w.expectAWaitFor(3, firstThree...)
	waiting := w.machines[0].Status()
	w.resume(0)
	w.await("block 4", func() bool { return w.tip(0) >= 4 })
	block, err := w.machines[0].store.Header(4)
	if w.must(err); waiting.Height != 3 || waiting.Doubts.Locked != block.Hash() {
		t.Errorf("at height %d the wait names %s, and the next block is %s", waiting.Height, waiting.Doubts.Locked, block.Hash())
	}
}
