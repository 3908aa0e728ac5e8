package adversary

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The liars propose like anybody, and never vote, so every honest validator is needed. They
// hand each honest proposer, and nobody else, a block's worth of blobs just as it is due.
func TestBlobsHandedToTheProposerAloneSpoilNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	genome := Genome{Rules: []Rule{
		{On: entered, Do: sendSeal},
		{Turn: honestTurn, On: tick, Do: sendPost, Block: fullBlock, To: Audience{Role: proposer}},
	}}
	for _, validators := range []int{7, 31} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			t.Parallel()
			expectNoHarm(t, Play(genome, small(validators, 20)))
		})
	}
}

// The liars relay nothing, answer every request with junk, and vote nil at
// once, so that the round fails unless every honest validator has the blobs in time.
func TestMuteRelaysAndFalseHoldersSpoilNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	genome := load(t, "testdata/false-holders.json")
	genome.Posts = true
	expectNoHarm(t, Play(genome, small(31, 15)))
}

// A lying proposer gets its block committed while the next proposers lack the blobs.
func TestALyingProposerCostsNoRoundButItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range []string{"block-for-just-enough", "disagreeing-shards", "two-streams"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectNoHarm(t, Play(load(t, "testdata/"+name+".json"), loaded(31, 45)))
		})
	}
}

func TestLiarsCannotHaveStripesSentToAnHonestRegion(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	trial := loaded(31, 20)
	trial.FullBlobs = true
	expectNoHarm(t, Play(load(t, "testdata/stripes-on-demand.json"), trial))
}

// It takes a few of the liars' turns to use up what ingress validators have saved.
func TestLyingProposersCannotFillARegionWithStripes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	trial := loaded(31, 20)
	trial.Heights, trial.FullBlobs = 25, true
	expectNoHarm(t, Play(load(t, "testdata/stripes-for-a-lying-proposer.json"), trial))
}

// The liars build no blocks here, so all that they add to a wait comes from their offers.
func TestFalseOffersBuryNoPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range []string{"stolen-offers", "late-deliveries", "old-batches", "dated-ahead"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genome := load(t, "testdata/"+name+".json")
			genome.Rules = slices.DeleteFunc(genome.Rules, func(r Rule) bool { return r.Do == sendSeal })
			o := Play(genome, loaded(31, 120))
			if expectNoHarm(t, o); o.Waits.P99 > o.Waits.Ideal+3*time.Second {
				t.Error("the posts waited too long")
			}
		})
	}
}
