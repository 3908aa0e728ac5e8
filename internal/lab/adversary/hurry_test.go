package adversary

import (
	"testing"
	"time"
)

func eagerGame(posts int) Trial {
	trial := loaded(13, posts)
	trial.Eager, trial.Registered = true, false
	return trial
}

// They call on everybody but the proposer to hurry, whether a post waits or not, and help to give up on it.
func TestFalseCallsToHurryCostNoHonestRound(t *testing.T) {
	t.Parallel()
	genome, idle := load(t, "testdata/false-hurry.json"), eagerGame(0)
	expectNoHarm(t, Play(genome, eagerGame(30)))
	genome.Posts, idle.Heights = false, 20
	expectNoHarm(t, Play(genome, idle))
}

// Each liar seals an empty block at the last moment. Without the call to hurry the p99 of these posts is 5.8 s.
func TestLiarsThatSealLateAndEmptyDelayAPostLittle(t *testing.T) {
	t.Parallel()
	o := Play(load(t, "testdata/open/late-and-empty.json"), eagerGame(100))
	if expectNoHarm(t, o); o.LiarsBlocks == 0 || o.Waits.P99 > 4*time.Second {
		t.Error("want some blocks of the liars, and a p99 of 4 s at most")
	}
}

// Bug 740: they let their rounds fail, and then show a commit of that round, so that no header can blame them.
func TestLiarsThatHoldTheirCommitsBackLoseTheirTurns(t *testing.T) {
	t.Parallel()
	trial := eagerGame(0)
	trial.Heights = 130
	o := Play(load(t, "testdata/open/held-commits.json"), trial)
	if expectNoHarm(t, o); 2*o.LiarsBlocks > o.LiarsTurns {
		t.Error("they have kept most of their turns")
	}
}

// By lot, eleven of their blocks would follow another.
func TestLiarsThatSealLateAreKeptApartOnceALapHasShownThem(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	trial := eagerGame(1)
	trial.Validators, trial.Heights = 16, 8*16
	o, pairs := Play(load(t, "testdata/open/late-and-empty.json"), trial), 0
	for i := 16; i < len(o.byLiars); i++ {
		if o.byLiars[i-1] && o.byLiars[i] {
			pairs++
		}
	}
	if expectNoHarm(t, o); o.LiarsBlocks < 35 || pairs > 3 {
		t.Errorf("%d of their blocks follow another", pairs)
	}
}
