package mesh

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// lostBlobs has some validators precommit block 4, and then all return with a data/ that lacks its blobs.
func lostBlobs(t *testing.T, lockers int) *mesh {
	w, _ := loseBlobsAfter(t, lockers)
	return w
}

func loseBlobsAfter(t *testing.T, lockers int) (_ *mesh, precommits []chain.Statement) {
	w := running(t)
	w.blackout(0, everybody...)
	var backups [4]*vfs.MemFS
	for id, n := range w.machines {
		backups[id] = w.backup(id)
		n.do(func(r *replica.Replica) {
			r.Post("demo", []chain.Blob{chaintest.Blob([]byte("lost"))}, func([]chain.Receipt, error) {})
		})
	}
	var locked chain.Set
	w.tap = func(from, to int, m wire.Message) wire.Message {
		for _, s := range wire.Statements(m) {
			switch {
			case s.Height != 4 || s.Digest.IsZero():
			case s.Step == chain.Precommit:
				locked.Add(from)
				precommits = append(precommits, s)
				return nil
			case s.Step == chain.Prevote && to >= lockers:
				return nil
			}
		}
		return m
	}
	w.await("they are locked", func() bool { return locked.Len() == lockers })
	w.blackout(time.Second)
	for id, backup := range backups {
		w.restoreData(id, backup)
	}
	w.tap = passAll
	w.connect(everybody...)
	return w, precommits
}

func (w *mesh) passesTheLostBlock() bool {
	return w.until(time.Minute, func() bool { return w.tip(0) > 3 })
}

func (w *mesh) recoverAll() {
	for id := range w.machines {
		w.recover(id)
	}
}

func TestALockWhoseBlobsAllHaveLostNeedsNoOperator(t *testing.T) {
	bug, w := known.Open(t, 7000, "the chain stalls"), lostBlobs(t, 2)
	if !w.passesTheLostBlock() {
		bug.Error("a quorum has every committed block, and the chain stalls")
		if reason := w.machines[0].Status().Reason; !strings.Contains(reason, "Lost signing records") {
			t.Errorf("the status asks for no recovery: %s", reason)
		}
	}
	if w.recoverAll(); !w.passesTheLostBlock() {
		t.Error("a recovery does not help")
	}
}

// This is why they wait. Validator 3 could have completed the two precommits, for a follower that is cut off, and then have acted just as it does here.
func TestOneLiarCanHaveCommittedALockWhoseBlobsAllHaveLost(t *testing.T) {
	w, precommits := loseBlobsAfter(t, 2)
	lock := precommits[0]
	var signers chain.Set
	for _, s := range append(precommits, w.sign(3, lock.Height, lock.Round, chain.Precommit, lock.Digest)) {
		if w.must(w.VerifyStatement(s)); s.Position == lock.Position && s.Digest == lock.Digest {
			signers.Add(s.Signer)
		}
	}
	if w.run(5 * time.Second); !w.IsQuorum(w.Power(signers)) {
		t.Fatalf("only %d have precommitted the block", signers.Len())
	}
	if w.recoverAll(); !w.passesTheLostBlock() {
		t.Fatal("a recovery does not help")
	}
	if instead, err := w.machines[0].store.Header(lock.Height); err != nil || instead.Hash() == lock.Digest {
		t.Errorf("the chain has gone on with that block: %v", err)
	}
}

func TestAStatusAsksForNoRecoveryThatCannotEnd(t *testing.T) {
	for lockers := 3; lockers <= 4; lockers++ {
		w := lostBlobs(t, lockers)
		asks := !w.passesTheLostBlock() && strings.Contains(w.machines[0].Status().Reason, "Lost signing records")
		for id, n := range w.machines {
			if reason := n.Status().Reason; strings.Contains(reason, "Lost signing records") || !strings.Contains(reason, "Giving up blocks") {
				t.Errorf("with %d precommits validator %d does not name the way out: %s", lockers, id, reason)
			}
		}
		if w.recoverAll(); asks && !w.passesTheLostBlock() {
			t.Errorf("with %d precommits the status asks for a recovery, which does not help", lockers)
		}
	}
}

func TestOnlyAnOrderGivesUpADecidedBlockWhoseBlobsAreLost(t *testing.T) {
	for lockers := 3; lockers <= 4; lockers++ {
		w := lostBlobs(t, lockers)
		w.run(time.Minute)
		if w.recoverAll(); w.passesTheLostBlock() {
			t.Fatalf("a block with %d precommits was replaced without an order", lockers)
		}
		w.blackout(time.Second)
		w.settled = 12
		w.nameTheLastBlockOf(everybody...)
		w.start(everybody...)
		if w.connect(everybody...); !w.passesTheLostBlock() {
			t.Errorf("with %d precommits an order does not help: %s", lockers, w.machines[0].Status().Reason)
		}
	}
}
