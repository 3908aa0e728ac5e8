package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A commit takes this validator longer than an interval, so it trails a healthy chain, and its votes could never be in time. The chain waits for it once it needs it.
func TestARestartedValidatorWithASlowDiskVotesOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	s := onLimitedMachines(4, 0)
	s.blobSize, s.retention = 200, time.Hour
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(5 * time.Second)
		slow := w.nodes[0]
		slow.syncTime = time.Second
		slow.process.kill(5 * time.Second)
		w.run(2 * time.Minute)
		t.Logf("it is %d blocks behind, and has last signed at %v", w.witness.height-slow.tip(), w.witness.last[slow.id])
		w.nodes[1].process.kill(time.Hour)
		w.run(time.Second)
		began, from := w.now, w.witness.height
		w.await(90*time.Second, func() error { return unless(w.witness.height >= from+2, "the chain has not gone on") })
		t.Logf("two more blocks took %v", w.now-began)
	})
}

// The chain carries 1.2 MB/s, and each fsync takes the follower 2.5 s.
func TestAFollowerWithAVerySlowDiskTakesEveryPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(4, 5)
	s.pace, s.maxBlobs, s.retention, s.sharesDisks = chain.Eager, 64, time.Hour, true
	withOneFollower(t, s, func(w *world, follower *node) {
		w.run(5 * time.Second)
		follower.syncTime = 2500 * time.Millisecond
		w.postSteadily(9, 60, w.validators())
		if saved, refusal := w.postEverySecond(follower, 54); saved < 54 {
			t.Errorf("%d of 54 posts are saved: %v", saved, refusal)
		}
	})
}
