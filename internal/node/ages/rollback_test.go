package ages

import (
	"maps"
	"slices"
	"testing"
)

func TestARollbackOfMoreThanAWindowKeepsWhatHadExpiredBeforeIt(t *testing.T) {
	t.Parallel()
	m, starts := newMachine(t), map[int]uint64{} // by the tip
	m.run(2 * window)
	for range 3 {
		starts[len(m.headers)] = m.Earliest()
		m.run(window / 10)
	}
	m.run(2 * window)
	for _, kept := range slices.Backward(slices.Sorted(maps.Keys(starts))) {
		m.headers, m.real = m.headers[:kept], m.real[:kept]
		if m.restart(); m.Earliest() < starts[kept] {
			t.Errorf("at the same tip, the start of the window goes back from %d to %d", starts[kept], m.Earliest())
		}
	}
}
