package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

// The store has the trace of the piece, but not its reference, which has the size that the manifest must state.
func TestAValidatorThatCannotReadAPieceGivesNoVerdictOnItsManifest(t *testing.T) {
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob([]byte("the only piece"))})
	row := chaintest.Row("a", payload.ManifestIn("a").Blob())
	for _, skips := range []chain.Set{nil, {1}} {
		r := newRig(t, proposerOf(3, 3))
		first := network.Header(network.Anchor(), "a", payload.Pieces[0])
		r.must(r.env.Store.Backfill(chaintest.Outlines([]*chain.Header{first})))
		r.must(r.env.Store.FastForward(network.Block(first.Anchor(), "")))
		r.heights.Restore()
		r.TipMoved(pending.ByFastForward)
		r.wait(0)

		r.seal(r.headerOf(skips, row), nil)
		if r.hear(r.others[0], &wire.Row{Row: row}); r.judge.verdict != consensus.Early {
			t.Errorf("with the skip bits %v the verdict is %d", skips, r.judge.verdict)
		}
		r.openQuorum(0)
		r.wait(5 * time.Second)
		if votes := r.events(host.Prevoted); len(votes) != 1 || !votes[0].Hash.IsZero() {
			t.Errorf("with the skip bits %v its prevotes are %v, want one for nil", skips, votes)
		}
	}
}
