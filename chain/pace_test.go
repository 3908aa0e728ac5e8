package chain_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestWhenABlockIsDue(t *testing.T) {
	for _, c := range []struct {
		pace          chain.Pace
		credit, blobs int // the milliseconds by which the schedule trails the parent, and the child's blobs
		want          chain.Time
	}{
		{chain.Steady, 0, 0, 1250}, {chain.Steady, 0, 5, 1250}, {chain.Steady, 0, 6, 1000},
		{chain.Steady, 250, 5, 1250}, {chain.Steady, 600, 5, 1150}, {chain.Steady, 750, 5, 1000}, {chain.Steady, 750, 6, 250},
		{chain.Steady, 5000, 5, 1}, {chain.Steady, 5000, 6, 1},
		{chain.Eager, 0, 0, 1000}, {chain.Eager, 0, 1, 167}, {chain.Eager, 0, 6, 1000},
		{chain.Eager, 5000, 0, 1000}, {chain.Eager, 5000, 1, 1},
	} {
		n := chaintest.New(1, func(p *chain.Params) { p.Pace = c.pace })
		parent := n.Anchor()
		parent.Slot = parent.Time - chain.Time(c.credit)
		if got := n.Due(parent, c.blobs*chain.MaxBlobSize) - parent.Time; got != c.want {
			t.Errorf("%+v: it is due %d ms after its parent", c, got)
		}
	}
}

func TestTheWaitForTheFirstBlockEarnsNoCredit(t *testing.T) {
	n := chaintest.New(1)
	if first := child(t, n, n.Anchor(), time.Hour); first.Slot != first.Time {
		t.Errorf("the schedule trails by %s", first.Time.Sub(first.Slot))
	}
}

func TestARepeatIsOneUntilTheRetryWindowEnds(t *testing.T) {
	n := chaintest.New(1)
	if end := time.Minute + n.RetryWindow(); !n.IsRepeat(end-1, time.Minute) || n.IsRepeat(end, time.Minute) {
		t.Error("the window does not end on time")
	}
}

// schedule is a chain with the default limits, of which only the times matter.
type schedule struct {
	*chaintest.Network
	tip chain.Anchor
}

func newSchedule(pace chain.Pace, adjust ...func(*chain.Params)) *schedule {
	n := chaintest.New(1, append(adjust, func(p *chain.Params) { p.Pace = pace })...)
	return &schedule{n, n.Block(n.Anchor(), "a").Header().Anchor()}
}

func (s *schedule) seal(at chain.Time, blobs int) {
	s.tip = s.Extend(s.tip, chain.Header{Time: at, Blobs: make([]chain.BlobRef, blobs)}).Anchor()
}

// rush seals blocks of some size as early as the rules allow, from one time until another, and returns how many.
func (s *schedule) rush(from chain.Time, length time.Duration, blobs int) (blocks int) {
	for at := max(from, s.Earliest(s.tip, blobs*chain.MaxBlobSize)); at.Sub(from) < length; at = s.Earliest(s.tip, blobs*chain.MaxBlobSize) {
		s.seal(at, blobs)
		blocks++
	}
	return blocks
}

// credit returns by how many whole intervals the schedule trails the tip.
func (s *schedule) credit() int { return int(s.tip.Time.Sub(s.tip.Slot) / time.Second) }

// However eagerly proposers seal after an outage, they get back what it has cost, up to a limit, and no more.
func TestNoProposerCanOutrunTheSchedule(t *testing.T) {
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		for _, c := range []struct {
			outage, retention time.Duration
			credit            int
		}{{time.Minute, time.Hour, 59}, {time.Hour, time.Hour, 300}, {time.Hour, 200 * time.Second, 20}} {
			s := newSchedule(pace, func(p *chain.Params) { p.Retention.Duration = c.retention })
			blocks := s.rush(s.tip.Time.Add(c.outage+300*time.Millisecond), time.Minute, s.MaxBlobs)
			if want := 61 + c.credit; blocks < want-1 || blocks > want || pace == chain.Steady && blocks != want || (s.tip.Slot-s.Time)%1000 != 0 {
				t.Errorf("%s, %+v: %d blocks in a minute, want %d; the tick is at %s", pace, c, blocks, want, s.tip.Slot)
			}
		}
	}
}

