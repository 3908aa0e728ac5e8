package proposers

import (
	"slices"
	"testing"
)

// Validator 2 was late, and 3 built the next header without saying so.
func TestAProposerStandsInOnlyOnceALaterOneCouldHaveComplained(t *testing.T) {
	newestFirst := []reputation{{proposer: 3}, {proposer: 2}, {proposer: 1}}
	if got := standIns(newestFirst); got.Has(2) || !got.Has(1) {
		t.Errorf("the stand-ins are %v", slices.Collect(got.All()))
	}
}
