package mesh

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// wipe stops some validators and empties their disks.
func (w *mesh) wipe(ids ...int) {
	for _, id := range ids {
		w.stop(id)
		w.machines[id].disk = vfs.NewCrashableMem()
	}
}

// showUp has a validator that is stopped or cut off answer some others' present questions once, with nothing that it remembers, and go away again.
// Two that have lost their records wait for everybody, and this is the least that they can learn from it.
func (w *mesh) showUp(id int, askers ...int) {
	w.t.Helper()
	tap := w.tap
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if question, ok := m.(*wire.RecoveryRequest); ok && to == id {
			w.send(id, &wire.RecoveryResponse{Nonce: question.Nonce, Unsure: true, Forgetful: true}, from)
		}
		if from == id || to == id {
			return nil
		}
		return tap(from, to, m)
	}
	for _, asker := range askers {
		w.isolate(id)
		w.connect(id, asker)
		w.run(time.Second)
	}
	w.isolate(id)
	w.tap = tap
}

// Three validators have come to round 2 without the fourth, and all three lose that.
func TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainInALaterRound(t *testing.T) {
	w := running(t)
	down := proposers.New(w.Charter).Order(4)[0]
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

// The survivor that saw round 2 stays down. The other kept its disk, but saw nothing of this height.
func TestRecoveriesBesideASurvivorThatSawNothingSignNothingAgain(t *testing.T) {
	for _, mode := range []string{"at once", "one at a time", "with a restart"} {
		t.Run(mode, func(t *testing.T) {
			w := running(t)
			order := proposers.New(w.Charter).Order(4)
			behind, down, lost := order[0], order[1], order[2:]
			w.isolate(behind)
			w.failRounds(2)
			w.stop(down)
			w.wipe(lost...)
			w.start(lost...)
			w.connect(order...)
			w.run(10 * time.Second)
			w.showUp(down, lost...)
			w.recover(lost[0])
			if mode != "at once" {
				w.run(10 * time.Second)
			}
			if mode == "with a restart" {
				w.restore(lost[0], w.backup(lost[0]))
				w.connect(order...)
				w.showUp(down, lost[0])
			}
			w.recover(lost[1])
			w.await("the chain goes on", func() bool { return w.tip(behind) >= 7 })
			w.expectNoSecondSignature()
		})
	}
}

// Three have committed 4 and come to round 2 of 5. The survivor is only locked at 4, so that block is committed again.
func TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainAtTheNextHeight(t *testing.T) {
	w := running(t)
	order := proposers.New(w.Charter).Order(5)
	survivor, lost := order[0], order[1:]
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if to == survivor && (w.tip(from) >= 4 || carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Step == chain.Precommit })) {
			return nil
		}
		return m
	}
	w.await("their commit", func() bool { return min(w.tip(lost[0]), w.tip(lost[1]), w.tip(lost[2])) == 4 })
	w.stop(survivor)
	if w.failRounds(2); !w.hasSigned(lost[1], 5, 2, chain.Seal) {
		t.Fatal("the scenario did not get as far as round 2")
	}
	w.wipe(lost...)
	w.recoverUntil(7, order...)
	w.expectNoSecondSignature()
}

// The liar and the recovered validator are half of the power, but the other half has kept its records.
func TestALiarThatCallsItselfForgetfulDelaysNoRecovery(t *testing.T) {
	const wiped, liar = 2, 3
	w := running(t)
	w.stop(liar)
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if question, ok := m.(*wire.RecoveryRequest); ok && to == liar {
			w.send(liar, &wire.RecoveryResponse{Nonce: question.Nonce, Unsure: true, Forgetful: true}, from)
		}
		return m
	}
	w.restore(wiped, vfs.NewCrashableMem())
	w.connect(0, 1, 2, 3)
	w.run(5 * time.Second)
	w.recover(wiped)
	if !w.until(15*time.Second, func() bool { return w.tip(wiped) >= 6 }) {
		t.Errorf("it is in round %d of height %d", w.machines[wiped].Status().Round, w.tip(wiped)+1)
	}
}

func (w *mesh) expectAQuickRecovery(t *testing.T, ids ...int) {
	w.run(5 * time.Second)
	for _, id := range ids {
		w.recover(id)
		w.run(3 * time.Second)
	}
	seconds := 0
	for ; seconds < 3600 && w.tip(0) < 6; seconds++ {
		w.run(time.Second)
	}
	if t.Logf("three blocks took %d s", seconds); seconds > 30 {
		t.Errorf("the recovery took %d s", seconds)
	}
	w.expectNoSecondSignature()
}

