package mesh

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// These tests put validators back together, and have them begin to vote at different heights.

// endsRoundZeroOnly reports whether a statement is one of those without which height 6 comes to round 1, and stays there.
func endsRoundZeroOnly(s chain.Statement) bool {
	return s.Height == 6 && (s.Round == 0 && s.Step == chain.Seal || s.Round > 0 && s.Step.IsVote())
}

func bringsCommits(m wire.Message) bool {
	switch m.(type) {
	case *wire.Quorum, *wire.SyncReply:
		return true
	}
	return false
}

func TestAValidatorThatBeginsToVoteBelowAnotherThatWasRestoredSignsNothingAgain(t *testing.T) {
	w := running(t)
	w.resumesAtOnce = true
	w.restoreBelowAnother(0, w.restoreMachine)
}

// By its clock block 5 was made after its start.
func TestAValidatorWhoseClockIsPutBackWithItsDiskSignsNothingAgainAtALaterHeight(t *testing.T) {
	eachLoss(t, func(w *mesh, restore func(int, *vfs.MemFS)) {
		w.resumesAtOnce = true
		w.restoreBelowAnother(-10*time.Second, restore)
	})
}

// restoreBelowAnother has V begin to vote at height 5, whose certificate lacks its vote, and the other that was put back at height 6.
// V had prevoted in round 1 there. The only one who remembers that does not get its answer through.
func (w *mesh) restoreBelowAnother(lead time.Duration, restore func(int, *vfs.MemFS)) {
	order := proposers.New(w.Charter).Order(6)
	a, proposer, v, behind := order[0], order[1], order[2], order[3]
	older := w.backup(a)
	w.await("four blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 4 })
	newer := w.backup(v)
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if to == behind && bringsCommits(m) || carries(m, func(s chain.Statement) bool {
			return endsRoundZeroOnly(s) || s.Height == 5 && s.Signer == v || to == behind && (s.Height > 5 || s.Step == chain.Precommit)
		}) {
			return nil
		}
		return m
	}
	w.await("its prevote", func() bool { return w.hasSigned(v, 6, 1, chain.Prevote) })
	w.isolate(behind)
	restore(a, older)
	w.machines[v].lead = lead
	restore(v, newer)
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if _, asks := m.(*wire.RecoveryRequest); to == a && !asks {
			return nil
		}
		return m
	}
	w.connect(a, v, behind)
	w.await("it votes, or its mark holds it back", func() bool {
		s := w.machines[v].Status()
		return s.Voting || strings.Contains(s.Reason, "home was put back")
	})
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if _, answer := m.(*wire.RecoveryResponse); to == v && (answer || carries(m, func(s chain.Statement) bool { return s.Signer == v })) {
			return nil
		}
		return m
	}
	w.isolate(a)
	w.connect(a, proposer)
	w.connect(behind, proposer)
	w.await("the other has caught up", func() bool { return w.tip(a) == 5 })
	w.connect(0, 1, 2, 3)
	w.run(30 * time.Second)
	w.expectNoSecondSignature()
}

// Two answer while they are behind V, and are beyond its height before it begins to vote. Only the seal for which it had prevoted reaches it.
func TestAnAnswerDoesNotCountOnceItsSenderHasCaughtUpBeyondTheHeight(t *testing.T) {
	w := running(t)
	order := proposers.New(w.Charter).Order(6)
	a, proposer, v, b := order[0], order[1], order[2], order[3]
	pastOfA, pastOfB := w.backup(a), w.backup(b)
	var seal wire.Message
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Seal); ok {
			seal = m
		}
		if carries(m, endsRoundZeroOnly) {
			return nil
		}
		return m
	}
	w.await("round 1", func() bool { return w.hasSigned(v, 6, 1, chain.Open) })
	pastOfV := w.backup(v)
	w.await("its prevote", func() bool { return w.hasSigned(v, 6, 1, chain.Prevote) })
	w.stop(v)
	w.tap = passAll
	w.await("more blocks", func() bool { return w.tip(proposer) == 9 })
	w.restore(a, pastOfA)
	w.restore(b, pastOfB)
	w.machines[v].disk = pastOfV
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if bringsCommits(m) && from == v || to == v && (from == proposer || bringsCommits(m)) {
			return nil
		}
		return m
	}
	w.run(time.Second)
	w.start(v)
	w.connect(v, a)
	w.connect(v, b)
	w.run(50 * time.Millisecond)
	w.connect(0, 1, 2, 3)
	w.run(2 * time.Second)
	w.send(proposer, seal, v)
	w.run(5 * time.Second)
	w.expectNoSecondSignature()
}

// Liars can make a third with any honest loss notice, so a start must not bring many. By a clock that is ahead every block
// is from before the start, and a validator that learns of blocks only from their commits never prevotes.
func TestAStartIsFollowedByFewLossNotices(t *testing.T) {
	for name, c := range map[string]struct {
		lead  time.Duration
		isFar bool
		last  uint64
	}{"as usual": {0, false, 5}, "a clock that is ahead": {time.Hour, false, 6}, "too far to vote": {0, true, 5}} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			var highest uint64
			w.tap = func(_, to int, m wire.Message) wire.Message {
				if l, ok := m.(*wire.LossNotices); ok {
					for _, lossNotice := range l.LossNotices {
						highest = max(highest, lossNotice.Height)
					}
				}
				if c.isFar && to == 0 && len(wire.Statements(m)) > 0 {
					return nil
				}
				return m
			}
			w.machines[0].lead = c.lead
			w.restore(0, w.backup(0))
			w.connect(0, 1, 2, 3)
			if w.expectBlock(0, 15); highest > c.last {
				t.Errorf("it gave notice up to height %d", highest)
			}
		})
	}
}
