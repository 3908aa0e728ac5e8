package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// disablements keep a node that runs from voting for a fresh block, for a while.
var disablements = map[string]func(n *node, lasts time.Duration){
	"a clock far ahead":  wrongClock(time.Minute),
	"a clock far behind": wrongClock(-time.Minute),
	"a clock ahead":      wrongClock(8 * time.Second),
	"a clock behind":     wrongClock(-8 * time.Second), // It rejects nothing, and only holds its prevote back.
	"no signer":          func(n *node, lasts time.Duration) { n.process.signerLink.cut(lasts) },
}

func wrongClock(by time.Duration) func(*node, time.Duration) {
	return func(n *node, lasts time.Duration) {
		n.misdate(by)
		n.world.after(lasts, func() { n.misdate(0) })
	}
}

// whileDisabled plays a script in which a node has been disabled for five seconds, and stays so for 25 more, in each of those ways.
func whileDisabled(t *testing.T, id int, script func(*world)) {
	t.Parallel()
	for name, disable := range disablements {
		t.Run(name, func(t *testing.T) {
			s := reforming(1, "one added", 1)
			s.signers, s.codec = true, true
			stage(t, s, func(w *world) {
				w.awaitHeight(5)
				disable(w.nodes[id], 30*time.Second)
				w.run(5 * time.Second)
				script(w)
			})
		})
	}
}

func (w *world) expectACharterOnlyAfterwards() {
	if w.run(20 * time.Second); w.chain.NewestCharter().Number > 0 {
		w.fail("a charter is announced that counts on a node which cannot vote")
	}
	w.until("it is announced", func() bool { return w.chain.NewestCharter().Number > 0 })
	w.awaitHeight(w.chain.NewestCharter().From + 2)
}

func TestNoCharterCountsOnAValidatorThatCannotVote(t *testing.T) {
	whileDisabled(t, 0, func(w *world) {
		w.assembly.convene("halved")
		w.expectACharterOnlyAfterwards()
	})
}

func TestANewcomerThatCouldNotVoteIsNotReady(t *testing.T) {
	whileDisabled(t, 4, func(w *world) {
		w.assembly.convene("one added")
		w.expectACharterOnlyAfterwards()
	})
}

func TestAValidatorThatCannotVoteIsNoRoomForPosts(t *testing.T) {
	whileDisabled(t, 0, func(w *world) {
		setLowDisk(true, w.nodes[1])
		w.run(time.Second)
		if blocks, blobs := w.blobsIn(15 * time.Second); blocks < 60 || blobs > 0 {
			w.fail("%d blocks with %d blobs in 15 s", blocks, blobs)
		}
		for _, n := range w.nodes[1:4] {
			w.wantNoRoom(n)
		}
		w.run(20 * time.Second)
		w.save(w.nodes[2], chaintest.Blob([]byte("afterwards")))
	})
}

// A distant validator misses a few quick blocks in the same way.
func TestAValidatorThatMissesAFewBlocksIsStillRoomForPosts(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		w.awaitHeight(5)
		setLowDisk(true, w.nodes[1])
		w.run(2 * time.Second)
		w.nodes[0].process.pause(1200 * time.Millisecond)
		for range 100 {
			w.run(50 * time.Millisecond)
			if reason := w.nodes[2].process.replica.Status().NoRoom; reason != "" {
				w.fail("posts are refused: %s", reason)
			}
		}
	})
}

func TestAValidatorThatCannotVoteDoesNotSayThatItVotes(t *testing.T) {
	whileDisabled(t, 0, func(w *world) {
		for id, n := range w.nodes[:4] {
			if s := n.process.replica.Status(); (s.State == replica.Live && s.Counts()) != (id > 0) {
				w.fail("validator %d is %s, and voting is %t: %s", id, s.State, s.Counts(), s.Reason)
			}
		}
		w.run(25 * time.Second)
		w.until("it votes again", func() bool { return w.nodes[0].process.replica.Status().Counts() })
	})
}
