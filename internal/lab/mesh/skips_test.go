package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// blackout stops every validator, and starts some of them a while later.
func (w *mesh) blackout(lasts time.Duration, back ...int) {
	for id := range w.machines {
		w.stop(id)
	}
	w.run(lasts)
	w.start(back...)
	w.connect(back...)
}

// showAnOldThird shows some validators the loss notices of two that lost their records just after block 3. Each adds its own, by its clock.
func (w *mesh) showAnOldThird(to ...int) {
	var third wire.LossNotices
	for id := range 2 {
		third.LossNotices = append(third.LossNotices, w.signLossNotice(id, 4, 1))
	}
	for i, id := range to {
		w.send(to[(i+1)%len(to)], &third, id)
	}
}

// hasSkipped reports whether a validator has signed a step of a height after so many spans, or in the skip round that ends them.
func (w *mesh) hasSkipped(id int, height uint64, spans int, step chain.Step) bool {
	for _, s := range w.signed {
		if s.Signer == id && s.Height == height && s.Step == step && s.Round >= spans*consensus.UsualRounds(w.Charter)-1 {
			return true
		}
	}
	return false
}

func (w *mesh) expectBlock(id int, height uint64) {
	w.t.Helper()
	if !w.until(time.Minute, func() bool { return w.tip(id) >= height }) {
		w.t.Errorf("no block for a minute: it is in round %d of height %d", w.machines[id].Status().Round, w.tip(id)+1)
	}
	w.expectNoSecondSignature()
}

// Two have committed the first block after a skip, and have skipped at the next height. One of them stays down after a blackout.
func TestABlackoutAfterASkipStrandsNobodyInALateRound(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	w := running(t)
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if to == c && (w.tip(from) >= 4 || carries(m, func(s chain.Statement) bool { return s.Step == chain.Precommit && !s.Digest.IsZero() })) {
			return nil
		}
		return m
	}
	w.blackout(35*time.Second, a, b, c)
	w.showAnOldThird(a, b, c)
	w.await("a skip at the next height", func() bool { return w.hasSkipped(a, 5, 1, chain.Pass) })
	w.tap = passAll
	w.blackout(time.Second, a, c, d)
	w.expectBlock(d, 7)
}

// One alone has got a third of loss notices, and has passed. The power fails before it tells anybody, and the clocks come back an hour earlier.
func TestAValidatorThatHasSkippedShowsWhyAfterAStart(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	w := running(t)
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if _, lossNotices := m.(*wire.LossNotices); to != a && lossNotices || len(wire.Statements(m)) > 0 {
			return nil
		}
		return m
	}
	w.lag = -time.Hour
	w.blackout(time.Second, a, b, c)
	w.showAnOldThird(a, b, c)
	w.await("its skip", func() bool { return w.hasSkipped(a, 4, 300, chain.Pass) })
	w.tap, w.lag = passAll, 0
	w.blackout(time.Second, a)
	w.run(time.Second) // What it announces now reaches nobody, so it must send that again on each new session.
	w.start(c, d)
	w.connect(a, c, d)
	w.expectBlock(d, 7)
}

// The second height after a skip begins in a late round. Its proposer seals, and loses its disk together with another.
func TestDisksThatAreLostAtTheSecondHeightAfterASkipSignNothingAgain(t *testing.T) {
	for _, after := range []time.Duration{2 * time.Second, 12 * time.Second, 22 * time.Second, 32 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := running(t)
			order := proposers.New(w.Charter).Order(5)
			lost, hung, down := order[:2], order[2], order[3]
			w.tap = func(_, _ int, m wire.Message) wire.Message {
				if carries(m, func(s chain.Statement) bool { return s.Height == 5 && s.Step == chain.Seal }) {
					return nil
				}
				return m
			}
			w.blackout(32*time.Second, order[:3]...)
			w.showAnOldThird(order[:3]...)
			w.await("a seal at the next height", func() bool { return w.hasSkipped(lost[0], 5, 1, chain.Seal) })
			block, err := w.machines[hung].store.Header(4)
			w.must(err)
			w.start(down)
			w.tap = func(from, to int, m wire.Message) wire.Message {
				if _, lossNotices := m.(*wire.LossNotices); lossNotices || carries(m, func(s chain.Statement) bool { return s.Height == 5 }) {
					return nil
				}
				return m
			}
			w.wipe(lost...)
			w.connect(hung, down)
			w.await("the fourth has the block", func() bool { return w.tip(down) == 4 })
			w.stop(hung)
			w.stop(down)
			w.tap = passAll
			w.run(after - w.now.Sub(block.Time))
			rest := append(slices.Clone(lost), down)
			w.start(rest...)
			w.connect(rest...)
			w.showUp(hung, rest...)
			w.recoverRunningUntil(7, rest...)
			w.expectNoSecondSignature()
		})
	}
}

