package charters_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/storage/charterdir"
)

func TestOnlyANewcomersTrueReadinessIsPassedOnAndOnlyOnce(t *testing.T) {
	n := chaintest.New(4)
	draft := n.Propose(0)
	draft.Validators = []chain.Member{chaintest.Attester("a"), chaintest.Attester("b")}
	whole := n.Approved(draft, n.Anchor())
	blob, _ := (&chain.Change{Proposal: whole.Proposal, Approvals: whole.Approvals}).Blob()
	block := n.Block(n.Anchor(), chain.CharterNamespace, blob)
	env, _ := hosttest.New(t, n, n.Keys[0].Public(), block)
	env.Charters = new(charterdir.Dir)
	era, tip := func() chain.Era { return 0 }, block.Header().Anchor()
	desk := charters.NewDesk(env, registry.NewKeeper(env, era), era)
	desk.Follow(n.Anchor())
	if err := desk.Commit([]chain.Block{block}); err != nil {
		t.Fatal(err)
	}
	desk.Follow(tip)

	by := func(name string, at chain.Anchor) chain.Readiness {
		return n.SignReadiness(name, chaintest.Key(name), chaintest.Key(name), at)
	}
	forged := whole.Ready[0]
	forged.ByBLSKey = whole.Ready[1].ByBLSKey
	for _, c := range []struct {
		what          string
		ready         chain.Readiness
		isNews, isLie bool
	}{
		{"a stranger's", by("stranger", tip), false, false},
		{"one of a block that is yet to come", by("a", chain.Anchor{Height: 2}), false, false},
		{"one of another branch", by("a", chain.Anchor{Height: 1}), false, false},
		{"one with another's proof", forged, false, true},
		{"a true one", whole.Ready[0], true, false},
		{"the same", whole.Ready[0], false, false},
		{"its next, a block later", by("a", tip), false, false},
		{"the other's", whole.Ready[1], true, false},
	} {
		if isNews, err := desk.Hear(c.ready); isNews != c.isNews || (err != nil) != c.isLie {
			t.Errorf("%s: %v, %v", c.what, isNews, err)
		}
	}
	note := desk.Gathered()
	if note == nil || len(note.Ready) != 2 {
		t.Fatalf("the note is %+v", note)
	}
	if blob, _ := note.Blob(); desk.Check(blob) != nil {
		t.Error(desk.Check(blob))
	}
}
