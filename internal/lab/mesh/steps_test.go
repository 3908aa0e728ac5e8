package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// staircase is a height that needs 25 s after each skip, as on a slow network or where many liars have the first turns.
// Validator 0 lies. It sees every loss notice, and does nothing but step towards the widest honest one.
type staircase struct {
	*mesh
	since     chain.Time // the date of the last block
	skipped   int        // how many spans
	skippedAt chain.Time
	widest    int
	flaps     bool // whether the link between 2 and 3 breaks before each step
}

func newStaircase(t *testing.T) *staircase {
	s := &staircase{mesh: running(t)}
	parent, err := s.machines[1].store.Header(3)
	s.must(err)
	s.since, s.skippedAt = parent.Time, s.now
	s.stop(0)
	s.connect(0, 1, 2, 3)
	s.tap = func(from, to int, m wire.Message) wire.Message {
		if l, ok := m.(*wire.LossNotices); ok {
			for _, lossNotice := range l.LossNotices {
				s.widest = max(s.widest, lossNotice.Spans)
			}
		}
		for _, signed := range wire.Statements(m) {
			if spans := (signed.Round + 1) / consensus.UsualRounds(s.Charter); signed.Height == 4 && spans > s.skipped {
				s.skipped, s.skippedAt = spans, s.now
			}
		}
		if s.now.Sub(s.skippedAt) < 25*time.Second {
			return dropSeals(from, to, m)
		}
		return m
	}
	return s
}

// climb takes a step of so many spans just before every so many end, as long as it can. It reports whether a block came within five minutes.
func (s *staircase) climb(by, every int) bool {
	period := time.Duration(every) * timing.Span
	for end := s.now.Add(5 * time.Minute); s.now < end; {
		if s.until(period-(s.now.Sub(s.since)+time.Second)%period, func() bool { return s.tip(1) > 3 }) {
			return true
		}
		if s.flaps {
			s.isolate(0)
			s.cut(2, 3)
			s.connect(0, 1, 2, 3)
		}
		s.run(900 * time.Millisecond)
		s.lossNotice(0, 4, min(s.skipped+by, s.widest), 2)
		s.run(100 * time.Millisecond)
	}
	return false
}

// One clock is 0.2 s ahead, so the loss notices that answer a step just before a span ends leave room for the next.
func TestALiarThatTimesItsLossNoticesLeavesASlowHeightItsTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, flaps := range []bool{false, true} {
		for _, every := range []int{1, 2, 4} {
			t.Run(fmt.Sprint("every ", every, " spans, with flaps: ", flaps), func(t *testing.T) {
				s := newStaircase(t)
				s.flaps, s.machines[3].lead = flaps, 200*time.Millisecond
				s.restore(1, s.backup(1))
				s.connect(0, 1, 2, 3)
				if !s.climb(1, every) {
					t.Error("no block for five minutes")
				}
			})
		}
	}
}

func TestALiarThatOutrunsTheClocksLeavesASlowHeightItsTime(t *testing.T) {
	s := newStaircase(t)
	s.widest = 400
	s.lossNotice(1, 4, s.widest, 2)
	if !s.climb(2, 1) {
		t.Error("no block for five minutes")
	}
}

// The others see the same loss notices as if an honest validator started every 10 s.
func TestALiarThatKeepsPaceWithTheClocksBesideAWideLossNoticeLeavesASlowHeightItsTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := newStaircase(t)
	s.widest = 400
	s.lossNotice(1, 4, s.widest, 2)
	if !s.climb(1, 1) {
		t.Error("no block for five minutes")
	}
}

// It stays behind the clocks, so that the wide loss notice always counts for more than its own.
func TestALiarThatTrailsTheClocksBesideAWideLossNoticeLeavesASlowHeightItsTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := newStaircase(t)
	s.widest = 400
	s.lossNotice(1, 4, s.widest, 2)
	for span := range 130 {
		if s.skippedAt = s.now; span < 6 {
			s.lossNotice(0, 4, s.skipped+1, 2)
		}
		s.run(timing.Span)
	}
	if !s.climb(1, 1) {
		t.Error("no block for five minutes")
	}
}
