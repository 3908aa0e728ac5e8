package handover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// serve has a peer answer the follower's requests from some blocks, for a minute.
func (f *follower) serve(peer chain.PublicKey, blocks []chain.Block) {
	f.t.Helper()
	for range 600 {
		f.Time = f.Time.Add(100 * time.Millisecond)
		f.mustHear(peer, &wire.Heartbeat{Height: uint64(len(blocks))})
		for _, m := range f.Take(peer) {
			if request, ok := m.(*wire.SyncRequest); ok {
				f.mustHear(peer, answer(request, blocks))
			}
		}
	}
}

func answer(request *wire.SyncRequest, blocks []chain.Block) *wire.SyncReply {
	reply := &wire.SyncReply{ID: request.ID, Height: uint64(len(blocks))}
	first := min(int(request.From)-1, len(blocks))
	for _, b := range blocks[first:min(first+int(request.Count), len(blocks))] {
		if request.HeadersOnly {
			reply.Headers = append(reply.Headers, b.Header().Outline())
		} else {
			reply.Blocks = append(reply.Blocks, wire.Block{Proof: b.Proof(), Blobs: b.Blobs()})
		}
	}
	return reply
}

func TestANodeWithACheckpointCommitsNoBlockThatRetiredKeysHaveForged(t *testing.T) {
	first := chaintest.New(4)
	forged := []chain.Block{first.Block(first.Anchor(), "a", chaintest.Blob([]byte("never posted")))}
	forged = append(forged, first.Block(tipOf(forged), ""))
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	for range 3 {
		blocks = append(blocks, n.Block(tipOf(blocks), ""))
	}
	f := start(t, first)
	if _, err := f.genesis.Learn(n.Link()); err != nil {
		t.Fatal(err)
	}
	latest := &wire.Quorum{Proof: blocks[len(blocks)-1].Proof()}
	f.mustHear(f.liar, standingOf(n.Charter, 1))
	f.mustHear(f.liar, latest)
	f.mustHear(f.liar, &wire.Quorum{Proof: forged[1].Proof()})
	f.serve(f.liar, forged)
	if slices.ContainsFunc(f.Events, func(e host.Event) bool { return e.Kind == host.Committed }) {
		t.Fatal("it has committed a forged block")
	}

	f.mustHear(f.honest, standingOf(n.Charter, 1))
	f.mustHear(f.honest, latest)
	f.serve(f.honest, blocks)
	if !slices.ContainsFunc(f.Events, func(e host.Event) bool { return e.Kind == host.Committed && e.Hash == tipOf(blocks).Hash }) {
		t.Error("it does not catch up from an honest peer")
	}
}
