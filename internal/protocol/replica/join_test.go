package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/store"
)

// longChain is more than a base needs of headers.
const longChain = 4500

// quickChain has a retry window of fewer blocks than that, unless its retention is raised.
func quickChain() *chaintest.Network {
	return chaintest.New(1, chaintest.Current, func(p *chain.Params) {
		p.BlockInterval.Duration, p.Retention.Duration = 200*time.Millisecond, 5*time.Minute
	})
}

func TestANewNodeJoinsFromAPeerThatHasOnlyTheHeadersThatItNeeds(t *testing.T) {
	t.Parallel()
	g := quickChain()
	blocks := extend(g, nil, longChain, "main")
	base, peer := blocks[longChain-1], storeOf(t, vfs.NewMem(), g, nil)
	var headers []chain.Outline
	for i := longChain - 2; len(headers) == 0 || !store.Suffices(g.Genesis, blocks[i+1].Header().Anchor(), base.Header().Anchor()); i-- {
		headers = append(headers, blocks[i].Header().Outline())
	}
	must(t, errors.Join(peer.Backfill(headers), peer.Base(base)))
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 1)
	s.hear(0, &wire.Quorum{Proof: base.Proof()})
	if s.serve(10*time.Second, peer); s.store.Bounds().Tip.Height != longChain {
		t.Errorf("it is at height %d: %s", s.store.Bounds().Tip.Height, s.Status().Reason)
	}
}

// The base itself announces the charter, so the node learns of that only after it has fetched the headers.
func TestANewNodeFetchesMoreHeadersIfItLearnsOfALongerRetryWindow(t *testing.T) {
	t.Parallel()
	g := quickChain()
	blocks := extend(g, nil, longChain, "main")
	amending, _ := g.Amend(blocks[longChain-1].Header().Anchor(), func(m *chain.Motion) { m.Retention.Duration = 2 * time.Hour })
	base := amending[0]
	peer := storeOf(t, vfs.NewMem(), g, append(blocks, base))
	s := newSceneOn(t, vfs.NewMem(), quickChain(), asFollower, 1)
	s.hear(0, &wire.Quorum{Proof: base.Proof()})
	if s.serve(10*time.Second, peer); s.store.Bounds().Tip.Hash != base.Hash() || s.g.NewestCharter().Number != 1 {
		t.Errorf("it is at height %d: %s", s.store.Bounds().Tip.Height, s.Status().Reason)
	}
}
