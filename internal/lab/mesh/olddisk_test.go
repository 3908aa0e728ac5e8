package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// Nobody lies. A proposer's disk is put back to a snapshot that was taken in a partition, and it returns on the other side.
func TestAnOldDiskMakesNoSecondProposal(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("three blocks", func() bool { return w.tip(0) == 3 && w.tip(1) == 3 && w.tip(2) == 3 && w.tip(3) == 3 })
	restored := w.machines[0].Status().Proposer
	others := slices.DeleteFunc([]int{0, 1, 2, 3}, func(id int) bool { return id == restored })
	w.stop(others[1])
	w.stop(others[2])
	snapshot := w.backup(restored)
	w.run(5 * time.Second) // It seals and prevotes, which reaches others[0].

	w.isolate(others[0])
	w.restore(restored, snapshot)
	w.start(others[1], others[2])
	w.connect(restored, others[1], others[2])
	w.run(10 * time.Second)
	for _, twice := range w.twice {
		t.Error(twice)
	}
}

// An honest peer holds the forgotten vote only in the polka of its lock, and sends that in its answer. The blob takes 2 s to come.
func TestAnOldDiskIsNoticedInThePolkaOfAnAnswer(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	order := proposers.New(w.Charter).Order(1)
	proposer, locked, other, restored := order[0], order[1], order[2], order[3]
	draft := *w.Header(w.Anchor(), "demo", chaintest.Blob([]byte("blob")))
	draft.Proposer = proposer
	h := w.Extend(w.Anchor(), draft)

	// Before the restore it prevoted. That reached only the proposer, who passed the polka on and has since died.
	polka := &chain.Certificate{Position: chain.Position{Height: 1, Step: chain.Prevote}, Digest: h.Hash()}
	for _, signer := range slices.Sorted(slices.Values([]int{proposer, locked, restored})) {
		polka.Signers.Add(signer)
		polka.Signatures = append(polka.Signatures, w.sign(signer, 1, 0, chain.Prevote, h.Hash()).Signature)
	}
	w.signed[[2]any{restored, polka.Position}] = w.sign(restored, 1, 0, chain.Prevote, h.Hash())

	w.tap = func(_, to int, m wire.Message) wire.Message {
		if question, ok := m.(*wire.RecoveryRequest); ok && to == locked {
			w.send(to, &wire.RecoveryResponse{Nonce: question.Nonce, Polka: &chain.Proof{Header: h, Certificate: polka}}, restored)
		} else if ok {
			w.send(to, &wire.RecoveryResponse{Nonce: question.Nonce}, restored)
		} else if want, ok := m.(*wire.Want); ok && to == locked && want.Form == wire.Whole {
			w.after(2*time.Second, func() { w.send(to, &wire.Blob{Blob: chaintest.Blob([]byte("blob"))}, restored) })
		}
		return m
	}
	w.start(restored)
	w.connect(restored, locked, other)
	w.run(5 * time.Second)
	w.expectNoSecondSignature()
	// Its pass in round 0 alone prevents that. But it may have locked there too, so it must sit out the later rounds as well.
	if floor := w.machines[restored].Status().Floor; floor < 1 {
		t.Errorf("its floor is %d, although it was shown a vote of its own at height 1", floor)
	}
}

// running returns four validators that have all committed three blocks.
func running(t *testing.T) *mesh {
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("three blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 3 })
	return w
}

// failRounds lets no seal through, so that rounds fail until some round, in which no vote gets through either.
func (w *mesh) failRounds(open int) {
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		for _, s := range wire.Statements(m) {
			if s.Step == chain.Seal || s.Round >= open && s.Step.IsVote() {
				return nil
			}
		}
		return m
	}
	w.run(15 * time.Second)
	w.tap = passAll
}

func (w *mesh) expectNoSecondSignature() {
	w.t.Helper()
	for _, twice := range w.twice {
		w.t.Error(twice)
	}
}

