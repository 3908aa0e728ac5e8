package timing

import (
	"slices"
	"testing"
	"time"
)

func TestHowSlownessFollowsTheDiskWithoutACommit(t *testing.T) {
	for name, c := range map[string]struct {
		millis []time.Duration
		want   []float64
	}{
		"a spinning disk": {[]time.Duration{30, 60, 60, 30}, []float64{1, 1, 1, 1}},
		"hiccups":         {[]time.Duration{1, 5000, 1, 1, 5000, 1}, []float64{1, 1, 1, 1, 1, 1}},
		"slow, then fast": {[]time.Duration{1000, 1000, 1000, 1, 1}, []float64{1, 16, 16, 16, 1}},
		"very slow":       {[]time.Duration{5000, 5000}, []float64{1, 80}},
	} {
		var voting, storing Slowness
		var got []float64
		for _, millis := range c.millis {
			voting.Disk.ObserveVote(millis * time.Millisecond)
			storing.Disk.ObserveCommit(writesPerCommit * millis * time.Millisecond)
			if got = append(got, voting.Factor()); storing.Factor() != voting.Factor() {
				t.Errorf("%s: commits give %v, and votes %v", name, storing.Factor(), voting.Factor())
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the factors are %v, not %v", name, got, c.want)
		}
	}
}
