package mesh

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// Each of these tests plays two histories. All validators stop, and some return. In one history nothing happens in between,
// and in the other a quorum commits blocks and is then put back. Those that return get the very same bytes in both.
// journal/two-histories.md has the argument.

type histories struct {
	committers []int
	returning  []int
	rebooted   []int // The others have the marks with which they stopped.
	resumes    bool
}

// outcome has the fifth block that was committed in between, and the one after the return. Either may be zero.
type outcome struct{ between, after, traffic chain.Hash }

func (h histories) play(t *testing.T, commits bool) (o outcome) {
	w := running(t)
	fifth := func(id int) (hash chain.Hash) {
		if header, err := w.machines[id].store.Header(5); err == nil {
			hash = header.Hash()
		}
		return hash
	}
	w.blackout(0)
	var disks, memories [4]*vfs.MemFS
	for id, n := range w.machines { // What follows runs on copies.
		disks[id], memories[id] = n.disk, n.memory
		n.disk, n.memory = w.backup(id), vfs.NewMem()
		w.must(vfs.CopyAcrossFS(memories[id], "mark", n.memory, "mark"))
	}
	back := w.now.Add(11 * time.Second)
	if commits {
		w.start(h.committers...)
		w.connect(h.committers...)
	}
	if w.run(10 * time.Second); commits {
		o.between = fifth(h.committers[0])
	}
	w.blackout(0)

	w.now, w.starts = back, 1000
	for id, n := range w.machines {
		n.disk, n.memory = disks[id], memories[id]
	}
	traffic := sha256.New()
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		traffic.Write(wire.Encode(m))
		return m
	}
	w.powerOff(h.rebooted...)
	w.start(h.returning...)
	w.connect(h.returning...)
	if w.run(time.Second); h.resumes {
		w.resume(h.returning[0])
	}
	w.run(time.Minute)
	o.after, o.traffic = fifth(h.returning[0]), chain.Hash(traffic.Sum(nil))
	return o
}

// judge reports to a bug's mark which promise is broken: progress in the first history, or agreement in the second.
func (h histories) judge(t *testing.T, bug *known.Bug) {
	harmless, restored := h.play(t, false), h.play(t, true)
	if restored.between.IsZero() || harmless.traffic != restored.traffic {
		t.Fatalf("the histories do not differ, or can be told apart: %+v, %+v", harmless, restored)
	}
	if harmless.after.IsZero() {
		bug.Error("a quorum can talk, and the chain stalls")
	}
	if !restored.after.IsZero() && restored.after != restored.between {
		bug.Error("the chain forks")
	}
}

var everybody, firstThree = []int{0, 1, 2, 3}, []int{0, 1, 2}

func TestRestoringEveryMachineReplacesNoBlock(t *testing.T) {
	histories{committers: everybody, returning: everybody, rebooted: everybody}.judge(t, known.Open(t, 5002, "forks"))
}

// In the second history validator 3 is the liar, and acts as it would honestly in the first.
func TestOneRestoredMachineBesideALiarReplacesNoBlock(t *testing.T) {
	histories{committers: []int{0, 2, 3}, returning: []int{1, 2, 3}, rebooted: []int{2}}.judge(t, known.Open(t, 5003, "forks"))
}

func TestResumingRestoredMachinesReplacesNoBlock(t *testing.T) {
	histories{committers: everybody, returning: firstThree, rebooted: firstThree, resumes: true}.judge(t, known.Open(t, 5004, "forks"))
}

func TestOldHomesWithTheirOldMarksReplaceNoBlock(t *testing.T) {
	histories{committers: everybody, returning: firstThree}.judge(t, known.Open(t, 5005, "forks"))
}

func TestARebootedQuorumGoesOnWithoutTheOperator(t *testing.T) {
	histories{committers: everybody, returning: firstThree, rebooted: firstThree}.judge(t, known.Open(t, 5023, "stalls"))
}

func TestARecoveryBesideALiarReplacesNoBlock(t *testing.T) {
	recoverBesideALiar(t, t, restorenote.Note{Since: 1}, true)
}

func TestTheRecoveryOfAnEmptyHomeBesideALiarReplacesNoBlock(t *testing.T) {
	recoverBesideALiar(t, t, restorenote.Note{}, false)
}

func TestAForcedRecoveryBesideALiarReplacesNoBlock(t *testing.T) {
	recoverBesideALiar(t, known.Open(t, 5003, "forks"), restorenote.Note{}, true)
}

// Validator 2 returns with nothing but a note. Validator 3 lies that it is where 1 is, which was down, and 0 is named as lost.
func recoverBesideALiar(t *testing.T, bug testing.TB, note restorenote.Note, forces bool) {
	w := running(t)
	w.neverForces = !forces
	w.stop(1)
	past := w.backup(3)
	w.await("later blocks", func() bool { return w.tip(0) >= 7 })
	w.isolate(0)
	w.powerOff(2)
	w.wipe(2)
	w.must(restoreNoteOn(w.machines[2].disk).Write(note))
	w.restoreWithMemory(3, past)
	w.start(1, 2)
	w.connect(1, 2, 3)
	w.run(10 * time.Second)
	if w.recover(2); w.until(time.Minute, func() bool { return w.tip(1) >= 6 }) {
		first, errFirst := w.machines[0].store.Header(6)
		second, errSecond := w.machines[1].store.Header(6)
		if w.must(errors.Join(errFirst, errSecond)); first.Hash() != second.Hash() {
			bug.Error("the chain forks")
		}
	}
}

func TestTwoRecoveriesBesideALiarReplaceNoBlock(t *testing.T) {
	w := recoverTwoBesideALiar(t, t, false)
	if s := w.machines[2].Status(); s.Voting || !w.machines[2].Operator().CouldFork() || !strings.Contains(s.Reason, "make an order") {
		t.Errorf("the recovery is not refused for an order: %s", s.Reason)
	}
}

func TestTwoForcedRecoveriesBesideALiarReplaceNoBlock(t *testing.T) {
	recoverTwoBesideALiar(t, known.Open(t, 5003, "forks"), true)
}

// Validator 3 lies that it is where 1 is, which was down. It has made the later blocks with the two that are restored, and all four answer.
func recoverTwoBesideALiar(t *testing.T, bug testing.TB, forces bool) *mesh {
	w := running(t)
	w.neverForces = !forces
	w.stop(1)
	past := w.backup(3)
	w.await("later blocks", func() bool { return w.tip(0) >= 7 })
	first, err := w.machines[0].store.Header(6)
	w.must(err)
	w.restoreByCommand(0, 2)
	w.restoreWithMemory(3, past)
	w.start(0, 1, 2)
	w.connect(everybody...)
	w.run(10 * time.Second)
	if w.recover(2); w.until(time.Minute, func() bool { return w.tip(1) >= 6 }) {
		second, err := w.machines[1].store.Header(6)
		if w.must(err); first.Hash() != second.Hash() {
			bug.Error("the chain forks")
		}
	}
	return w
}
