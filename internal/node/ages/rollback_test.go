package ages

import (
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

func TestARollbackOfMoreThanAWindowKeepsWhatHadExpiredBeforeIt(t *testing.T) {
	t.Parallel()
	bug, m := known.Open(t, 7763, "goes back"), newMachine(t)
	m.run(2 * window)
	kept, earliest := len(m.headers), m.Earliest()
	m.run(2 * window)
	m.headers, m.real = m.headers[:kept], m.real[:kept]
	if m.restart(); m.Earliest() < earliest {
		bug.Errorf("at the same tip, the start of the window goes back from %d to %d", earliest, m.Earliest())
	}
}
