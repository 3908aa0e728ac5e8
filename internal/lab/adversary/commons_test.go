package adversary

import (
	"testing"
	"time"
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
