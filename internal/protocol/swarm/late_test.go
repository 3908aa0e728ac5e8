package swarm

import (
	"testing"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// The first request needed no table, and is given up. The row is dropped and wanted again, and the next request meets the first one's answer. See bug 13204.
func TestALateSliceWithoutItsTableBansNobody(t *testing.T) {
	r := newFollower(t, "a", "b")
	r.hear("b", claimOf(0b001))
	r.hear("b", sliceOf(threeSlices, r.asked("b")))
	r.hear("a", claimOf(0b010))
	first := r.asked("a")
	r.wait(2 * timing.LinkSilence)
	delete(r.rows, threeSlices.Ref())
	r.kept, r.seen, r.members.get(r.peer("b").Key).claims = nil, view{}, claims{}
	r.hear("a", claimOf(0b010))
	if second := r.asked("a"); first.Table || !second.Table || second.Index != first.Index {
		t.Fatalf("it has asked for %+v and then %+v", first, second)
	}
	r.hear("a", sliceOf(threeSlices, first))
	if r.asked("a").Index != first.Index {
		t.Error("the slice is not asked for again")
	}
}
