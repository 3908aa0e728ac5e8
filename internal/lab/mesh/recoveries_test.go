package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// The first to be recovered is sure when it answers the second, and still knows nothing of the rounds. Control: all at once.
func TestRecoveriesOneAtATimeSignNothingAgain(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		lost := slices.Clone(order[1:])
		w.failRounds(2)
		for _, id := range order {
			w.stop(id)
		}
		for _, id := range lost {
			w.machines[id].disk = vfs.NewCrashableMem()
		}
		w.start(order...)
		w.connect(order...)
		w.run(10 * time.Second)
		for _, id := range lost {
			w.recover(id)
			if !control {
				w.run(5 * time.Second)
			}
		}
		w.await("the chain goes on", func() bool { return w.tip(order[0]) >= 6 })
		w.expectNoSecondSignature()
	})
}

// Three have committed 4 and voted in round 0 of 5; the survivor is only locked at 4. Control: all at once, and no restart.
func TestARecoveredValidatorSignsNothingAgainInRoundZeroOfTheNextHeight(t *testing.T) {
	for _, mode := range []string{"one at a time", "restart", "control"} {
		t.Run(mode, func(t *testing.T) {
			w := running(t)
			order := proposers.New(w.Charter).Order(5)
			survivor, lost := order[3], []int{order[1], order[0], order[2]}
			w.tap = func(from, to int, m wire.Message) wire.Message {
				if to == survivor && (w.tip(from) >= 4 || carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Step == chain.Precommit })) ||
					carries(m, func(s chain.Statement) bool { return s.Height == 5 && s.Step == chain.Prevote }) {
					return nil
				}
				return m
			}
			w.await("prevotes at 5", func() bool {
				return w.hasSigned(lost[0], 5, 0, chain.Prevote) && w.hasSigned(lost[1], 5, 0, chain.Prevote)
			})
			for _, id := range order {
				w.stop(id)
			}
			for _, id := range lost {
				w.machines[id].disk = vfs.NewCrashableMem()
			}
			w.tap = passAll
			w.start(order...)
			w.connect(order...)
			w.run(10 * time.Second)
			for i, id := range lost {
				w.recover(id)
				if mode == "one at a time" || mode == "restart" && i == 0 {
					w.run(5 * time.Second)
				}
				if mode == "restart" && i == 0 {
					w.restore(id, w.backup(id))
					w.connect(order...)
					w.run(5 * time.Second)
				}
			}
			w.await("the chain goes on", func() bool { return w.tip(survivor) >= 7 })
			w.expectNoSecondSignature()
		})
	}
}

// Below a settled height a sound validator restarts, and a liar recalls its vote of the abandoned branch. Control: the liar recalls nothing.
func TestARecalledVoteOfTheAbandonedBranchHaltsNothing(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w, _ := givenUp(t)
		old := map[uint64]chain.Statement{}
		for _, s := range w.signed {
			if s.Signer == 0 && s.Step == chain.Precommit {
				old[s.Height] = s
			}
		}
		w.recoverUntil(10, 0, 1, 2, 3)
		w.stop(3)
		w.tap = func(from, to int, m wire.Message) wire.Message {
			if question, ok := m.(*wire.RecoveryRequest); ok && to == 3 && from == 0 {
				answer := &wire.RecoveryResponse{Nonce: question.Nonce}
				if !control {
					answer.Own = []chain.Statement{old[w.tip(0)+2]}
				}
				w.send(3, answer, from)
			}
			return m
		}
		w.stop(0)
		w.start(0)
		w.connect(0, 3)
		w.connect(0, 1, 2, 3)
		if !w.until(2*time.Minute, func() bool { return w.tip(0) > 15 }) {
			t.Errorf("the chain stands at %d: %s", w.tip(0), w.machines[0].Status().Reason)
		}
	})
}

// The order is there at the start, so the answer with the polka comes while v is far behind. Control: it comes once v has caught up.
func TestARecoveryOrderedBeforeCatchingUpTakesThePolka(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		a, liar, b, v := order[0], order[1], order[2], order[3]
		w.isolate(b)
		liarsPast := w.backup(liar)
		first := w.hideCommit(a, v, liar, false)
		w.restore(v, vfs.NewCrashableMem())
		w.tap = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.RecoveryResponse:
				if to == liar {
					return &wire.RecoveryResponse{Nonce: m.Nonce}
				}
			case *wire.Quorum:
				if m.Proof.Header.Height == 4 && m.Proof.Certificate.Digest == first { // Only answers carry the polka.
					return nil
				}
			}
			if to != v && to != a && carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Round == 0 && !s.Digest.IsZero() }) {
				return nil // b misses round 0, and the liar ignores it.
			}
			return m
		}
		if !control {
			w.recover(v)
		}
		w.connect(v, a)
		w.connect(v, b)
		w.run(5 * time.Second)
		if control {
			w.recover(v)
		}
		w.await("the recovery", func() bool { return w.machines[v].has(replica.Recovered) })
		w.restore(liar, liarsPast)
		w.connect(b, v, liar)
		w.expectNoOtherBlock(b, first)
	})
}