// Nobody remembers anything of the restored validator. The others' own records show which rounds may have begun.
func TestAnOldDiskSignsNothingAgainInALaterRound(t *testing.T) {
	w := running(t)
	order := proposers.New(w.Charter).Order(4)
	restored, down := order[2], order[0]
	snapshot := w.backup(restored)
	w.stop(down)
	w.failRounds(2)
	if _, sealed := w.signed[[2]any{restored, chain.Position{Height: 4, Round: 2, Step: chain.Seal}}]; !sealed {
		t.Fatal("the scenario did not get as far as its seal")
	}
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.RecoveryResponse); ok {
			return &wire.RecoveryResponse{Nonce: answer.Nonce, Tip: answer.Tip, Reach: answer.Reach, Proved: answer.Proved}
		}
		if from != restored && slices.ContainsFunc(wire.Statements(m), func(s chain.Statement) bool { return s.Signer == restored }) {
			return nil // A repair would show it a vote of its own.
		}
		return m
	}
	w.restore(restored, snapshot)
	w.connect(order[1], order[2], order[3])
	w.await("the chain goes on", func() bool { return w.tip(restored) > 4 })
	w.expectNoSecondSignature()
}

func TestADiskThatIsEmptiedBeforeTheFirstBlockMakesNoSecondProposal(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	order := proposers.New(w.Charter).Order(1)
	w.start(order[:3]...) // The others cannot go on without it.
	w.connect(order...)
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if len(wire.Statements(m)) > 0 {
			return nil
		}
		return m
	}
	w.resumesAtOnce = true // Only for the launch.
	w.run(3 * time.Second)
	w.resumesAtOnce = false
	w.restore(order[0], vfs.NewCrashableMem())
	w.tap = passAll
	w.connect(order...)
	w.await("the first block", func() bool { return w.tip(order[0]) > 0 })
	w.expectNoSecondSignature()
}

// The liar answers first, and then leaves. The quorum needs the validator that has restarted.
func TestALiarCannotFenceOffRoundsThatNeverBegan(t *testing.T) {
	const restarted, slow, liar = 0, 2, 3
	w := running(t)
	w.stop(liar)
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if question, ok := m.(*wire.RecoveryRequest); ok && to == liar {
			w.send(liar, &wire.RecoveryResponse{Nonce: question.Nonce, Reach: []wire.Reach{{Height: 4, Round: chain.MaxRound}, {Height: 5, Round: 1000}}}, from)
		}
		if _, ok := m.(*wire.RecoveryResponse); ok && from == slow && !w.machines[restarted].Status().Voting {
			return nil
		}
		return m
	}
	w.restore(restarted, w.backup(restarted))
	w.connect(0, 1, 2, 3)
	w.await("the chain goes on", func() bool { return w.tip(restarted) > 6 })
}

// A validator prevotes for nil, which reaches nobody. It is back on an empty disk while its clock still shows the launch, and gets the proposal.
func TestADiskThatIsEmptiedAtTheLaunchSignsNothingAgain(t *testing.T) {
	for _, mode := range []string{"within a second", "with a slow clock", "beside a restart"} {
		t.Run(mode, func(t *testing.T) {
			w := newMesh(t, chaintest.New(4))
			order := proposers.New(w.Charter).Order(1)
			proposer, emptied, witness, down := order[0], order[1], order[2], order[3]
			w.tap = func(from, _ int, m wire.Message) wire.Message {
				if from == emptied && len(wire.Statements(m)) > 0 {
					return nil
				}
				return m
			}
			w.start(emptied, witness, down)
			w.connect(emptied, witness, down)
			w.resumesAtOnce = true // One validator is missing at each first start.
			w.await("its prevote", func() bool { return w.hasSigned(emptied, 1, 0, chain.Prevote) })
			w.stop(down)
			w.wipe(emptied)
			if mode == "beside a restart" {
				w.restore(witness, w.backup(witness))
			}
			if w.tap = passAll; mode == "with a slow clock" {
				w.lag = time.Hour
			}
			w.start(emptied)
			w.lag = 0
			w.start(proposer)
			w.connect(proposer, emptied, witness)
			w.expectBlock(emptied, 1)
		})
	}
}
