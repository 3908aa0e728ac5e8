package charters_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/charters"
)

// BenchmarkAWhollyNewSet times each step that a node takes on its loop while all 120 validators are replaced.
func BenchmarkAWhollyNewSet(b *testing.B) {
	n, at := chaintest.New(120), occasion(10)
	draft := n.Propose(0)
	for i := range draft.Validators {
		draft.Validators[i] = chaintest.Newcomer(fmt.Sprint("new-", i))
		draft.Validators[i].BLSKey = chaintest.Key(draft.Validators[i].Name).BLS().Public()
	}
	whole, spent := n.Approved(draft, chain.Anchor{Height: 9, Hash: chain.Hash{1}}), map[string]time.Duration{}
	step := func(name string, times int, do func() error) {
		began := time.Now()
		if err := do(); err != nil {
			b.Fatal(err)
		}
		spent[name] += time.Since(began) / time.Duration(times)
	}
	for b.Loop() {
		ch := n.Copy().NewestCharter()
		var agenda charters.Agenda
		for i := range whole.Ready {
			step("note", len(whole.Ready), func() (err error) {
				agenda, err = agenda.With(ch, &chain.Change{Proposal: whole.Proposal, Approvals: whole.Approvals, Ready: whole.Ready[i : i+1]}, at)
				return err
			})
		}
		step("review", 1, func() error { agenda = agenda.Under(ch, at); return nil })
		step("announcement", 1, func() error { _, err := charters.Announce(ch, agenda[0], at); return err })
	}
	for name, total := range spent {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms/"+name)
	}
}
