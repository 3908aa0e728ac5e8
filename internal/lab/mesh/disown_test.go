package mesh

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/storage/store"
)

// forked has three validators build a second branch from their backups, while the fourth keeps the original. All are then stopped.
func forked(t *testing.T, original, other uint64) *mesh {
	w := running(t)
	w.resumesAtOnce = true
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("the original branch", func() bool { return w.tip(3) == original })
	w.stop(3)
	for id, backup := range backups {
		w.restoreMachine(id, backup)
	}
	w.tap = func(_, _ int, m wire.Message) wire.Message { // The branch makes up lost time in a burst, which must end where it is meant to.
		if carries(m, func(s chain.Statement) bool { return s.Height > other && s.Step == chain.Seal }) {
			return nil
		}
		return m
	}
	w.connect(0, 1, 2)
	w.await("the other branch", func() bool { return min(w.tip(0), w.tip(1), w.tip(2)) == other })
	w.run(50 * time.Millisecond) // The next proposer opens its stream.
	for id := range 3 {
		w.stop(id)
	}
	w.tap = passAll
	return w
}

// keepTheOriginal follows the runbook, with some of the validators of the abandoned branch.
func (w *mesh) keepTheOriginal(abandoned uint64, ids ...int) {
	w.settled = abandoned
	w.nameTheLastBlockOf(3)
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
	w.recoverRunningUntil(height, ids...)
}

func (w *mesh) recoverRunningUntil(height uint64, ids ...int) {
	w.t.Helper()
	for tries := 0; !w.until(10*time.Second, func() bool { return w.tip(ids[0]) >= height }); tries++ {
		for _, id := range ids {
			if n := w.machines[id]; n.err != nil || tries == 6 {
				w.t.Fatalf("validator %d is at height %d: %v %s", id, w.tip(id), n.err, n.Status().Reason)
			}
			w.recover(id)
		}
	}
}

func TestTheChainGoesOnIfTheShorterBranchIsChosen(t *testing.T) {
	forked(t, 6, 12).keepTheOriginal(12, 0, 1, 2)
}

// The named block is as high as the abandoned branch, or nearly, but no block of the validators that signed there.
func TestANamedBlockKeepsNoRecordOfTheAbandonedBranch(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for original := uint64(6); original < 10; original++ {
		for other := original; other < original+3; other++ {
			t.Run(fmt.Sprint(original, " against ", other), func(t *testing.T) {
				w := forked(t, original, other)
				w.keepTheOriginal(other, 0, 1, 2)
			})
		}
	}
}

// The fourth validator is silent on the abandoned branch alone, so a turn that is its own on the original is another's there.
func TestAStreamOfTheAbandonedBranchIsNotSentAgain(t *testing.T) {
	turns, end := proposers.New(running(t).Charter), uint64(30)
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
		w.recover(n.id)
	}
	if w.run(10 * time.Second); w.tip(0) > 4 {
		t.Fatal("a plain recovery has disowned signatures")
	}
	for id := range 4 {
		w.settled = max(w.settled, w.machines[id].Status().Floor)
		w.stop(id)
	}
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.recoverUntil(w.settled+4, 0, 1, 2, 3)
}

// givenUp returns four validators, all stopped and back at height 3, and the last commit of the 40 blocks that the operator has given up.
func givenUp(t *testing.T) (*mesh, *wire.Quorum) {
	w := running(t)
	w.resumesAtOnce = true
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.await("more blocks", func() bool { return w.tip(0) == 40 })
	last, err := w.machines[0].store.Proof(40)
	w.must(err)
	for id, backup := range backups {
		w.stop(id)
		w.machines[id].disk = backup
	}
	w.settled = 40
	w.nameTheLastBlockOf(0, 1, 2, 3)
	return w, &wire.Quorum{Proof: last}
}

func TestACertificateOfTheAbandonedBranchDoesNotHaltTheChosenOne(t *testing.T) {
	w, abandoned := givenUp(t)
	w.recoverUntil(6, 0, 1, 2, 3)
	w.stop(3)
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if question, ok := m.(*wire.RecoveryRequest); ok && to == 3 {
			w.send(3, &wire.RecoveryResponse{Nonce: question.Nonce, Tip: &abandoned.Proof}, from)
		}
		return m
	}
	w.restore(0, w.backup(0))
	w.connect(0, 1, 2, 3)
	w.send(3, abandoned, 0, 1, 2)
	w.await("the chain goes on", func() bool { return w.tip(0) > 12 })
}