func TestABlockWithRoomNeitherSpendsNorForfeitsTheCreditOfAnOutage(t *testing.T) {
	for name, next := range map[string]func(*schedule, int) chain.Time{
		"as early as allowed": func(s *schedule, blobs int) chain.Time { return s.Earliest(s.tip, blobs*chain.MaxBlobSize) },
		"when due":            func(s *schedule, blobs int) chain.Time { return s.Due(s.tip, blobs*chain.MaxBlobSize) },
	} {
		s := newSchedule(chain.Steady)
		s.seal(s.tip.Time.Add(101*time.Second), 0)
		resumed := s.tip.Time
		for i := range 1000 {
			if s.seal(next(s, i%s.MaxBlobs), i%s.MaxBlobs); s.credit() != 100 {
				t.Fatalf("%s: block %d leaves a credit of %d intervals, not 100", name, i, s.credit())
			}
		}
		if took := s.tip.Time.Sub(resumed).Truncate(time.Second); took != 1000*time.Second {
			t.Errorf("%s: 1000 blocks with room took %s", name, took)
		}
		untilTick := time.Second - s.tip.Time.Sub(s.tip.Slot)%time.Second
		if blocks := s.rush(s.tip.Time, untilTick-time.Millisecond, s.MaxBlobs); blocks != 100 {
			t.Errorf("%s: %d full blocks could follow before the next tick, not 100", name, blocks)
		}
	}
}

func TestAnyBlockMakesUpForAShortDelay(t *testing.T) {
	s := newSchedule(chain.Steady)
	s.seal(s.tip.Time.Add(11*time.Second), 0)
	if blocks := s.rush(s.tip.Time, 500*time.Millisecond, 0); blocks != 10 {
		t.Errorf("%d empty blocks could follow at once, not 10", blocks)
	}
}

// An honest proposer seals a little after its block is due.
func TestAnIdleEagerChainSavesUpNoCredit(t *testing.T) {
	for _, lateness := range []time.Duration{0, 5 * time.Millisecond, 300 * time.Millisecond} {
		s := newSchedule(chain.Eager)
		for range 3600 {
			s.seal(s.Due(s.tip, 0).Add(lateness), 0)
		}
		if s.credit() > 10 {
			t.Errorf("with each block %s late, an idle hour leaves a credit of %d intervals", lateness, s.credit())
		}
	}
}

// Whatever proposers do, the chain has never carried more than its rate allows since the genesis, nor 300 intervals' worth more in any period.
func TestTheLongRunRateHolds(t *testing.T) {
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		s, random := newSchedule(pace), rand.New(rand.NewPCG(1, 2))
		began, spent, mostUnspent := s.tip.Time, time.Duration(0), time.Duration(0)
		for range 50_000 {
			blobs := min(random.IntN(3*s.MaxBlobs), s.MaxBlobs)
			at := s.Earliest(s.tip, blobs*chain.MaxBlobSize)
			if random.IntN(1000) == 0 {
				at = at.Add(time.Duration(random.IntN(600_000)) * time.Millisecond)
			}
			if s.seal(at, blobs); pace == chain.Steady {
				blobs = s.MaxBlobs // Each block takes a whole interval.
			}
			spent += time.Second * time.Duration(blobs) / time.Duration(s.MaxBlobs)
			unspent := at.Sub(began) - spent
			if mostUnspent = max(mostUnspent, unspent); unspent < 0 || mostUnspent-unspent > 301*time.Second {
				t.Fatalf("%s: at height %d the chain is %s behind its rate, and was %s behind", pace, s.tip.Height, unspent, mostUnspent)
			}
		}
	}
}
