package chain_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestWhenABlockIsDue(t *testing.T) {
	for _, c := range []struct {
		pace          chain.Pace
		credit, blobs int // the milliseconds by which the schedule trails the parent, and the child's blobs
		want          chain.Time
	}{
		{chain.Steady, 0, 0, 1250}, {chain.Steady, 0, 5, 1250}, {chain.Steady, 0, 6, 1000},
		{chain.Steady, 5000, 5, 1}, {chain.Steady, 5000, 6, 1},
		{chain.Eager, 0, 0, 1000}, {chain.Eager, 0, 1, 167}, {chain.Eager, 0, 6, 1000},
		{chain.Eager, 5000, 0, 1000}, {chain.Eager, 5000, 1, 1},
	} {
		n := chaintest.New(1, func(p *chain.Params) { p.Pace = c.pace })
		parent := n.Anchor()
		parent.Slot = parent.Time - chain.Time(c.credit)
		if got := n.Due(parent, c.blobs) - parent.Time; got != c.want {
			t.Errorf("%+v: it is due %d ms after its parent", c, got)
		}
	}
}

func TestTheWaitForTheFirstBlockEarnsNoCredit(t *testing.T) {
	n := chaintest.New(1)
	if first := child(t, n, n.Anchor(), time.Hour); first.Slot != first.Time {
		t.Errorf("the schedule trails by %s", first.Time.Sub(first.Slot))
	}
}

func TestARepeatIsOneUntilTheRetryWindowEnds(t *testing.T) {
	n := chaintest.New(1)
	if end := time.Minute + n.RetryWindow(); !n.IsRepeat(end-1, time.Minute) || n.IsRepeat(end, time.Minute) {
		t.Error("the window does not end on time")
	}
}
