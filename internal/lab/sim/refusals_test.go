package sim

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// tally counts the answers to posts that are sent once.
type tally struct {
	namespace                       chain.Namespace // the flood's, if empty
	sent, saved, refused, undecided int
	slowestRefusal                  time.Duration
}

func (y *tally) send(w *world, n *node) {
	began := w.now
	y.sent++
	w.clients.sendOnce(n, cmp.Or(y.namespace, floodNamespace), chaintest.Blob(fmt.Append(nil, y.sent)), func(err error) {
		switch {
		case err == nil:
			y.saved++
		case errors.Is(err, replica.ErrOverloaded):
			y.refused, y.slowestRefusal = y.refused+1, max(y.slowestRefusal, w.now-began)
		default:
			y.undecided++
		}
	})
}

// flood posts three times the chain's rate at the followers in turn.
func (y *tally) flood(w *world, length time.Duration) {
	for end := w.now + length; w.now < end && len(w.failures) == 0; w.run(w.interval / time.Duration(3*w.maxBlobs)) {
		y.send(w, w.nodes[len(w.powers)+y.sent%w.followers])
	}
}

// A follower hands a post to a second validator if the first is slow. The second may
// then refuse what the first commits, so that refusal must not reach the client as final.
func TestARefusedPostIsNotCommittedThoughValidatorsPause(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := range uint64(3) {
		stage(t, plain(seed+1, 4, 3), func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			var y tally
			for i := range 12 {
				w.nodes[i%4].process.pause(800 * time.Millisecond)
				y.flood(w, 1800*time.Millisecond)
			}
			w.run(20 * time.Second)
			t.Logf("%+v", y)
		}, "flood refused")
	}
}

func TestFollowersRefuseAFloodByThemselves(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	stage(t, plain(1, 4, 6), func(w *world) {
		for _, n := range w.nodes[4:] {
			n.contacts = w.nodes[0].contacts // The validators, as a launch gives them.
		}
		w.clients.quiet = true
		w.run(3 * time.Second)
		var y tally
		y.flood(w, 30*time.Second)
		w.run(20 * time.Second)
		if t.Logf("%+v", y); y.saved < 30*w.maxBlobs || y.saved+y.refused < y.sent || y.slowestRefusal > 0 {
			t.Error("the flood should fill every block, and the rest of it be refused at once")
		}
	})
}

// amidFalseRefusals runs a script on a follower whose nearest validators queue every post, and say that they have no room.
func amidFalseRefusals(t *testing.T, liars int, script func(w *world, follower *node), reach string) {
	t.Parallel()
	s := plain(1, 3*liars+1, 1)
	for id := range liars {
		s.liars[id] = []string{"false refusals"}
	}
	stage(t, s, func(w *world) {
		follower := w.nodes[len(w.powers)]
		follower.preferFirst(liars)
		w.clients.quiet = true
		w.run(3 * time.Second)
		script(w, follower)
	}, reach)
}

// trickle posts far less than the chain takes.
func (y *tally) trickle(w *world, n *node) {
	for range 100 {
		y.send(w, n)
		w.run(400 * time.Millisecond)
	}
	w.run(5 * time.Second)
}

func TestOneLyingGatewayGetsNoPostRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	amidFalseRefusals(t, 1, func(w *world, follower *node) {
		var y tally
		if y.trickle(w, follower); y.saved != y.sent {
			t.Errorf("%+v", y)
		}
	}, "lie: false refusals")
}

func TestTwoLyingGatewaysGetNoPostRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	amidFalseRefusals(t, 2, func(w *world, follower *node) {
		var y tally
		if y.trickle(w, follower); y.saved != y.sent {
			t.Errorf("%+v", y)
		}
	}, "lie: false refusals")
}

// The checker fails this if the follower passes their refusal on as final, for they commit the post.
func TestWhatAllGatewaysRefuseIsOnlyUndecided(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 7, 1)
	s.shares, s.liars[0], s.liars[1] = true, []string{"false refusals"}, []string{"false refusals"}
	stage(t, s, func(w *world) {
		follower := w.nodes[7]
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool {
			return from == follower && to.liar == nil || to == follower && from.liar == nil
		}}}
		follower.preferFirst(2)
		w.clients.quiet = true
		w.run(3 * time.Second)
		y := tally{namespace: modestNamespace}
		if y.trickle(w, follower); y.undecided == 0 || y.refused > 0 {
			t.Errorf("%+v", y)
		}
		w.barriers = nil
	}, "lie: false refusals")
}

func TestAFollowerLeavesGatewaysThatAllClaimToHaveNoRoom(t *testing.T) {
	amidFalseRefusals(t, 3, func(w *world, follower *node) {
		var y tally
		w.await(15*time.Second, func() error {
			if y.send(w, follower); y.saved == 0 {
				return fmt.Errorf("no post is saved: %+v", y)
			}
			return nil
		})
	}, "lie: false refusals")
}
