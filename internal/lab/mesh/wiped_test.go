package mesh

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Of four validators one lies, and one gets an empty disk. If that one counted itself in the quorum of
// answers, the liar and a validator that has been cut off for some seconds would be enough to set its floor too low.
func TestAWipedValidatorCatchesUpBeforeItVotesDespiteOneLiar(t *testing.T) {
	const ahead, behind, wiped, liar = 0, 1, 2, 3
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("three blocks", func() bool { return w.tip(behind) == 3 })

	w.isolate(behind)
	w.await("two more", func() bool { return w.tip(liar) == 5 })
	liarsPast := w.backup(liar)
	var receipt chain.Receipt
	w.machines[ahead].do(func(r *replica.Replica) {
		r.Post("demo", []chain.Blob{chaintest.Blob([]byte("saved"))}, func(receipts []chain.Receipt, err error) { w.must(err); receipt = receipts[0] })
	})
	w.await("twenty blocks", func() bool { return w.tip(ahead) == 20 })
	t.Logf("validator %d has given a receipt for height %d, and is at height %d", ahead, receipt.Height, w.tip(ahead))

	// The liar now acts as if the chain had ended at height 5, and says nothing even of that until the floor is set.
	w.isolate(ahead)
	w.restore(liar, liarsPast)
	w.restore(wiped, vfs.NewCrashableMem())
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.RecoveryResponse); from == liar && ok {
			return &wire.RecoveryResponse{Nonce: answer.Nonce}
		} else if from == liar && !w.machines[wiped].has(replica.FloorRaised) {
			return nil
		}
		return m
	}
	w.connect(behind, wiped, liar)
	w.run(20 * time.Second)

	for _, e := range w.machines[wiped].events {
		if e.Kind == replica.FloorRaised {
			t.Logf("the wiped validator knew that it had lost its record, and set its floor to %d", e.Height)
		}
	}
	twice := slices.DeleteFunc(w.twice, func(s string) bool { return !strings.HasPrefix(s, fmt.Sprint("validator ", wiped)) })
	if len(twice) > 0 {
		t.Errorf("it signed %d positions twice; the first: %s", len(twice), twice[0])
	}
	for height := uint64(1); height <= min(w.tip(ahead), w.tip(behind)); height++ {
		a, _ := w.machines[ahead].store.Header(height)
		if b, _ := w.machines[behind].store.Header(height); a.Hash() != b.Hash() {
			t.Fatalf("two honest validators with intact disks have committed %.8s and %.8s at height %d", a.Hash(), b.Hash(), height)
		}
	}
}

func TestAnOrderToRecoverThatIsWithdrawnIsNotCarriedOutLater(t *testing.T) {
	w := running(t)
	w.restore(0, vfs.NewCrashableMem())
	w.connect(0, 1)
	w.recover(0)
	w.run(time.Second)
	w.machines[0].do(func(r *replica.Replica) { r.Operator().WithdrawRecovery() })
	w.connect(0, 1, 2, 3)
	if w.await("it votes", func() bool { return w.machines[0].Status().Voting }); w.machines[0].has(replica.Recovered) {
		t.Error("it has given up its floor")
	}
}

// The other end of the cut link then fails, so the quorum needs the wiped validator.
func TestAWipedValidatorRejoinsDespiteACutLink(t *testing.T) {
	const wiped, far = 2, 3
	w := running(t)
	w.restore(wiped, vfs.NewCrashableMem())
	w.connect(0, 1, wiped)
	w.await("it votes", func() bool { return w.machines[wiped].Status().Voting })
	w.stop(far)
	tip := w.tip(0)
	w.await("the chain goes on", func() bool { return w.tip(0) > tip+5 })
	w.expectNoSecondSignature()
}

// The liar votes, but answers nothing, and asks for another echo all the time.
func TestALiarThatAsksForEchoesCrowdsOutNobody(t *testing.T) {
	const wiped, liar = 2, 3
	w := running(t)
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if _, answer := m.(*wire.RecoveryResponse); from == liar && answer {
			return nil
		} else if _, votes := m.(*wire.Votes); from == liar && votes {
			w.send(liar, &wire.RecoveryRequest{Nonce: uint64(w.now), Echo: true}, to)
		}
		return m
	}
	w.run(3 * time.Second)
	w.restore(wiped, vfs.NewCrashableMem())
	w.connect(0, 1, 2, 3)
	w.await("it votes", func() bool { return w.machines[wiped].Status().Voting })
}

// The chain has a block for the validator's first loss. After the second, no proposer hears what it asks for.
func TestTheEchoOfAnEarlierStartSetsNoFloor(t *testing.T) {
	const wiped = 2
	w := running(t)
	for _, heard := range []bool{true, false} {
		w.tap = func(_, _ int, m wire.Message) wire.Message {
			if question, ok := m.(*wire.RecoveryRequest); ok && !heard {
				return &wire.RecoveryRequest{Nonce: question.Nonce}
			}
			return m
		}
		w.restore(wiped, vfs.NewCrashableMem())
		w.connect(0, 1, wiped)
		if w.run(20 * time.Second); w.machines[wiped].Status().Voting != heard {
			t.Fatalf("its request was heard: %t; it votes: %t", heard, !heard)
		}
	}
}
