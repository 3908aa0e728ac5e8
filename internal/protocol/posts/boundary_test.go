package posts_test

import "testing"

func TestNothingIsSpreadAheadForAHeightOfAnotherCharter(t *testing.T) {
	for _, governs := range []bool{true, false} {
		n := nextProposer(t)
		if n.ready(2); !governs {
			n.Env.Charter = new(*n.Env.Charter) // The history has the original for every height.
		}
		if picks := n.fetcher.Prepare(); (len(picks) > 0) != governs {
			t.Errorf("governs %t: it picks %v", governs, picks)
		}
	}
}
