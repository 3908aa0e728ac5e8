package charters_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/charters"
)

func occasion(height uint64) chain.Occasion {
	return chain.Occasion{Height: height, Heard: chain.Set{0xf}, HashAt: func(uint64) chain.Hash { return chain.Hash{1} }}
}

func TestNotesThatCrossEachOtherAddUpToAnAnnouncement(t *testing.T) {
	n, at := chaintest.New(4), occasion(10)
	draft := n.Propose(0)
	chaintest.ReplaceAll("a", "b")(&draft)
	whole := n.Approved(draft, chain.Anchor{Height: 9, Hash: chain.Hash{1}})
	var agenda charters.Agenda
	parts := []*chain.Change{{Approvals: whole.Approvals[3:]}, {Ready: whole.Ready[1:]}, {Approvals: whole.Approvals[:1]}, {Ready: whole.Ready[:1]}, {Approvals: whole.Approvals[:2]}}
	for i, part := range parts {
		part.Proposal = whole.Proposal
		var err error
		if agenda, err = agenda.With(n.Charter, part, at); err != nil {
			t.Fatal(err)
		}
		if _, err := agenda.With(n.Charter, part, at); !errors.Is(err, charters.ErrRecorded) {
			t.Errorf("note %d is news twice: %v", i, err)
		}
		if _, err := charters.Announce(n.Charter, agenda[0], at); (err == nil) != (i == len(parts)-1) {
			t.Errorf("after note %d: %v", i, err)
		}
	}
	later := agenda.Under(n.Charter, occasion(200))
	if len(later) != 1 || len(later[0].Approvals) != 3 || len(later[0].Ready) != 0 {
		t.Errorf("once the newcomers have fallen silent it is %+v", later[0])
	}
	if _, next := n.Amend(n.Anchor(), func(*chain.Motion) {}); len(agenda.Under(next.Charter, at)) > 0 {
		t.Error("a proposal outlasts another that was approved")
	}
}

// A document has the first place in a block, so a liar that could keep making news would keep its own removal out.
func TestOneValidatorMakesOnlySoMuchNews(t *testing.T) {
	n, at, tip := chaintest.New(4), occasion(10), chain.Anchor{Height: 9, Hash: chain.Hash{1}}
	var agenda charters.Agenda
	news := 0
	for i := range 20 {
		key, coup := chaintest.Key(fmt.Sprint(i)), n.Propose(0)
		coup.Appoint(n.SignConsent(key, tip))
		for _, note := range []*chain.Change{
			{Proposal: &coup},
			{Proposal: &coup, Approvals: []chain.Approval{n.Approve(n.Keys[0], &coup)}},
			{Rotations: []chain.Rotation{n.SignRotation(n.Keys[0], n.SignReadiness("v000", n.Keys[0], key, tip))}},
		} {
			var err error
			if agenda, err = agenda.With(n.Charter, note, at); err == nil {
				news++
			}
		}
	}
	if news != 2 || len(agenda) != 2 {
		t.Errorf("%d notes were news, and %d are kept", news, len(agenda))
	}
}
