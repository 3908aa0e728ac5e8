package sim

import "testing"

// TestSeedsThatChangeTheCharter plays the seeds from [charterSeeds] on. TestReplay takes them too.
func TestSeedsThatChangeTheCharter(t *testing.T) {
	count := max(uint64(len(reforms)), *seedCount/10)
	if testing.Short() {
		count = 2
	}
	s := runSeeds(t, count, func(i uint64) uint64 { return charterSeeds + *firstSeed + i })
	t.Log(s)
}
