package sim

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
)

// It plays a part of each range of seeds with [currentSeeds].
func TestSeedsAtTheCurrentVersion(t *testing.T) {
	count := max(*seedCount/4, 20)
	if testing.Short() {
		count = 10
	}
	ranges := []uint64{0, charterSeeds, 0, 0, signerSeeds, 0, 0, hardCharterSeeds, 0, 0, 0}
	s := playRuns(t, count, func(i uint64) (string, Result) {
		seed := ranges[i%uint64(len(ranges))] + currentSeeds + *firstSeed + i
		var first, last *chain.Header
		result := play(draw(seed), nil, func(w *world) {
			w.stormAndCalm()
			first, last = w.witness.headers[1], w.witness.headers[w.witness.height]
		})
		if result.Err == nil {
			if first.Version < last.Version {
				result.Coverage["the version was raised"]++
			}
			if last.Outlived > 1 {
				result.Coverage["a header called blocks outlived"]++
			}
		}
		return fmt.Sprint("seed ", seed), result
	})
	for _, kind := range []string{"the version was raised", "a header called blocks outlived"} {
		if t.Logf("in %d of %d runs %s", s.reached[kind], s.runs, kind); s.reached[kind] == 0 && count >= 100 {
			t.Error("that is too few")
		}
	}
}
