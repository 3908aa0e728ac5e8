package sim

import "testing"

// TestSeedsWithSigners plays the seeds from [signerSeeds] on. TestReplay takes them too.
func TestSeedsWithSigners(t *testing.T) {
	count := max(12, *seedCount/20)
	if testing.Short() {
		count = 1
	}
	t.Log(runSeeds(t, count, func(i uint64) uint64 { return signerSeeds + nthSeed(i) }))
}
