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
