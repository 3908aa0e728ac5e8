package ages

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

func TestABlockLastsUntilItsReceiptsDateThoughTheClocksStayAhead(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 5011, "before its receipt's date")
	const ahead = 5 * time.Minute
	m := newMachine(t)
	m.stepClocks(ahead)
	m.run(time.Minute)
	if held := m.heldFor(m.tip().Height - 1); held <= window {
		t.Errorf("the block was held for %s", held)
	} else if held < window+ahead {
		bug.Errorf("the block was refused %s before its receipt's date", window+ahead-held)
	}
}

func TestANodeThatHasNotSeenAStallRefusesABlockOnTime(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*machine){
		"it has rebooted":    (*machine).reboot,
		"its machine is new": func(m *machine) { m.run(time.Minute); m.disk = nil; m.reboot() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug := known.Open(t, 5012, "past its window")
			m := newMachine(t)
			m.pass(5 * time.Minute)
			start(m)
			if held := m.heldFor(10); held <= window {
				t.Errorf("the block was held for %s", held)
			} else if held > window+lateness {
				bug.Errorf("the block was served for %s past its window", held-window)
			}
		})
	}
}
