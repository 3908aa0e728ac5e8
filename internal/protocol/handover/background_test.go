package handover_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The survey stands for any work below the tip, which may wait for a cold disk.
func TestTheNextReplicaDoesNotWaitForWorkBelowTheTip(t *testing.T) {
	first := chaintest.New(4)
	block := first.Block(first.Anchor(), "a", chaintest.Blob([]byte("x")))
	f := start(t, first, block)
	if _, err := f.Advance(); err != nil || len(f.Work) == 0 {
		t.Fatalf("it has no work in the background: %v", err)
	}
	hung := f.Work
	f.Work = nil

	blocks, n := first.Amend(block.Header().Anchor(), chaintest.ReplaceAll("a", "b"))
	f.mustHear(f.honest, standingOf(n.Charter, 1))
	f.mustHear(f.honest, &wire.Charters{Links: []chain.Link{n.Link()}})
	f.mustHear(f.honest, &wire.Quorum{Proof: n.Block(tipOf(blocks), "").Proof()})
	if f.Charter().ID != n.ID {
		t.Fatal("it is still under the first charter")
	}
	f.Work = hung
	f.mustHear(f.honest, &wire.Heartbeat{})
}
