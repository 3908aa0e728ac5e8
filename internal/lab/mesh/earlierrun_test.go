package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// At the launch a liar tells every validator that it has answered an earlier run.
func TestALiarAtTheLaunchHasNobodySkipRounds(t *testing.T) {
	const liar = 3
	w := newMesh(t, chaintest.New(4))
	lies, notices := 0, 0
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.RecoveryResponse:
			if lie := *m; from == liar {
				lie.Again, lies = true, lies+1
				return &lie
			}
		case *wire.LossNotices:
			notices++
		}
		return m
	}
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.expectBlock(0, 2)
	if lies == 0 || notices > 0 {
		t.Errorf("after %d lies, %d loss notices were sent", lies, notices)
	}
	for height, latest := range map[uint64]int{1: 1, 2: 0} {
		proof, err := w.machines[0].store.Proof(height)
		if w.must(err); proof.Certificate.Round > latest {
			t.Errorf("block %d was committed in round %d", height, proof.Certificate.Round)
		}
	}
}

// A validator prevotes in round 1, and is back on an empty disk with a clock that shows the launch. Of those who answer, only one has known it.
func TestOneValidatorsWordOfAnEarlierRunHoldsUnlessAQuorumDeniesIt(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	order := proposers.New(w.Charter).Order(1)
	absent, emptied, witness, down := order[0], order[1], order[2], order[3]
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if from == emptied && carries(m, func(s chain.Statement) bool { return s.Round > 0 }) {
			return nil
		}
		return m
	}
	w.start(emptied, witness, down)
	w.connect(emptied, witness, down)
	w.resumesAtOnce = true
	w.await("its prevote", func() bool { return w.hasSigned(emptied, 1, 1, chain.Prevote) })
	w.stop(down)
	w.wipe(emptied)
	hasGivenNotice := false
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		if from == witness && len(wire.Statements(m)) > 0 && !hasGivenNotice {
			return nil
		}
		switch m := m.(type) {
		case *wire.RecoveryResponse:
			answer := *m
			answer.Own = nil // They would show the loss too.
			return &answer
		case *wire.LossNotices:
			hasGivenNotice = hasGivenNotice || from == emptied && m.LossNotices[0].Signer == emptied
		}
		return m
	}
	w.lag = time.Hour
	w.start(emptied)
	w.lag = 0
	w.start(absent)
	w.connect(absent, emptied, witness)
	w.await("its loss notice", func() bool { return hasGivenNotice })
	w.expectNoSecondSignature()
}