// nameTheLastBlockOf sets fork.chosen_block to the highest block of some stopped validators, or to the genesis.
func (w *mesh) nameTheLastBlockOf(ids ...int) {
	w.chosen = chain.Certified{}
	for _, id := range ids {
		s, err := store.Open(w.machines[id].disk, "store", w.Genesis, store.Options{})
		w.must(err)
		last, err := s.LastCommit()
		if w.must(errors.Join(err, s.Close())); last != nil && (w.chosen.IsZero() || last.Header.Height > w.chosen.Header().Height) {
			w.chosen, err = w.CertifyCommit(*last)
			w.must(err)
		}
	}
}

func TestACertificateOfTheAbandonedBranchDelaysNoFirstBlock(t *testing.T) {
	w, abandoned := givenUp(t)
	w.nameTheLastBlockOf(0)
	w.start(0, 1, 2)
	w.connect(0, 1, 2, 3)
	w.send(3, abandoned, 0, 1, 2)
	w.await("the chain goes on", func() bool { return w.tip(0) > 6 })
}

func TestAnOldDiskIsNoticedBelowASettledHeight(t *testing.T) {
	for _, since := range []string{"before the order", "after it"} {
		w, _ := givenUp(t)
		backup := w.backup(0)
		if w.recoverUntil(6, 0, 1, 2, 3); since == "after it" {
			backup = w.backup(0)
		}
		w.await("more blocks", func() bool { return w.tip(0) > 12 })
		w.restore(0, backup)
		w.connect(0, 1, 2, 3)
		w.await("it votes", func() bool { return w.machines[0].Status().Voting })
		if w.tip(0) < 15 {
			t.Errorf("with a backup from %s it votes at height %d", since, w.tip(0)+1)
		}
	}
}

func TestAStartBeforeTheStoreIsMovedDoesNotUseTheOrderUp(t *testing.T) {
	w := forked(t, 6, 12)
	w.settled = 12
	w.start(0, 1, 2) // The order names the genesis as yet, or they would stop at once.
	w.connect(0, 1, 2)
	w.run(5 * time.Second)
	for id := range 3 {
		w.stop(id)
	}
	w.keepTheOriginal(12, 0, 1, 2)
}

// Every store is put back, and every signing.log is left. The operator knows only what the statuses say.
func TestAValidatorWhoseStoreIsOlderThanItsRecordNamesTheHeightToGiveUp(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.await("more blocks", func() bool { return w.tip(0) == 12 })
	for id, backup := range backups {
		w.stop(id)
		w.copyRecord(w.machines[id].disk, backup)
		w.restore(id, backup)
	}
	w.connect(0, 1, 2, 3)
	w.run(10 * time.Second)
	for id, n := range w.machines {
		var height uint64
		_, named, _ := strings.Cut(n.Status().Reason, "has signed at height ")
		if _, err := fmt.Sscanf(named, "%d", &height); err != nil {
			t.Fatalf("validator %d says: %s", id, n.Status().Reason)
		}
		w.settled = max(w.settled, height)
	}
	for id := range 4 {
		w.stop(id)
	}
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.recoverUntil(w.settled+4, 0, 1, 2, 3)
}

// Their votes for a lost block have set the floors. Only as many validators are recovered as the chain needs.
func TestAFloorOfTheAbandonedBranchKeepsNoValidatorOut(t *testing.T) {
	w, abandoned := givenUp(t)
	w.settled, w.chosen = 0, chain.Certified{}
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	for id := range 4 {
		w.send((id+1)%4, &wire.Votes{Votes: []chain.Statement{w.sign(id, 40, 0, chain.Precommit, abandoned.Proof.Certificate.Digest)}}, id)
	}
	w.await("the floors", func() bool { return w.machines[3].Status().Floor >= 40 })
	w.run(time.Second)
	for id := range 4 {
		w.stop(id)
	}
	w.settled = 40
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.start(3)
	w.recoverUntil(6, 0, 1, 2)
	w.connect(0, 1, 2, 3)
	if w.await("it votes", func() bool { return w.machines[3].Status().Voting }); w.tip(3) > 15 {
		t.Errorf("it votes only from height %d", w.tip(3)+1)
	}
}

