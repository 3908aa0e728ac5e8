package adversary

import (
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

// playWide plays saved attacks on the way of a blob. On a wide chain they meet full rows, the workers, gifts and dealing ahead.
func playWide(t *testing.T, names ...string) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := loaded(13, 20)
			trial.Heights, trial.Wide, trial.FullBlobs, trial.Eager = 14, true, true, true
			expectNoHarm(t, Play(load(t, "testdata/"+name+".json"), trial))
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
	if known.Sometimes(t, 841, "1 of them lost") {
		return
	}
	playWide(t, "block-for-just-enough", "two-streams")
}
