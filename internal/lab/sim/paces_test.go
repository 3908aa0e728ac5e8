package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
)

// kindsOfFault names all that can go wrong in a scenario.
func kindsOfFault(s scenario) []string {
	kinds := slices.Concat(s.faults, s.shortages, slices.Concat(slices.Collect(maps.Values(s.liars))...))
	for kind, has := range map[string]bool{"outage": s.outage.isPlanned(), "mass faults": s.massFaults, "limited machines": s.limited, "flood": s.shares} {
		if has {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// Most scripted tests have one pace, so the seeds of the long run must have every fault at both.
func TestTheSeedsDrawEveryKindOfFaultAtBothPaces(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	counts := map[chain.Pace]map[string]int{chain.Steady: {}, chain.Eager: {}}
	kinds := slices.Concat(validatorTactics, followerTactics, recoveryTactics)
	for _, f := range faults {
		kinds = append(kinds, f.name)
	}
	for seed := range uint64(2000) {
		s := draw(currentSeeds + seed + 1)
		for _, kind := range slices.Compact(slices.Sorted(slices.Values(kindsOfFault(s)))) {
			counts[s.pace][kind]++
			kinds = append(kinds, kind)
		}
	}
	for _, kind := range slices.Compact(slices.Sorted(slices.Values(kinds))) {
		if steady, eager := counts[chain.Steady][kind], counts[chain.Eager][kind]; min(steady, eager) < 3 {
			t.Errorf("%q has %d steady runs and %d eager ones", kind, steady, eager)
		}
	}
}