// The stores are put back a second time, below the settled height, and every signing.log is left.
func TestAnOrderToDisownIsSpentWithTheFirstLock(t *testing.T) {
	w, _ := givenUp(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.recoverUntil(12, 0, 1, 2, 3)
	for id, backup := range backups {
		w.stop(id)
		w.copyRecord(w.machines[id].disk, backup)
		w.restore(id, backup)
	}
	w.connect(0, 1, 2, 3)
	if w.run(20 * time.Second); w.tip(0) > 3 {
		t.Fatalf("they have committed again, up to height %d", w.tip(0))
	}
	for id := range 4 {
		w.stop(id)
	}
	w.settled++
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.recoverUntil(6, 0, 1, 2, 3)
}

func TestANodeThatIsLeftOnTheAbandonedBranchSaysSo(t *testing.T) {
	w := toldOfTheChosen(t)
	for id, n := range w.machines {
		if reason := n.Status().Reason; strings.Contains(reason, "it serves no block") != (id == 3) {
			t.Errorf("validator %d says: %s", id, reason)
		}
	}
	w.connect(0, 1, 2, 3)
	w.run(15 * time.Second)
	for id, n := range w.machines {
		if errors.As(n.err, new(*forks.Evidence)) != (id == 3) {
			t.Errorf("validator %d says: %v", id, n.err)
		}
	}
}

func TestANodeThatIsLeftOnTheAbandonedBranchStopsAtOnce(t *testing.T) {
	w := toldOfTheChosen(t)
	w.connect(0, 1, 2, 3)
	if w.run(15 * time.Second); w.machines[3].err == nil {
		t.Errorf("it runs on at height %d, and the chain is at %d", w.tip(3), w.tip(0))
	}
	w.stop(3)
	w.must(w.machines[3].disk.RemoveAll("store"))
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.await("it votes on the chosen branch", func() bool { return w.tip(3) > 20 && w.machines[3].Status().Voting })
}

// toldOfTheChosen starts all four, with no sessions, under an order that keeps block 12 of the others. The fourth has blocks 4 to 6 of the abandoned branch.
func toldOfTheChosen(t *testing.T) *mesh {
	w := forked(t, 6, 12)
	w.settled = 1000
	w.nameTheLastBlockOf(0)
	w.start(0, 1, 2, 3)
	return w
}

func TestANodeOnTheAbandonedBranchThatReachesNoPeerServesNoneOfIt(t *testing.T) {
	w := toldOfTheChosen(t)
	w.run(15 * time.Second)
	if n := w.machines[3]; n.err == nil && n.Status().OnChosenBranch {
		t.Error("it runs on, and serves the abandoned block 6")
	}
}

// putBackAgain restores all four a second time, below the settled height, from backups that were made before the order or after it.
// The fourth keeps its signing.log, and remembers what the others have signed since.
func putBackAgain(t *testing.T, afterTheOrder bool) {
	w, _ := givenUp(t)
	if afterTheOrder {
		w.recoverUntil(6, 0, 1, 2, 3)
	}
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	if !afterTheOrder {
		w.recoverUntil(6, 0, 1, 2, 3)
	}
	height := w.tip(0) + 10
	w.await("more blocks", func() bool { return w.tip(0) > height })
	for id := range 4 {
		w.stop(id)
	}
	w.copyRecord(w.machines[3].disk, backups[3])
	for id, backup := range backups {
		w.restore(id, backup)
	}
	tip := max(w.tip(0), w.tip(1), w.tip(2), w.tip(3))
	w.connect(0, 1, 2, 3)
	if w.run(20 * time.Second); w.tip(0) > tip {
		t.Fatalf("they have committed again, up to height %d", w.tip(0))
	}
	for id := range 4 {
		w.stop(id)
	}
	w.settled++
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.recoverUntil(tip+3, 0, 1, 2, 3)
}

func TestARememberedVoteStopsAQuorumThatIsPutBackBeforeTheOrder(t *testing.T) { putBackAgain(t, false) }

func TestARememberedVoteStopsAQuorumThatIsPutBackAfterTheOrder(t *testing.T) {
	putBackAgain(t, true)
}
