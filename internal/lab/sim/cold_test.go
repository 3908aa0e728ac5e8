package sim

import "testing"

func TestSeedsWithColdFolders(t *testing.T) {
	count := max(*seedCount/10, 20)
	if testing.Short() {
		count = 8
	}
	ranges := []uint64{0, 0, 0, charterSeeds, 0, 0, 0}
	s := runSeeds(t, count, func(i uint64) uint64 { return ranges[i%uint64(len(ranges))] + coldSeeds + *firstSeed + i })
	for _, kind := range []string{"moved", "a fault in the chore", "a read was put off", "unmounted", "full", "lost", "a loss was recorded"} {
		if t.Logf("%d of %d runs reached %q", s.reached["cold: "+kind], s.runs, kind); s.reached["cold: "+kind] == 0 && count >= 20 {
			t.Error("that is too few")
		}
	}
}
