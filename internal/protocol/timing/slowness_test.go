package timing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestHowSlownessFollowsTheHeights(t *testing.T) {
	for name, c := range map[string]struct{ seconds, want []float64 }{
		"a healthy network":       {[]float64{0.1, 0.5, 0.3, 0.5}, []float64{1, 1, 1, 1}},
		"an outage":               {[]float64{0.3, 0.3, 600, 0.3, 0.3}, []float64{1, 1, 1, 1, 1}},
		"two liars in a row":      {[]float64{0.3, 3, 3, 0.3, 3, 3}, []float64{1, 1, 1, 1, 1, 1}},
		"a little too slow":       {[]float64{0.75, 1, 2, 0.75}, []float64{1, 1, 1.5, 1.5}},
		"far too slow":            {[]float64{1.5, 1.5, 1.5, 1.5, 1.5, 1.5}, []float64{1, 1, 1.5, 2.25, 3, 3}},
		"slow without end":        {slices.Repeat([]float64{60}, 10), []float64{1, 1, 1.5, 2.25, 3.375, 5.0625, 7.59375, 11.390625, 16, 16}},
		"one empty block":         {[]float64{1, 1, 1, 0.1, 1, 1}, []float64{1, 1, 1.5, 1.5, 1.5, 1.5}},
		"the shortage is over":    {[]float64{2, 2, 2, 2, 0.3, 0.3}, []float64{1, 1, 1.5, 2.25, 2.25, 1}},
		"the shortage gets small": {[]float64{2, 2, 2, 2, 1, 0.75, 0.75}, []float64{1, 1, 1.5, 2.25, 2.25, 2, 1.5}},
	} {
		var s Slowness
		var got []float64
		for _, seconds := range c.seconds {
			s.Observe(time.Duration(seconds * float64(time.Second)))
			got = append(got, s.Stretch(time.Second).Seconds())
			if s.IsSevere() != (s.Factor() >= 2) {
				t.Errorf("%s: a factor of %v is severe: %t", name, s.Factor(), s.IsSevere())
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: a second is stretched to %v, not %v", name, got, c.want)
		}
	}
}

// A third of the heights are liars', who use up every wait of a round, and so gain from each rise of the estimate.
func TestLiarsCannotFeedTheEstimateWithTheirOwnSlowRounds(t *testing.T) {
	const heights = 100_000
	var s Slowness
	var sum float64
	for random, i := rand.New(rand.NewPCG(1, 2)), 0; i < heights; i++ {
		took := 300 * time.Millisecond
		if sum += s.Factor(); random.IntN(3) == 0 {
			took = s.Stretch(2*SealTimeout(0) + 2*VoteTimeout(0))
		}
		s.Observe(took)
	}
	t.Logf("waits are stretched by %.3f on average", sum/heights)
	if sum/heights > 1.1 {
		t.Error("that is more than a tenth")
	}
}

func TestASlowNetworkIsNotOverloadedWhileNeighboursLendAtOnce(t *testing.T) {
	var s Slowness
	for range 10 {
		s.Observe(4 * UsualCommit)
	}
	if s.Loans.Observe(Jitter / 4); s.IsSevere() {
		t.Error("a prompt loan has not counted")
	}
	late := s
	if late.Loans.Observe(2 * Jitter); !late.IsSevere() {
		t.Error("a late loan has not counted")
	}
	for range 12 {
		s.Observe(4 * UsualCommit)
	}
	if !s.IsSevere() {
		t.Error("a loan still counts after twelve heights")
	}
}
