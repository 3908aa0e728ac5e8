package sim

import (
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

// A seed takes another path once the code changes, so these may stop showing their bugs.

func TestNodesOnSlowLinksFetchALongPastWithinTheCalm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	known.Sometimes(t, 12905, "and the goal is").Check(Run(280436898, nil).Err)
}

func TestALoneValidatorWhoseDiskRecoversDatesNoBlockAhead(t *testing.T) {
	if testing.Short() {
		t.Skip("its seed needs the unshifted streams")
	}
	t.Parallel()
	if err := Run(280436025, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestAHeightOnATimelyNetworkTakesThreeHonestRoundsAtMost(t *testing.T) {
	if testing.Short() {
		t.Skip("its seed needs the unshifted streams")
	}
	t.Parallel()
	known.Sometimes(t, 12908, "of honest proposers on a timely network").Check(Run(272541986, nil).Err)
}

func TestANodeThatPrunesWhatItHasJustFetchedGoesOnlyForward(t *testing.T) {
	if testing.Short() {
		t.Skip("its seed needs the unshifted streams")
	}
	t.Parallel()
	if err := runLonger(273637829, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestTheBacklogOfALongerStormEndsWithinTheCalm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	known.Sometimes(t, 13453, "has not answered the post").Check(runLonger(273637817, nil).Err)
}

func TestAnArchiveWithALostBlockIsLiveBesideALyingContact(t *testing.T) {
	if testing.Short() {
		t.Skip("its seed needs the unshifted streams")
	}
	t.Parallel()
	known.Sometimes(t, 13454, "f003 takes no part").Check(Run(273644573, nil).Err)
}
