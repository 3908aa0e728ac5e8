package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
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

func TestABusyFollowerServesThoseThatRelyOnIt(t *testing.T) {
	r := newFollower(t, "a", "other", "client", "child")
	r.makeBusy()
	r.hear("client", &wire.Pull{From: wire.Gateway})
	r.NoteFed(func(key chain.PublicKey) bool { return key == r.peer("child").Key })
	r.hear("a", claimOf(0b001))
	r.hear("a", sliceOf(threeSlices, r.asked("a")))
	for name, relies := range map[string]bool{"other": false, "client": true, "child": true} {
		if isShown := r.shown(name) != 0; isShown != relies || r.LeavesToOthers(r.peer(name).Key) == relies {
			t.Errorf("%s is shown the slice: %t, or its sync is judged wrongly", name, isShown)
		}
	}
}

func TestAGatewaySeedsToOthersThanABusyFollower(t *testing.T) {
	f := newFollower(t, "a")
	f.makeBusy()
	f.wait(0)
	told := take[*wire.Pull](f, network.Validators[0].Key)
	r := newRig(t, network.Validators[0].Key)
	r.hear("busy", told[len(told)-1])
	r.hear("idle", &wire.Pull{From: wire.Gateway})
	r.inventory.ReceiveRow(threeSlices)
	if r.wait(0); r.shown("busy") != 0 || r.shown("idle") != 0b111 {
		t.Error("the busy one is shown a slice first")
	}
}
