package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func carries(m wire.Message, ok func(chain.Statement) bool) bool {
	return slices.ContainsFunc(wire.Statements(m), ok)
}

func (w *mesh) hasSigned(id int, height uint64, round int, step chain.Step) bool {
	_, ok := w.signed[[2]any{id, chain.Position{Height: height, Round: round, Step: step}}]
	return ok
}

func withControl(t *testing.T, f func(t *testing.T, control bool)) {
	for _, control := range []bool{false, true} {
		t.Run(fmt.Sprint("control=", control), func(t *testing.T) { f(t, control) })
	}
}

// restoreBeforeALateAnswer puts v back to before its seal in round 1 of height 4. It votes again without late's answer, while the others go on.
// deliverHeld gives it what they had signed in those two rounds.
func (w *mesh) restoreBeforeALateAnswer() (late, v int, deliverHeld func()) {
	w.resumesAtOnce = true
	order := proposers.New(w.Charter).Order(4)
	late, v, a, b := order[0], order[1], order[2], order[3]
	w.isolate(b)
	var snapshot *vfs.MemFS
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if from == v && snapshot == nil && w.hasSigned(v, 4, 0, chain.Precommit) {
			snapshot = w.backup(v)
		}
		if carries(m, func(s chain.Statement) bool { return s.Step == chain.Seal || s.Signer == v && s.Round > 0 }) {
			return nil
		}
		return m
	}
	w.await("its seal in round 1", func() bool { return w.hasSigned(v, 4, 1, chain.Seal) })
	w.run(time.Second)

	var held []func() // All but the answers is slow on the way to v.
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if _, answer := m.(*wire.RecoveryResponse); to != v || answer {
			return m
		}
		if from != late && carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Round <= 1 && s.Signer != v }) {
			held = append(held, func() { w.send(from, m, v) })
		}
		return nil
	}
	w.restore(v, snapshot)
	w.connect(v, a)
	w.connect(v, b)
	w.await("it votes", func() bool { return w.machines[v].Status().Voting })
	w.connect(late, a, b)
	w.await("the others go on", func() bool { return w.tip(late) >= 7 })
	return late, v, func() {
		for _, deliver := range held {
			deliver()
		}
	}
}

// One old disk, no liar. Control: the late answer does not come.
func TestALateAnswerFromFurtherOnLiftsNoFence(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		late, v, deliverHeld := w.restoreBeforeALateAnswer()
		if !control {
			w.connect(v, late)
		}
		w.run(100 * time.Millisecond)
		deliverHeld()
		w.run(5 * time.Second)
		t.Log("passed in round 1:", w.hasSigned(v, 4, 1, chain.Pass), "noticed:", w.machines[v].has(replica.FloorRaised))
		w.expectNoSecondSignature()
	})
}

// hideCommit has a, v and the liar precommit in round 0 of height 4. Only the liar gets the quorum, and its block is returned.
func (w *mesh) hideCommit(a, v, liar int, aSeesV bool) chain.Hash {
	w.tap = func(from, to int, m wire.Message) wire.Message {
		hidden := carries(m, func(s chain.Statement) bool {
			return s.Height == 4 && s.Step == chain.Precommit && to != liar && !(aSeesV && s.Signer == v && to == a)
		})
		if hidden || from == liar && w.tip(liar) >= 4 {
			return nil
		}
		return m
	}
	w.await("the hidden commit", func() bool { return w.tip(liar) == 4 })
	header, err := w.machines[liar].store.Header(4)
	w.must(err)
	w.stop(liar)
	w.run(20 * time.Millisecond)
	if w.tip(a) != 3 || w.tip(v) != 3 {
		w.t.Fatal("the commit got out")
	}
	return header.Hash()
}

func (w *mesh) expectNoOtherBlock(id int, first chain.Hash) {
	w.t.Helper()
	if w.until(30*time.Second, func() bool { return w.tip(id) >= 4 }) {
		if second, _ := w.machines[id].store.Header(4); second.Hash() != first {
			w.t.Errorf("FORK: %.8s has a commit at height 4, and honest validator %d has committed %.8s", first, id, second.Hash())
		}
	}
}