// Only the first of the two has had an answer from the validator that dies.
func TestADeathBetweenTheStartsOfTwoWipedValidatorsDelaysNoRecovery(t *testing.T) {
	w := running(t)
	w.wipe(2, 3)
	w.start(2)
	w.connect(0, 1, 2)
	w.run(5 * time.Second)
	w.stop(1)
	w.start(3)
	w.connect(0, 2, 3)
	w.expectAQuickRecovery(t, 2, 3)
}

// The liar answers, and does nothing else.
func TestALiarThatIsForgetfulToOnlyOneDelaysNoRecovery(t *testing.T) {
	for _, mode := range []string{"silent", "two-faced"} {
		t.Run(mode, func(t *testing.T) {
			const liar = 1
			w := running(t)
			w.stop(liar)
			w.tap = func(from, to int, m wire.Message) wire.Message {
				if question, ok := m.(*wire.RecoveryRequest); ok && to == liar && mode != "silent" {
					w.send(liar, &wire.RecoveryResponse{Nonce: question.Nonce, Unsure: true, Forgetful: from == 2}, from)
				}
				return m
			}
			w.wipe(2, 3)
			w.start(2, 3)
			if w.connect(0, 1, 2, 3); mode == "silent" {
				w.showUp(liar, 2, 3)
			}
			w.expectAQuickRecovery(t, 2, 3)
		})
	}
}

// Two validators and the liar have come to round 2. The two lose their disks, and the liar denies that round, as the fourth truly does.
func TestALiarThatDeniesARoundHasNobodyThatRecoversTogetherSignAgain(t *testing.T) {
	for name, recovered := range map[string]int{"both are recovered": 2, "one is enough for a quorum": 1} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			order := proposers.New(w.Charter).Order(4)
			behind, liar, lost := order[0], order[1], order[2:]
			w.isolate(behind)
			liarsPast := w.backup(liar)
			if w.failRounds(2); !w.hasSigned(lost[0], 4, 2, chain.Seal) {
				t.Fatal("the scenario did not get as far as round 2")
			}
			w.wipe(lost...)
			w.restore(liar, liarsPast)
			w.start(lost...)
			w.connect(order...)
			w.run(10 * time.Second)
			for _, id := range lost[:recovered] {
				w.recover(id)
			}
			w.await("the chain goes on", func() bool { return w.tip(behind) >= 7 })
			w.twice = slices.DeleteFunc(w.twice, func(s string) bool { return strings.HasPrefix(s, fmt.Sprint("validator ", liar)) })
			w.expectNoSecondSignature()
		})
	}
}

// lossNotice has a liar tell one validator that it has lost its record of a height.
func (w *mesh) lossNotice(liar int, height uint64, spans, to int) {
	w.send(liar, &wire.LossNotices{LossNotices: []wire.LossNotice{w.signLossNotice(liar, height, spans)}}, to)
}

func (w *mesh) signLossNotice(id int, height uint64, spans int) wire.LossNotice {
	signature := w.Sign(w.Keys[id], "lapse", binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, height), uint32(spans)))
	return wire.LossNotice{Signer: id, Height: height, Spans: spans, Signature: signature}
}

// The liar does nothing else. Its loss notice and the wiped validator's are a third, which only one validator has at first.
func TestALossNoticeThatALiarShowsToOnlyOneDelaysNoRecovery(t *testing.T) {
	const liar, wiped = 1, 2
	for name, told := range map[string]int{"the wiped one": wiped, "another": 3} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			w.stop(liar)
			w.restore(wiped, vfs.NewCrashableMem())
			w.connect(0, 1, 2, 3)
			w.lossNotice(liar, 4, wire.MaxSpans, told)
			if w.expectAQuickRecovery(t, wiped); !w.hasSigned(0, 4, consensus.UsualRounds(w.Charter)-1, chain.Pass) {
				t.Error("the third was not shown to the others")
			}
		})
	}
}

// The third names one span. With the loss notice that the validator adds to it, it names three.
func TestAThirdThatOnesOwnLossNoticeWidensIsOneSkip(t *testing.T) {
	w := running(t)
	w.stop(3)
	w.connect(0, 3)
	w.stop(1)
	w.stop(2)
	w.run(time.Minute)
	height, usual := w.tip(0)+1, consensus.UsualRounds(w.Charter)
	w.send(3, &wire.LossNotices{LossNotices: []wire.LossNotice{w.signLossNotice(2, height, 1), w.signLossNotice(3, height, 3)}}, 0)
	w.run(time.Second)
	if first, third := w.hasSigned(0, height, usual-1, chain.Pass), w.hasSigned(0, height, 3*usual-1, chain.Pass); first || !third {
		t.Errorf("it has passed at the end of the first span: %t, and of the third: %t", first, third)
	}
}

