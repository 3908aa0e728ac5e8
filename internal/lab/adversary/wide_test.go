package adversary

import (
	"fmt"
	"testing"
)

func wide() Trial {
	trial := loaded(13, 20)
	trial.Heights, trial.Wide, trial.FullBlobs, trial.Eager = 14, true, true, true
	return trial
}

// playWide plays saved attacks on the way of a blob. On a wide chain they meet full rows, the workers, given posts and dealing ahead.
func playWide(t *testing.T, names ...string) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectNoHarm(t, Play(load(t, "testdata/"+name+".json"), wide()))
		})
	}
}

func TestJunkSpoilsNoRoundOfAWideChain(t *testing.T) {
	playWide(t, "disagreeing-shards", "junk-at-each-seal", "squatting", "withheld-shards")
}

func TestMuteRelaysSpoilNoRoundOfAWideChain(t *testing.T) {
	playWide(t, "false-holders", "junk-for-each-proposer", "late-deliveries", "stolen-offers")
}

func TestALyingProposerOfAWideChainCostsNoRoundButItsOwn(t *testing.T) {
	playWide(t, "block-for-just-enough", "two-streams")
}

func TestALargeBlockForJustEnoughCostsNoHonestRoundOnOtherSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(10) {
		trial := wide()
		trial.Seed += 1 + seed
		t.Run(fmt.Sprint(trial.Seed), func(t *testing.T) {
			t.Parallel()
			expectNoHarm(t, Play(load(t, "testdata/block-for-just-enough.json"), trial))
		})
	}
}
