package adversary

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

// The liars' own blocks already give each of them more of the commons than any sequencer asks for, so all honest blocks are the sequencers'.
func TestLiarsThatFillTheirOwnBlocksGetNoSecondPartOfTheCommons(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	trial := small(7, 1)
	trial.Posts, trial.Eager = 600, true
	o := Play(load(t, "testdata/open/late-junk.json"), trial)
	if t.Log(o); o.Err != nil || o.Waits.Unsaved > 0 || o.Waits.P99 > time.Minute {
		t.Error("want every post saved, and a p99 of a minute at most")
	}
}

// Four liars leave each node less of the commons than the busiest sequencer asks for.
func TestAFloodOfTheCommonsLeavesNoSequencerBehind(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 1060, "posts waited for over a minute")
	trial := small(13, 1)
	trial.Seed, trial.Posts, trial.Eager = 3, 600, true
	o := Play(load(t, "testdata/open/late-junk.json"), trial)
	if t.Log(o); o.Err != nil {
		t.Fatal(o.Err)
	} else if o.Waits.P99 > time.Minute {
		bug.Error("posts waited for over a minute")
	}
}
