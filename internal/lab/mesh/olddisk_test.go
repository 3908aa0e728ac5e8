package mesh

import (
	"slices"
	"testing"
	"time"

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
	order := proposers.New(w.Genesis).Order(1)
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
		if question, ok := m.(*wire.Recall); ok && to == locked {
			w.send(to, &wire.Recollection{Nonce: question.Nonce, Polka: &chain.Proof{Header: h, Certificate: polka}}, restored)
		} else if ok {
			w.send(to, &wire.Recollection{Nonce: question.Nonce}, restored)
		} else if want, ok := m.(*wire.Want); ok && to == locked && want.Form == wire.Whole {
			w.after(2*time.Second, func() { w.send(to, &wire.Blob{Blob: chaintest.Blob([]byte("blob"))}, restored) })
		}
		return m
	}
	w.start(restored)
	w.connect(restored, locked, other)
	w.run(5 * time.Second)
	for _, twice := range w.twice {
		t.Error(twice)
	}
}
