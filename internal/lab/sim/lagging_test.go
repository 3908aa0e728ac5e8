package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// These tests are of a follower that is behind, or whose link or clock is poor, beside a healthy chain.

// postEverySecond posts so many small blobs at a node, each once. It returns how many have a receipt 5 s after the last, and the last refusal.
func (w *world) postEverySecond(n *node, count int) (saved int, refusal error) {
	for range count {
		w.clients.sendOnce(n, "alpha", chaintest.Blob(w.fate.bytes(200)), func(err error) {
			if err == nil {
				saved++
			} else {
				refusal = err
			}
		})
		w.run(time.Second)
	}
	w.run(5 * time.Second)
	return saved, refusal
}

// withOneFollower is a chain of the current version on which nobody but a script posts.
func withOneFollower(t *testing.T, s scenario, script func(w *world, follower *node)) {
	t.Helper()
	s.version = chain.CurrentVersion
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		script(w, w.nodes[len(s.powers)])
	})
}

func TestALaggingFollowerTakesPostsOnceACharterHasBegun(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.reforms = []string{"limits"}
	withOneFollower(t, s, func(w *world, follower *node) {
		w.run(5 * time.Second)
		follower.blocksLate = 25 * time.Second
		if saved, refusal := w.postEverySecond(follower, 30); saved < 30 {
			t.Fatalf("with no charter, %d of 30 posts are saved: %v", saved, refusal)
		}
		w.assembly.convene(s.reforms[0])
		w.await(5*time.Minute, func() error {
			w.postEverySecond(follower, 1)
			next := w.chain.NewestCharter()
			return unless(next.Number > 0 && follower.tip() > next.From, "the follower has not begun the charter")
		})
		if saved, refusal := w.postEverySecond(follower, 20); saved < 20 {
			t.Errorf("after the charter, %d of 20 posts are saved: %v", saved, refusal)
		}
	})
}

// The posts go on until the follower's own blocks have passed the boundary. See bug 12960.
func TestALaggingFollowerTakesPostsWhileACharterIsPending(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.reforms = []string{"limits"}
	withOneFollower(t, s, func(w *world, follower *node) {
		w.run(5 * time.Second)
		follower.blocksLate = 25 * time.Second
		w.postEverySecond(follower, 30)
		w.assembly.convene(s.reforms[0])
		w.await(5*time.Minute, func() error { return unless(w.chain.NewestCharter().Number > 0, "no charter is announced") })
		for !w.isOver() && follower.tip() <= w.chain.NewestCharter().From {
			if saved, refusal := w.postEverySecond(follower, 20); saved < 20 {
				t.Fatalf("at height %d, %d of 20 posts are saved: %v", w.witness.height, saved, refusal)
			}
		}
	})
}

func TestALaggingFollowerTakesPostsWhileARegistryIsPending(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 12960, "this node is catching up")
	withOneFollower(t, plain(1, 4, 1), func(w *world, follower *node) {
		w.run(5 * time.Second)
		follower.blocksLate = 25 * time.Second
		w.postEverySecond(follower, 30)
		w.registrar.change(w.nodes[0].process)
		w.await(time.Minute, func() error {
			return unless(w.witness.headers[w.witness.height].Registry.IsPending(), "no registry is pending")
		})
		if saved, refusal := w.postEverySecond(follower, 20); saved < 20 {
			bug.Errorf("after the change, %d of 20 posts are saved: %v", saved, refusal)
		}
	})
}

func TestAFollowerThatFellBehindWhileNobodyPostedTakesPosts(t *testing.T) {
	t.Parallel()
	withOneFollower(t, plain(1, 4, 1), func(w *world, follower *node) {
		w.run(5 * time.Second)
		w.clients.unread = follower
		w.postSteadily(1, 140, w.validators())
		for follower.blocksLate < 35*time.Second { // Blocks keep coming, as over a link that is a little too slow.
			follower.blocksLate += time.Second
			w.run(3 * time.Second)
		}
		if saved, refusal := w.postEverySecond(follower, 20); saved < 19 { // The first may only set the head moving.
			t.Errorf("after a quiet while, %d of 20 posts are saved: %v", saved, refusal)
		}
	})
}

// The link has 2 Mbit/s, and the chain carries 1.2.
func TestANodeOnASlowLinkCatchesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(4, 1)
	s.retention, s.blobSize = time.Hour, 75_000
	withOneFollower(t, s, func(w *world, follower *node) {
		const seconds = 100
		follower.link.bandwidth = 250_000
		w.awaitState(20*time.Second, replica.Live, follower)
		w.postSteadily(2, seconds, w.validators())
		follower.process.kill(10 * time.Second)
		w.run(seconds * time.Second)
		if behind := w.witness.height - follower.tip(); behind > 10 {
			t.Errorf("90 s after it missed 10 s, the follower is %d blocks behind", behind)
		}
	})
}

// The link has 1 Mbit/s, and the chain is idle.
func TestANewNodeOnASlowLinkReachesTheTip(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(4, 1)
	s.retention, s.history = 2*time.Hour, longHistory
	s.absent.Add(4)
	withOneFollower(t, s, func(w *world, follower *node) {
		follower.link.bandwidth = 125_000
		for w.now < 2*time.Minute && !w.isOver() && !(follower.up() && follower.tip() >= longHistory) {
			w.run(time.Second)
		}
		if follower.tip() < longHistory {
			t.Errorf("after two minutes the follower is still at height %d", follower.tip())
		}
	})
}

func TestAFollowerWithinAWideClockBoundSavesPosts(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{30 * time.Second, 59 * time.Second} {
		s := plain(1, 4, 1)
		s.clockBound = time.Minute
		withOneFollower(t, s, func(w *world, follower *node) {
			for _, n := range w.validators() {
				n.skew = 0
			}
			follower.skew = ahead
			w.awaitState(20*time.Second, replica.Live, follower)
			w.run(30 * time.Second)
			if saved, refusal := w.postEverySecond(follower, 10); saved < 10 {
				t.Errorf("with its clock %v ahead, %d of 10 posts are saved: %v", ahead, saved, refusal)
			}
		})
	}
}
