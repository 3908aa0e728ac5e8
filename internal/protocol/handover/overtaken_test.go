package handover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestBulkThatAStragglersStandingHasOvertakenBansNobody(t *testing.T) {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	for range 2 * chain.CharterDelay {
		blocks = append(blocks, n.Block(tipOf(blocks), ""))
	}
	f := start(t, first, blocks...)
	f.mustHear(f.honest, &wire.Standing{Charter: first.ID, Newest: 1, NewestID: n.ID, Version: 1})
	moved := standingOf(n.Charter, 2)
	moved.Replica = 1
	f.mustHear(f.honest, moved)
	if f.mustHear(f.honest, &wire.Stripe{}); len(f.Banned) > 0 {
		t.Fatal("it is banned for what it has sent as a validator of the last charter")
	}
	f.Time = f.Time.Add(time.Minute)
	if f.mustHear(f.honest, &wire.Stripe{}); len(f.Banned) == 0 {
		t.Error("it is excused for ever")
	}
}

func TestAForgerIsBannedAtTheStartOfACharter(t *testing.T) {
	bug, first := known.Open(t, 7221, "is not banned"), chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	f := start(t, first, append(blocks, n.Block(tipOf(blocks), ""))...)
	f.mustHear(f.honest, standingOf(n.Charter, 1))
	f.Time = f.Time.Add(time.Minute)
	if f.mustHear(f.honest, &wire.Stripe{}); len(f.Banned) == 0 {
		bug.Error("a peer that was never under the last charter is not banned for a validator's message")
	}
}

func TestARemovedValidatorThatIsRevokedIsAskedOnlyUntilThereIsANewBlock(t *testing.T) {
	first := chaintest.New(4)
	removed := first.Validators[0].Key
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	blocks = append(blocks, n.Block(tipOf(blocks), chain.RegistryNamespace, chaintest.Blob(n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(removed)).Append(nil))))
	for range chain.CharterDelay {
		blocks = append(blocks, n.Block(tipOf(blocks), ""))
	}
	f := start(t, first, blocks...)
	f.Connected(wire.Contact{Key: removed})
	if f.mustHear(removed, standingOf(n.Charter, 1)); slices.Contains(f.hungUp, removed) || !f.Status().Admitting.IsRevoked(removed) {
		t.Fatal("it hangs up before it has a new block, or the key is not revoked")
	}
	f.mustHear(f.honest, standingOf(n.Charter, 1))
	if f.serve(f.honest, append(blocks, n.Block(tipOf(blocks), ""))); !slices.Contains(f.hungUp, removed) {
		t.Errorf("it keeps the session at height %d", f.Status().Height)
	}
}
