package adversary

import (
	"fmt"
	"testing"
)

// The liars propose like anybody, and never vote, so every honest validator is needed. They
// hand each honest proposer, and nobody else, a block's worth of blobs just as it is due.
func TestBlobsHandedToTheProposerAloneSpoilOneRoundAtMost(t *testing.T) {
	genome := Genome{Rules: []Rule{
		{On: entered, Do: sendSeal},
		{Turn: honestTurn, On: tick, Do: sendPost, Block: fullBlock, To: Audience{Role: proposer}},
	}}
	for _, validators := range []int{7, 31} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			t.Parallel()
			if o := Play(genome, small(validators, 20)); o.Err != nil || o.Halted || o.AllLost > 1 {
				t.Error(o)
			}
		})
	}
}

// The liars hand their blobs to just enough validators, claim to have them too, and then vote
// nil, so that the round fails unless every other honest validator pulls them in time.
func TestFalseAnswersToAPollSpoilNoMoreRounds(t *testing.T) {
	t.Parallel()
	if o := Play(load(t, "testdata/false-holders.json"), small(31, 15)); o.Err != nil || o.Halted || o.AllLost > 1 {
		t.Error(o)
	}
}