// An honest answer shows v its forgotten precommit when it has signed only a pass and an open. Control: it comes before the open.
func TestAForgottenLockIsNoticedInALaterRound(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		w.resumesAtOnce = true
		order := proposers.New(w.Charter).Order(4)
		a, b, liar, v := order[0], order[1], order[2], order[3]
		w.isolate(b)
		snapshot, liarsPast := w.backup(v), w.backup(liar)
		first := w.hideCommit(a, v, liar, true)
		w.restore(v, snapshot)
		w.restore(liar, liarsPast)
		shown := false
		w.tap = func(from, to int, m wire.Message) wire.Message {
			if _, lossNotices := m.(*wire.LossNotices); lossNotices && (from == liar || to == liar) {
				return nil // The liar does not admit its start, so no rounds are skipped.
			}
			answer, ok := m.(*wire.RecoveryResponse)
			if ok && from == a {
				shown = slices.ContainsFunc(answer.Own, func(s chain.Statement) bool { return s.Step == chain.Precommit && s.Digest == first })
			} else if from == a || to == liar && carries(m, func(s chain.Statement) bool { return s.Signer == liar }) {
				return nil
			} else if _, ok := m.(*wire.Quorum); ok && to == liar {
				return nil
			}
			return m
		}
		w.connect(b, v, liar)
		w.await("its pass", func() bool { return w.hasSigned(v, 4, 0, chain.Pass) })
		if !control {
			w.await("its open", func() bool { return w.hasSigned(v, 4, 1, chain.Open) })
		}
		w.cut(v, b)
		w.cut(v, liar)
		w.connect(v, a)
		w.run(50 * time.Millisecond)
		t.Log("shown its precommit:", shown, "has prevoted in round 1:", w.hasSigned(v, 4, 1, chain.Prevote), "noticed:", w.machines[v].has(replica.FloorRaised))
		w.connect(b, v, liar)
		w.expectNoOtherBlock(b, first)
	})
}

// Every honest validator answers the recovery, one of them with the polka. Control: that one had also got v's precommit.
func TestARecoveryThatIsShownThePolkaHelpsNoLiarToFork(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		a, liar, b, v := order[0], order[1], order[2], order[3]
		w.isolate(b)
		liarsPast := w.backup(liar)
		first := w.hideCommit(a, v, liar, control)
		w.restore(v, vfs.NewCrashableMem())
		shown := false
		w.tap = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.RecoveryResponse:
				shown = shown || from == a && to == v && m.Polka != nil
				if to == liar {
					return &wire.RecoveryResponse{Nonce: m.Nonce}
				}
			case *wire.Quorum:
				if to != v && m.Proof.Header.Height == 4 && m.Proof.Certificate.Digest == first {
					return nil
				}
			}
			if to != v && to != a && carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Round == 0 && !s.Digest.IsZero() }) {
				return nil // b misses round 0, and the liar ignores it.
			}
			return m
		}
		w.connect(v, a)
		w.connect(v, b)
		w.run(5 * time.Second)
		w.recover(v)
		w.await("the recovery", func() bool { return w.machines[v].has(replica.Recovered) })
		t.Log("shown the polka:", shown)
		w.restore(liar, liarsPast)
		w.connect(b, v, liar)
		w.expectNoOtherBlock(b, first)
	})
}

// Nobody lies. The survivor has opened round 2 itself, and says so. Control: only two lose their disks.
func TestARoundThatASurvivorSawBeginIsNotSignedAgain(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		survivor, lost := order[0], slices.Clone(order[1:])
		if control {
			lost = lost[:2]
		}
		w.failRounds(2)
		if !w.hasSigned(survivor, 4, 2, chain.Open) || !w.hasSigned(order[2], 4, 2, chain.Prevote) {
			t.Fatal("the scenario did not get as far as round 2")
		}
		for _, id := range order {
			w.stop(id)
		}
		for _, id := range lost {
			w.machines[id].disk = vfs.NewCrashableMem()
		}
		w.recoverUntil(5, order...)
		w.expectNoSecondSignature()
	})
}

// The liar votes, but calls itself unsure. Long after the wiped validator has caught up, it stops. Control: it answers truly.
func TestAWipedValidatorRejoinsBesideALiarThatIsUnsure(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		const wiped, liar = 2, 3
		w := running(t)
		w.tap = func(from, _ int, m wire.Message) wire.Message {
			if answer, ok := m.(*wire.RecoveryResponse); ok && from == liar && !control {
				return &wire.RecoveryResponse{Nonce: answer.Nonce, Unsure: true}
			}
			return m
		}
		w.restore(wiped, vfs.NewCrashableMem())
		w.connect(0, 1, 2, 3)
		w.await("forty blocks", func() bool { return w.tip(wiped) >= 40 })
		w.stop(liar)
		if !w.until(2*time.Minute, func() bool { return w.tip(0) > 45 }) {
			t.Errorf("HALT at %d with three honest validators up and current: %+v", w.tip(0), w.machines[wiped].Status().Reason)
		}
	})
}

// stopAfterPrevote stops a and v for 25 s once v has prevoted in a round, and cuts x off. It returns v's disk from before that prevote.
func (w *mesh) stopAfterPrevote(a, v, x int, height uint64, round int) *vfs.MemFS {
	w.await("its round", func() bool { return w.hasSigned(v, height, round, chain.Open) })
	pastOfV := w.backup(v)
	w.await("its prevote", func() bool { return w.hasSigned(v, height, round, chain.Prevote) })
	w.stop(a)
	w.stop(v)
	w.isolate(x)
	w.run(25 * time.Second)
	w.tap = passAll
	return pastOfV
}