func TestTheLossNoticesOfLiarsAloneHaveNobodySkip(t *testing.T) {
	const liar = 1
	w := running(t)
	w.stop(liar)
	w.connect(0, 1, 2, 3)
	for height := range uint64(12) {
		for to := range 4 {
			w.lossNotice(liar, height, 1, to)
		}
	}
	w.await("more blocks", func() bool { return w.tip(0) >= 12 })
	for _, s := range w.signed {
		if s.Step == chain.Pass {
			t.Fatalf("validator %d signed %s", s.Signer, s.Position)
		}
	}
}

// One validator has skipped, and its loss notices have yet to arrive. With the liar it is a third, but no quorum has finished round 4.
func TestAValidatorThatHasSkippedHelpsNoLiarToBeginAnEarlierRound(t *testing.T) {
	const honest, skipped, liar = 0, 2, 3
	w := running(t)
	w.stop(1)
	w.stop(skipped)
	w.stop(liar)
	w.connect(honest, liar)
	pass := w.sign(skipped, 4, consensus.UsualRounds(w.Charter)-1, chain.Pass, chain.Hash{})
	w.send(liar, &wire.Votes{Votes: []chain.Statement{pass, w.sign(liar, 4, 5, chain.Open, chain.Hash{})}}, honest)
	if w.run(20 * time.Millisecond); w.machines[honest].Status().Round > 1 {
		t.Errorf("it is in round %d", w.machines[honest].Status().Round)
	}
}

// The chain has stood for ten minutes. The liar's loss notices name ever more of that time, each early enough to end a round.
func TestALiarThatWidensItsLossNoticeStepByStepDelaysNoRecovery(t *testing.T) {
	const liar, wiped = 1, 2
	for name, from := range map[string]uint64{"at that height": 3, "at the next": 4} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			w.stop(liar)
			w.wipe(wiped)
			w.run(10 * time.Minute)
			w.start(wiped)
			w.connect(0, 1, 2, 3)
			spans, last := 0, w.now
			w.tap = func(_, _ int, m wire.Message) wire.Message {
				if w.tip(0) >= from && w.now.Sub(last) >= 400*time.Millisecond && len(wire.Statements(m)) > 0 {
					spans, last = spans+1, w.now
					w.lossNotice(liar, 4, spans, 0)
				}
				return m
			}
			w.expectAQuickRecovery(t, wiped)
			if spans > 30 {
				t.Errorf("the liar got to %d spans", spans)
			}
		})
	}
}

// Whoever is blamed goes last for hundreds of heights, and would take a liar's place there.
func TestNobodyIsBlamedForRoundsThatWereSkipped(t *testing.T) {
	w := running(t)
	w.wipe(2, 3)
	w.stop(0)
	w.stop(1)
	w.recoverUntil(6, 2, 3, 0, 1)
	if h, _ := w.machines[0].store.Header(5); h.Round < consensus.UsualRounds(w.Charter) || h.Missed.Len() > 1 {
		t.Errorf("block 5 is of round %d, and blames %d", h.Round, h.Missed.Len())
	}
}

// These are the scenes in which [mesh.showUp] is needed, without it. Two have lost their records, so nobody can rule out that the silent one has later blocks.
func TestTwoWipedValidatorsGoOnOnlyOnceTheSilentOneIsBack(t *testing.T) {
	for name, isLiar := range map[string]bool{"a survivor that saw round 2 is down": false, "a liar is connected and silent": true} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			order := proposers.New(w.Charter).Order(4)
			other, silent, lost := order[0], order[1], order[2:]
			if !isLiar {
				w.isolate(other)
				w.failRounds(2)
			}
			w.stop(silent)
			w.wipe(lost...)
			w.start(lost...)
			if w.connect(other, lost[0], lost[1]); isLiar {
				w.connect(order...)
			}
			height := w.tip(other)
			for range 3 {
				w.run(10 * time.Second)
				for _, id := range lost {
					w.recover(id)
				}
			}
			w.run(time.Minute)
			for _, id := range lost {
				s := w.machines[id].Status()
				if s.Voting || s.Height > height || !strings.Contains(s.Reason, "waits for the answers of "+w.Validators[silent].Name+"; an absent node") {
					t.Fatalf("validator %d is at height %d, and says: %s", id, s.Height, s.Reason)
				}
			}
			w.isolate(silent)
			w.start(silent)
			w.connect(order...)
			w.recoverRunningUntil(height+3, order...)
			w.expectNoSecondSignature()
		})
	}
}
