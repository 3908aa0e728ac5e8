package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

func dropSeals(_, _ int, m wire.Message) wire.Message {
	if carries(m, func(s chain.Statement) bool { return s.Step == chain.Seal }) {
		return nil
	}
	return m
}

// Two validators restart again and again within one height, while the others stay up. Later three are put back to snapshots.
func TestRestartsOfAThirdLeaveRoundsToSkipForARestore(t *testing.T) {
	w := running(t)
	w.tap = dropSeals
	for range 7 {
		w.stop(0)
		w.stop(1)
		w.start(0, 1)
		w.connect(0, 1, 2, 3)
		w.run(11 * time.Second)
	}
	w.restoreThreeAfterFailedRounds(w.restore)
}

// The same beside a link that is down, so that some loss notices arrive only through others, or beside one clock that is wrong.
func TestRestartsBesideAnotherFaultLeaveRoundsToSkipForARestore(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, c := range map[string]struct {
		restarts [][]int // in turn, 11 s apart
		linked   [][]int
		lead     time.Duration
	}{
		"a link is down":       {slices.Concat(slices.Repeat([][]int{{0, 1}}, 5), slices.Repeat([][]int{{0}}, 5)), [][]int{{0, 1, 3}, {0, 2, 3}}, 0},
		"a clock is ahead":     {slices.Repeat([][]int{{0}}, 8), [][]int{{0, 1, 2, 3}}, 11 * time.Second},
		"a clock is far ahead": {slices.Repeat([][]int{{0}}, 8), [][]int{{0, 1, 2, 3}}, time.Hour},
		"a clock is behind":    {slices.Repeat([][]int{{0, 1}}, 8), [][]int{{0, 1, 2, 3}}, -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t)
			w.tap, w.machines[3].lead = dropSeals, c.lead
			for id := range w.machines {
				w.stop(id)
			}
			w.start(0, 1, 2, 3)
			for _, restarted := range c.restarts {
				for _, id := range restarted {
					w.stop(id)
					w.start(id)
				}
				for _, ids := range c.linked {
					w.connect(ids...)
				}
				w.run(11 * time.Second)
			}
			w.machines[3].lead = 0
			w.restoreThreeAfterFailedRounds(w.restore)
		})
	}
}

// restoreThreeAfterFailedRounds stops the fourth validator, and puts the others back by 30 s, in which they voted for nil.
func (w *mesh) restoreThreeAfterFailedRounds(restore func(int, *vfs.MemFS)) {
	w.stop(3)
	snapshots := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.run(30 * time.Second)
	w.tap = passAll
	for id, snapshot := range snapshots {
		restore(id, snapshot)
	}
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.expectBlock(3, 4)
}

// An honest loss notice is far too wide. The liar widens its own whenever a round has begun, and opens new sessions each time.
func TestALiarThatOpensNewSessionsStillRunsOutOfSteps(t *testing.T) {
	const liar, wide = 0, 1
	w := running(t)
	w.stop(liar)
	w.connect(0, 1, 2, 3)
	w.lossNotice(wide, 4, 400, 2)
	steps := 0
	for ; steps < 20 && w.tip(wide) == 3; steps++ {
		w.isolate(liar)
		w.connect(0, 1, 2, 3)
		spans := (w.machines[wide].Status().Round+1)/consensus.UsualRounds(w.Charter) + 1
		w.lossNotice(liar, 4, spans, 2)
		w.run(100 * time.Millisecond)
		if w.hasSkipped(wide, 4, wire.MaxSpans, chain.Pass) {
			return
		}
	}
	t.Errorf("the liar has steps left after %d", steps)
}

// The same while the link between two honest validators breaks again and again.
func TestALiarBesideALinkThatFlapsStillRunsOutOfSteps(t *testing.T) {
	const liar, wide = 0, 1
	w := running(t)
	w.stop(liar)
	w.connect(0, 1, 2, 3)
	w.lossNotice(wide, 4, 400, 2)
	for steps := 0; w.tip(wide) == 3; steps++ {
		if steps > 8 {
			t.Fatalf("the liar took %d steps", steps)
		}
		w.isolate(liar)
		w.cut(2, 3)
		w.connect(0, 1, 2, 3)
		w.lossNotice(liar, 4, (w.machines[wide].Status().Round+1)/consensus.UsualRounds(w.Charter)+1, 2)
		if w.run(100 * time.Millisecond); w.hasSkipped(wide, 4, wire.MaxSpans, chain.Pass) {
			w.expectBlock(wide, 4)
		}
	}
}