// stepUp has a liar show two validators a loss notice of one more span just before each span ends, until there is a block.
// The third hears of it a moment later, when its clock shows yet another. Each skip lands on the liar's turn, which it draws out.
//
// The chain stands for 20 minutes first, and the validators come back at the given times after that.
func (w *mesh) stepUp(starts [3]time.Duration, tooWide bool) {
	const outage, steps = 120, 20
	order := proposers.New(w.Charter).Order(4)
	liar, honest := order[0], order[1:]
	parent, err := w.machines[liar].store.Header(3)
	w.must(err)
	runTo := func(d time.Duration) {
		w.until(time.Hour, func() bool { return w.now.Sub(parent.Time) >= d || w.tip(honest[0]) > 3 })
	}
	w.tap = func(from, to int, m wire.Message) wire.Message {
		_, lossNotices := m.(*wire.LossNotices)
		_, polka := m.(*wire.Quorum)
		withheld := polka || carries(m, func(s chain.Statement) bool {
			return s.Step != chain.Open && s.Step != chain.Pass || w.machines[honest[2]].Replica == nil
		})
		if lossNotices && (to == liar || from == liar) || withheld && from == liar {
			return nil
		}
		return m
	}
	w.blackout(0)
	w.now = parent.Time.Add(outage * 10 * time.Second)
	w.start(liar)
	for i, start := range starts {
		runTo(outage*10*time.Second + start)
		w.start(honest[i])
		w.connect(order[:i+2]...)
		w.showAnOldThird(order[:i+2]...)
	}
	ahead := 0
	if tooWide {
		ahead = 1 // It and the last to start have made a third of that width already.
		w.lossNotice(honest[2], 4, outage+360, honest[0])
		w.lossNotice(honest[2], 4, outage+360, honest[1])
	}
	first := outage + 1 + int(starts[2]/(10*time.Second))
	for spans := first; spans < first+steps && w.tip(honest[0]) == 3; spans++ {
		runTo(time.Duration(spans)*10*time.Second - 7*time.Millisecond)
		w.lossNotice(liar, 4, spans+ahead, honest[0])
		w.lossNotice(liar, 4, spans+ahead, honest[1])
	}
	if w.tip(honest[0]) == 3 {
		w.t.Errorf("no block while the liar took %d steps", steps)
	}
}

func TestALiarThatTimesItsLossNoticesStallsNoHeight(t *testing.T) {
	for name, starts := range map[string][3]time.Duration{
		"one starts late":   {5 * time.Second, 5 * time.Second, 15 * time.Second},
		"all start in turn": {5 * time.Second, 15 * time.Second, 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) { running(t).stepUp(starts, false) })
	}
}

// An honest validator has signed a loss notice while its clock was an hour ahead.
func TestALiarBesideALossNoticeThatIsFarTooWideStallsNoHeight(t *testing.T) {
	running(t).stepUp([3]time.Duration{5 * time.Second, 5 * time.Second, 15 * time.Second}, true)
}

// The liar does nothing else. It has an honest loss notice that is far wider than the last skip, and widens its own whenever a round has begun, or sooner.
func TestALiarThatEndsEveryRoundWithASkipRunsOutOfSteps(t *testing.T) {
	const liar, late = 0, 1
	for _, trigger := range []chain.Step{chain.Open, chain.Pass} {
		for _, cause := range []string{"a clock that is ahead", "a start after many skips"} {
			t.Run(fmt.Sprint(cause, " at each ", trigger), func(t *testing.T) {
				w := running(t)
				w.tap = func(_, _ int, m wire.Message) wire.Message {
					if carries(m, func(s chain.Statement) bool { return s.Step == chain.Seal }) {
						return nil
					}
					return m
				}
				w.blackout(time.Second, 1, 2, 3)
				w.connect(0, 1, 2, 3)
				w.run(time.Second)
				skipped := func() int { return (w.machines[late].Status().Round + 1) / consensus.UsualRounds(w.Charter) }
				widest := 400
				if cause == "a start after many skips" {
					for i := range 6 {
						w.now = w.now.Add(30 * time.Second)
						w.lossNotice(late, 4, 3*i+4, 2)
						w.lossNotice(liar, 4, 3*i+4, 2)
						w.run(100 * time.Millisecond)
					}
					w.now = w.now.Add(time.Duration(widest) * 10 * time.Second)
				}
				w.lossNotice(late, 4, widest, 2)
				steps, last := 0, 0
				step := func(spans int) {
					if last < spans && spans <= widest {
						steps, last = steps+1, spans
						w.lossNotice(liar, 4, spans, 2)
					}
				}
				w.tap = func(_, _ int, m wire.Message) wire.Message {
					for _, s := range wire.Statements(m) {
						if s.Step == trigger && s.Height == 4 {
							step((s.Round+1)/consensus.UsualRounds(w.Charter) + 1)
						}
					}
					return m
				}
				step(skipped() + 1)
				if w.expectBlock(late, 7); steps > 8 {
					t.Errorf("the liar took %d steps", steps)
				}
			})
		}
	}
}
