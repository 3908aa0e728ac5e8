package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// Nobody lies. The survivor that remembers round 2 returns just after the recoveries. Control: just before.
func TestAStatementThatIsAdoptedAfterARecoveryFencesItsRound(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		behind, late, lost := order[0], order[1], order[2:]
		w.isolate(behind)
		w.failRounds(2)
		if !w.hasSigned(lost[0], 4, 2, chain.Seal) {
			t.Fatal("the scenario did not get as far as round 2")
		}
		w.isolate(late)
		for _, id := range lost {
			w.restore(id, vfs.NewCrashableMem())
		}
		w.tap = func(_, _ int, m wire.Message) wire.Message { // No round ends meanwhile.
			if _, votes := m.(*wire.Votes); votes {
				return nil
			}
			return m
		}
		w.connect(behind, lost[0], lost[1])
		if control {
			w.connect(order...)
		} else {
			w.showUp(late, lost...)
		}
		w.run(10 * time.Second)
		for _, id := range lost {
			w.recover(id)
		}
		w.await("the recoveries", func() bool {
			return w.machines[lost[0]].has(replica.Recovered) && w.machines[lost[1]].has(replica.Recovered)
		})
		w.connect(order...)
		w.run(time.Second)
		w.tap = passAll
		w.await("the chain goes on", func() bool { return w.tip(late) >= 6 })
		w.expectNoSecondSignature()
	})
}

// One old disk, no liar. The late answer is from a validator that has its signing.log, and a new store. Control: it has its store.
func TestALateAnswerFromANewStoreLiftsNoFence(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		late, v, deliverHeld := w.restoreBeforeALateAnswer()
		w.stop(late)
		if !control {
			w.must(w.machines[late].disk.RemoveAll("store"))
		}
		w.start(late)
		w.connect(v, late)
		w.run(100 * time.Millisecond)
		deliverHeld()
		w.run(5 * time.Second)
		w.expectNoSecondSignature()
	})
}

// framesOf returns the writes that a disk's signing record consists of.
func (w *mesh) framesOf(disk *vfs.MemFS) [][]byte {
	log, frames, err := wal.Open(disk, "signing.log")
	w.must(err)
	log.Close()
	return frames
}

// An honest answer has the polka, and the power fails after the recovery's first write. Control: after its last.
func TestAPowerCutInARecoveryLosesNoLock(t *testing.T) {
	withControl(t, func(t *testing.T, control bool) {
		w := running(t)
		order := proposers.New(w.Charter).Order(4)
		a, liar, b, v := order[0], order[1], order[2], order[3]
		w.isolate(b)
		liarsPast := w.backup(liar)
		first := w.hideCommit(a, v, liar, false)
		w.restore(v, vfs.NewCrashableMem())
		w.tap = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.RecoveryResponse:
				if to == liar {
					return &wire.RecoveryResponse{Nonce: m.Nonce}
				}
			case *wire.Quorum:
				if to != v && m.Proof.Header.Height == 4 && m.Proof.Certificate.Digest == first {
					return nil
				}
			}
			if to != v && to != a && carries(m, func(s chain.Statement) bool { return s.Height == 4 && s.Round == 0 && !s.Digest.IsZero() }) {
				return nil // b misses round 0, and the liar ignores it.
			}
			return m
		}
		w.connect(v, a)
		w.connect(v, b)
		w.run(5 * time.Second)
		w.recover(v)
		var disk *vfs.MemFS // as it was a millisecond before the recovery
		w.await("the recovery", func() bool {
			if !w.machines[v].has(replica.Recovered) {
				disk = w.backup(v)
			}
			return w.machines[v].has(replica.Recovered)
		})
		log, before, err := wal.Open(disk, "signing.log")
		w.must(err)
		writes := w.framesOf(w.backup(v))[len(before):]
		if !control {
			writes = writes[:1]
		}
		for _, frame := range writes {
			w.must(log.Append(frame))
		}
		log.Close()
		w.must(vfs.Copy(disk, "signing.log", copyFile))

		w.restore(v, disk)
		w.restore(liar, liarsPast)
		w.connect(v, a) // The holder answers after the start as well.
		w.connect(b, v, liar)
		w.expectNoOtherBlock(b, first)
	})
}
