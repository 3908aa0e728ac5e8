package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// "No answer of a liar's can make a recovery halt the chain." The liar shows an old statement two blocks after the recovery.
func TestAKeptBackStatementDoesNotStallTheChainAgain(t *testing.T) {
	const height = 4
	w := newMesh(t, chaintest.New(4))
	order := proposers.New(w.Charter).Order(height)
	a, b, liar, recovered := order[0], order[1], order[2], order[3]
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("three blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == height-1 })

	// While one validator reaches only the liar, that takes it through two rounds, and keeps what it signs last.
	w.stop(liar)
	w.connect(liar, recovered)
	w.cut(recovered, a)
	w.cut(recovered, b)
	var kept wire.Message
	w.tap = func(from, to int, m wire.Message) wire.Message {
		if votes, ok := m.(*wire.Votes); ok && from == recovered && to == liar && len(votes.Votes) == 1 {
			kept = m
		}
		return m
	}
	for round := range 2 {
		for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
			w.send(liar, &wire.Votes{Votes: []chain.Statement{w.sign(liar, height, round, step, chain.Hash{})}}, recovered)
		}
		w.run(time.Second)
	}
	w.tap = passAll

	w.restore(recovered, vfs.NewCrashableMem())
	w.connect(a, b, recovered)
	w.run(5 * time.Second)
	w.recover(recovered)
	w.await("two blocks after the recovery", func() bool { return w.tip(recovered) == height+1 })

	w.connect(liar, recovered)
	w.send(liar, kept, recovered)
	w.run(2 * time.Minute)
	if s := w.machines[recovered].Status(); s.State != replica.Live {
		t.Errorf("shown %s, it has stood at height %d for two minutes: %s", wire.Statements(kept)[0].Position, s.Height, s.Reason)
	}
}
