package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// makeBusy has the follower's clients post 15 MiB.
func (r *rig) makeBusy() { r.NotePost(slices.Repeat(threeSlices.Blobs(), 20)) }

func TestABusyFollowerOffersOnlyWhatItsNeighboursStillLackLater(t *testing.T) {
	r := newFollower(t, "a", "fed", "unfed")
	r.makeBusy()
	r.hear("a", claimOf(0b001))
	r.hear("a", sliceOf(threeSlices, r.asked("a")))
	if r.wait(leaveFor - timing.Jitter); r.shown("fed")|r.shown("unfed") != 0 {
		t.Fatal("it has named the slice early")
	}
	r.hear("fed", claimOf(0b001))
	if r.wait(timing.Jitter); r.shown("fed") != 0 || r.shown("unfed") != 0b001 || !r.gets("unfed", 0) {
		t.Fatal("the slice is not offered to just the neighbour that lacks it")
	}
	r.wait(2 * time.Second)
	r.hear("a", claimOf(0b010))
	if r.hear("a", sliceOf(threeSlices, r.asked("a"))); r.shown("unfed") != 0b010 {
		t.Error("it is still busy after its clients have stopped")
	}
}

// It has both blobs of the second slice, and one of the third.
func TestABusyFollowerDoesNotPullItsOwnBlobs(t *testing.T) {
	r := newFollower(t, "a")
	r.makeBusy()
	for _, blob := range threeSlices.Blobs()[2:5] {
		r.posted[blob.Commitment()] = blob
	}
	r.hear("a", claimOf(0b001))
	r.hear("a", sliceOf(threeSlices, r.asked("a")))
	r.hear("a", claimOf(0b010))
	r.wantUnasked("a")
	r.hear("a", claimOf(0b100))
	r.hear("a", sliceOf(threeSlices, r.asked("a")))
	if _, isHere := r.inventory.Row(threeSlices.Ref()); !isHere {
		t.Error("the row is not whole")
	}
}
