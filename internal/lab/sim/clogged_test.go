package sim

import "testing"

// This storm first showed bug 1163.
func TestTheStormThatCloggedAShortWindowLeavesNoPostWaiting(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if err := play(lengthen(draw(7001117)), nil, (*world).stormAndCalm).Err; err != nil {
		t.Error(err)
	}
}
