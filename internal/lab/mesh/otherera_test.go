package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// V and A are put back together, and A's backup is from before the order, with its settings. X has opened
// round 1 and seen no more of it, and Y has seen nothing of that height. In the control A keeps the order.
func TestTheAnswerOfAValidatorOfAnotherEraDoesNotCount(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const height = 60
	withControl(t, func(t *testing.T, control bool) {
		w, _ := givenUp(t)
		before := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
		w.recoverUntil(12, 0, 1, 2, 3)
		order := proposers.New(w.Charter).Order(height)
		a, v, x, y := order[0], order[1], order[2], order[3]
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool {
				return s.Height == height && (s.Round == 0 && s.Step == chain.Seal || to == y || to == x && s.Round == 1 && s.Step != chain.Open)
			}) {
				return nil
			}
			return m
		}
		pastOfV := w.stopAfterPrevote(a, v, x, height, 1)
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

// A is overlooked when blocks are given up, and answers from the abandoned branch. It is given the order later, and the
// quorum needs it. If it has run on for a while since its start, it shows no loss notice. In the control it has the order in time.
func TestTheChainGoesOnOnceAnOverlookedValidatorHasTheOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const a = 2
	for _, how := range []string{"control", "restarted without its store", "restarted", "still running"} {
		t.Run(how, func(t *testing.T) {
			w := running(t)
			w.resumesAtOnce = true
			backups := []*vfs.MemFS{w.backup(0), w.backup(1)}
			w.await("more blocks", func() bool { return w.tip(a) == 40 })
			w.stop(3)
			for id, backup := range backups {
				w.stop(id)
				w.machines[id].disk = backup
			}
			if how != "still running" {
				w.stop(a)
				if how != "restarted" {
					w.must(w.machines[a].disk.RemoveAll("store"))
				}
				if how != "control" {
					w.start(a)
				}
			}
			w.settled = 40
			w.nameTheLastBlockOf(0, 1)
			if w.start(0, 1); how != "control" {
				w.connect(0, 1, a)
				w.run(5 * time.Second)
				w.stop(a)
				w.must(w.machines[a].disk.RemoveAll("store"))
			}
			w.start(a)
			w.connect(0, 1, a)
			w.await("the chain goes on", func() bool { return w.tip(0) > 8 })
		})
	}
}

// The same at the first height, after an order that keeps only the genesis. A comes back with an empty disk.
func TestTheAnswerOfAValidatorOfAnotherEraDoesNotCountAtTheFirstHeight(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		for id := range 4 {
			w.stop(id)
			w.machines[id].disk = vfs.NewCrashableMem()
		}
		clear(w.signed)
		w.settled, w.chosen = 40, chain.Certified{}
		order, first := proposers.New(w.Charter).Order(1), consensus.UsualRounds(w.Charter)
		a, v, x, y := order[0], order[1], order[2], order[3]
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if carries(m, func(s chain.Statement) bool {
				return s.Round == first && s.Step == chain.Seal || to == y || to == x && s.Round > first && s.Step != chain.Open
			}) {
				return nil
			}
			return m
		}
		w.start(a, v, x, y)
		w.connect(a, v, x, y)
		pastOfV := w.stopAfterPrevote(a, v, x, 1, first+1)
		w.restore(v, pastOfV)
		w.run(2 * time.Second)
		if !control {
			w.settled = 0
		}
		w.restore(a, vfs.NewCrashableMem())
		w.connect(a, v, y)
		w.run(300 * time.Millisecond)
		w.connect(v, x, y)
		w.await("the chain goes on", func() bool { return w.tip(v) > 3 })
		w.expectNoSecondSignature()
	})
}
