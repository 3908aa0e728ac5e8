package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// In these tests V and A are put back together. A gives notice at a low height, comes to V's while it is still listening,
// and sends a statement of its earlier run. It then stalls before it gives notice there. In the control that statement is lost.

// toRoundOne lets V prevote in round 1 of height 6, which the survivor never enters. Of that round it sees only A's open, if it is to see any.
func (w *mesh) toRoundOne(survivorSeesOpen bool, inRoundZero func(a, v int)) (a, v, survivor int, pastOfV *vfs.MemFS) {
	order := proposers.New(w.Charter).Order(6)
	a, v, survivor = order[0], order[1], order[3]
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if carries(m, func(s chain.Statement) bool {
			isSeen := survivorSeesOpen && s.Signer == a && s.Round == 1 && s.Step == chain.Open
			return endsRoundZeroOnly(s) || s.Height == 6 && to == survivor && !isSeen
		}) {
			return nil
		}
		return m
	}
	w.await("round 0", func() bool { return w.hasSigned(a, 6, 0, chain.Prevote) })
	inRoundZero(a, v)
	w.await("round 1", func() bool { return w.hasSigned(v, 6, 1, chain.Open) })
	pastOfV = w.backup(v)
	w.await("its prevote", func() bool { return w.hasSigned(v, 6, 1, chain.Prevote) })
	w.stop(a)
	w.stop(v)
	w.stop(order[2])
	w.run(25 * time.Second)
	return a, v, survivor, pastOfV
}

// stallSoon lets nothing of a validator through once a second has gone by. In the control its own statements never get through.
func (w *mesh) stallSoon(id int, control bool) {
	end := w.now.Add(time.Second)
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if from == id && (w.now > end || control && carries(m, func(s chain.Statement) bool { return s.Signer == id })) {
			return nil
		}
		return m
	}
}

func TestAStatementOfAnEarlierRunThatIsPassedOnDoesNotMakeAnAnswerCount(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		a, v, survivor, pastOfV := w.toRoundOne(true, func(_, _ int) {})
		w.restore(a, vfs.NewCrashableMem())
		w.stallSoon(a, control)
		w.connect(a, survivor)
		w.run(500 * time.Millisecond)
		w.restore(v, pastOfV)
		w.connect(a, v, survivor)
		w.run(20 * time.Second)
		w.expectNoSecondSignature()
	})
}

// Both records are of round 0, and A's store is gone.
func TestAStatementThatIsRepeatedFromAnOldRecordDoesNotMakeAnAnswerCount(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		var pastOfA, pastOfV *vfs.MemFS
		a, v, survivor, _ := w.toRoundOne(false, func(a, v int) { pastOfA, pastOfV = w.backup(a), w.backup(v) })
		w.must(pastOfA.RemoveAll("store"))
		w.restore(a, pastOfA)
		w.restore(v, pastOfV)
		w.stallSoon(a, control)
		w.connect(a, v)
		w.run(700 * time.Millisecond)
		w.connect(a, v, survivor)
		w.run(2 * time.Second)
		// The opens of round 1 come late, by way of the survivor.
		for _, id := range []int{a, 6 - a - v - survivor} {
			w.send(survivor, &wire.Votes{Votes: []chain.Statement{w.sign(id, 6, 1, chain.Open, chain.Hash{})}}, v)
		}
		w.run(20 * time.Second)
		w.expectNoSecondSignature()
	})
}