// restoreBesideTwo has a validator prevote for the block of round 1, which reaches nobody, and puts it back to just before. Two others are put back
// as well, to that moment or two heights further. They reach only that validator, and get no blocks. The fourth shows it that block again when it is too old.
func (w *mesh) restoreBesideTwo(behind bool) {
	order := proposers.New(w.Charter).Order(6)
	a, proposer, v, b := order[0], order[1], order[2], order[3]
	snapshots := map[int]*vfs.MemFS{a: w.backup(a), b: w.backup(b)}
	w.await("five blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 5 })
	if !behind {
		snapshots[a], snapshots[b] = w.backup(a), w.backup(b)
	}
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if carries(m, func(s chain.Statement) bool {
			return s.Round == 0 && s.Step == chain.Seal || s.Round > 0 && s.Step.IsVote()
		}) {
			return nil
		}
		return m
	}
	w.await("round 1", func() bool { return w.hasSigned(v, 6, 1, chain.Open) })
	snapshots[v] = w.backup(v)
	w.await("its prevote", func() bool { return w.hasSigned(v, 6, 1, chain.Prevote) })
	for _, id := range []int{a, v, b} {
		w.restore(id, snapshots[id])
	}
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if _, asks := m.(*wire.RecoveryRequest); (to == a || to == b) && !asks {
			return nil
		}
		return m
	}
	w.connect(v, a)
	w.connect(v, b)
	w.run(2 * time.Second)
	w.connect(v, proposer)
	w.run(5 * time.Second)
	w.expectNoSecondSignature()
}

// The two never get as far as voting, so only the loss notices that came with their answers can make a third.
func TestWhoeverAnswersAfterAStartHasSignedItsLossNotice(t *testing.T) {
	running(t).restoreBesideTwo(false)
}

// The two have signed loss notices, but of a height that is over.
func TestAValidatorThatIsRestoredBesideTwoThatAreCatchingUpSignsNothingAgain(t *testing.T) {
	running(t).restoreBesideTwo(true)
}

// It has fetched blocks since its start, but lacks the answers to vote. Whoever asks it now must still learn that it has started.
func TestAValidatorShowsItsLossNoticeUntilItVotes(t *testing.T) {
	const late, first, second = 0, 1, 2
	w := running(t)
	w.stop(late)
	w.await("more blocks", func() bool { return w.tip(first) == 8 })
	w.start(late)
	w.connect(late, first)
	w.await("it has the blocks", func() bool { return w.tip(late) >= 8 })
	givenNotice, answered := false, false
	w.tap = func(from, to int, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.LossNotices:
			givenNotice = givenNotice || from == late && to == second
		case *wire.RecoveryResponse:
			answered = answered || from == late && to == second
			return nil
		}
		return m
	}
	w.restore(second, w.backup(second))
	w.connect(late, second)
	if w.await("its answer", func() bool { return answered }); !givenNotice {
		t.Error("it has answered without a loss notice")
	}
}

// After a blackout the quorum needs one that is some blocks behind, and that gets them only after the others have begun.
func TestAnAnswerCountsOnceItsSenderHasCaughtUp(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		const late, down = 0, 3
		w := running(t)
		w.restore(late, w.backup(late))
		w.await("more blocks", func() bool { return w.tip(1) == 7 })
		w.stop(down)
		w.restore(1, w.backup(1))
		if restarts {
			w.restore(2, w.backup(2))
		}
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if _, blocks := m.(*wire.SyncReply); blocks && to == late {
				return nil
			}
			return m
		}
		w.connect(late, 1, 2)
		w.run(5 * time.Second)
		w.tap = passAll
		w.expectBlock(late, 11)
	}
}

// The first to start has given notice one height below the second, and never does again. The quorum needs both.
func TestAnAnswerCountsOnceItsSenderVotesAtTheHeight(t *testing.T) {
	w := running(t)
	w.stop(3)
	for id := range 2 {
		w.restore(id, w.backup(id))
		w.connect(0, 1, 2)
		next := w.tip(2) + 1
		w.await("another block", func() bool { return min(w.tip(0), w.tip(1), w.tip(2)) >= next })
	}
}

// Its first loss notice is of a height that is over, and makes no third with those of validators that were put back less far.
func TestAValidatorThatCatchesUpAfterAStartSignsALossNoticeWhereItBeginsToVote(t *testing.T) {
	const late = 0
	w := running(t)
	w.stop(late)
	w.await("more blocks", func() bool { return w.tip(1) == 6 })
	givenNotice := false
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if l, ok := m.(*wire.LossNotices); ok {
			givenNotice = givenNotice || slices.ContainsFunc(l.LossNotices, func(l wire.LossNotice) bool { return l.Signer == late && l.Height > 6 })
		}
		return m
	}
	w.start(late)
	w.connect(0, 1, 2, 3)
	if w.expectBlock(late, 11); !givenNotice {
		t.Error("it has signed no loss notice since it caught up")
	}
}
