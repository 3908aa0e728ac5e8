package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// forked has three validators build a second branch from their backups, while the fourth keeps the original. All are then stopped.
func forked(t *testing.T, original, other uint64) *mesh {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("the original branch", func() bool { return w.tip(3) == original })
	w.stop(3)
	for id, backup := range backups {
		w.restore(id, backup)
	}
	w.connect(0, 1, 2)
	w.await("the other branch", func() bool { return min(w.tip(0), w.tip(1), w.tip(2)) == other })
	w.run(50 * time.Millisecond) // The next proposer opens its stream.
	for id := range 3 {
		w.stop(id)
	}
	return w
}

// keepTheOriginal follows the runbook, with some of the validators of the abandoned branch.
func (w *mesh) keepTheOriginal(abandoned uint64, ids ...int) {
	w.settled = abandoned
	for _, id := range ids {
		w.must(w.machines[id].disk.RemoveAll("store"))
	}
	w.recoverUntil(abandoned+4, append(ids, 3)...)
}

// recoverUntil starts some validators, and recovers them now and then until the chain has reached a height.
func (w *mesh) recoverUntil(height uint64, ids ...int) {
	w.t.Helper()
	w.start(ids...)
	w.connect(ids...)
	for tries := 0; !w.until(10*time.Second, func() bool { return w.tip(ids[0]) >= height }); tries++ {
		for _, id := range ids {
			if n := w.machines[id]; n.err != nil || tries == 6 {
				w.t.Fatalf("validator %d is at height %d: %v %s", id, w.tip(id), n.err, n.Status().Reason)
			}
			w.machines[id].do((*replica.Replica).Recover)
		}
	}
}

func TestTheChainGoesOnIfTheShorterBranchIsChosen(t *testing.T) {
	forked(t, 6, 12).keepTheOriginal(12, 0, 1, 2)
}

// The fourth validator is silent on the abandoned branch alone, so a turn that is its own on the original is another's there.
func TestAStreamOfTheAbandonedBranchIsNotSentAgain(t *testing.T) {
	turns, end := proposers.New(running(t).Genesis), uint64(30)
	for turns.Order(end + 1)[0] != 3 {
		end++
	}
	w := forked(t, end, end)
	proposer := turns.Order(end + 1)[1]
	if _, opened := w.signed[[2]any{proposer, chain.Position{Height: end + 1, Step: chain.Open}}]; !opened {
		t.Fatal("the scenario did not get as far as its stream")
	}
	w.keepTheOriginal(end, proposer, (proposer+1)%3)
}

// The fourth validator has few blocks, but remembers votes far above the backups of the others.
func TestTheChainGoesOnOnceLostBlocksAreGivenUp(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.tap = onlyVotesTo(3)
	w.await("more blocks", func() bool { return w.tip(0) == 12 })
	for id := range 4 {
		w.stop(id)
	}
	w.tap = passAll
	for id, backup := range backups {
		w.restore(id, backup)
	}
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.run(5 * time.Second)
	for _, n := range w.machines {
		n.do((*replica.Replica).Recover)
	}
	if w.run(10 * time.Second); w.tip(0) > 4 {
		t.Fatal("a plain recovery has disowned signatures")
	}
	for id := range 4 {
		w.settled = max(w.settled, w.machines[id].Status().Floor)
		w.stop(id)
	}
	w.recoverUntil(w.settled+4, 0, 1, 2, 3)
}
