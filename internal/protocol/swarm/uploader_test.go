package swarm

import (
	"slices"
	"testing"
	"time"
)

// makeBusy has the follower's clients post 15 MiB.
func (r *rig) makeBusy() { r.NotePost(slices.Repeat(threeSlices.Blobs(), 20)) }

func TestABusyFollowerOffersItsNeighboursNothing(t *testing.T) {
	r := newFollower(t, "a", "b")
	r.makeBusy()
	r.hear("a", claimOf(0b001))
	if r.hear("a", sliceOf(threeSlices, r.asked("a"))); r.shown("b") != 0 {
		t.Fatal("it has named the slice")
	}
	r.wait(2 * time.Second)
	r.hear("a", claimOf(0b010))
	if r.hear("a", sliceOf(threeSlices, r.asked("a"))); r.shown("b") != 0b010 {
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
