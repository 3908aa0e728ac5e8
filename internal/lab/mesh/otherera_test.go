package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// V and A are put back together, and A's backup is from before the order, with its settings. X has opened
// round 1 and seen no more of it, and Y has seen nothing of that height. In the control A keeps the order.
func TestTheAnswerOfAValidatorOfAnotherEraDoesNotCount(t *testing.T) {
	const height = 60
	withControl(t, func(t *testing.T, control bool) {
		w, _ := givenUp(t)
		before := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
		w.recoverUntil(12, 0, 1, 2, 3)
		order := proposers.New(w.Genesis).Order(height)
		a, v, x, y := order[0], order[1], order[2], order[3]
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool {
				return s.Height == height && (s.Round == 0 && s.Step == chain.Seal || to == y || to == x && s.Round == 1 && s.Step != chain.Open)
			}) {
				return nil
			}
			return m
		}
		w.await("round 1", func() bool { return w.hasSigned(v, height, 1, chain.Open) })
		pastOfV := w.backup(v)
		w.await("its prevote", func() bool { return w.hasSigned(v, height, 1, chain.Prevote) })
		w.stop(a)
		w.stop(v)
		w.isolate(x)
		w.run(25 * time.Second)
		w.tap = passAll
		w.restore(v, pastOfV)
		w.run(2 * time.Second)
		if !control {
			w.settled, w.chosen = 0, chain.Certified{}
		}
		w.restore(a, before[a])
		w.connect(a, v, x, y)
		w.await("the chain goes on", func() bool { return w.tip(v) > height+2 })
		w.expectNoSecondSignature()
	})
}
