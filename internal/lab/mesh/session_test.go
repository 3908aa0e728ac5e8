package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// A has given notice at height 5. It sends the restored V that loss notice and a vote of height 6, and loses its disk before it
// has answered. Its next run answers from height 1. In the control the earlier run does not reach V.
func TestAVoteInAnEarlierSessionDoesNotMakeAnAnswerCount(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(6)
		a, v, survivor := order[0], order[1], order[3]
		w.await("block 4", func() bool { return w.tip(a) == 4 })
		w.restore(a, w.backup(a))
		w.connect(0, 1, 2, 3)
		w.tap = func(from, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool { return endsRoundZeroOnly(s) || s.Height == 6 && to == survivor }) {
				return nil
			}
			if from != a && !w.hasSigned(a, 6, 0, chain.Open) && carries(m, func(s chain.Statement) bool { return s.Height == 5 && s.Round == 0 && s.Step == chain.Seal }) {
				return nil // Block 5 is to be made after A's start.
			}
			return m
		}
		w.await("round 1", func() bool { return w.hasSigned(v, 6, 1, chain.Open) })
		past := w.backup(v)
		w.await("the prevotes", func() bool { return w.hasSigned(v, 6, 1, chain.Prevote) && w.hasSigned(a, 6, 1, chain.Prevote) })
		w.stop(v)
		w.stop(order[2])
		w.isolate(a)
		w.run(25 * time.Second)
		w.tap = passAll
		w.restore(v, past)
		if !control {
			w.tap = func(from, _ int, m wire.Message) wire.Message {
				if from == v {
					return nil
				}
				return m
			}
			w.connect(a, v)
			w.run(10 * time.Millisecond)
		}
		w.restore(a, vfs.NewCrashableMem())
		w.stallSoon(a, false)
		w.connect(a, v)
		w.run(1100 * time.Millisecond)
		w.connect(v, survivor)
		w.run(20 * time.Second)
		w.expectNoSecondSignature()
	})
}
