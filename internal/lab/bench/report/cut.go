package report

import (
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Return is how long after the heal each node of the regions that were cut off took part again.
// A precommit or a commit counts only if the chain had not yet committed the height after it.
type Return struct {
	Voting Spread `json:"voting"` // validators
	AtTip  Spread `json:"at_tip"` // all nodes
}

func (r *run) returnOfCut() Return {
	committed := map[uint64]Seconds{}
	for _, commit := range r.commits() {
		committed[commit.Height] = commit.At
	}
	firstCurrent := func(events []bench.Event, kind replica.EventKind) Seconds {
		for _, e := range events {
			if e.Kind == kind && e.At > r.Plan.Heal() && committed[e.Height+1] > e.At {
				return e.At - r.Plan.Heal()
			}
		}
		return bench.Never
	}
	var voting, atTip []Seconds
	for _, node := range r.Nodes {
		if !r.suffered(node, bench.Cut) || r.suffered(node, bench.Kill) {
			continue
		}
		atTip = append(atTip, firstCurrent(node.Commits, ""))
		if node.Role == home.Validator {
			voting = append(voting, firstCurrent(node.Trace, replica.Precommitted))
		}
	}
	return Return{spreadOf(voting), spreadOf(atTip)}
}

// suffered reports whether a fault of one of some kinds hit a node.
func (r *run) suffered(node *bench.Log, kinds ...bench.FaultKind) bool {
	return slices.ContainsFunc(r.Faults, func(f bench.Fault) bool { return f.Node == node.Name && slices.Contains(kinds, f.Kind) })
}
