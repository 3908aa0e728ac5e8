package validator

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// referee times each proposer's turn, for what our headers say of it.
type referee struct {
	deadline *deadline
	ledger   *proposers.Ledger

	wasted  chain.Set // the proposers of this height whose rounds have failed or been too slow
	decided bool
}

func (r *referee) beginHeight() { r.wasted, r.decided = nil, false }

// endTurn judges the current round, unless we have taken no part in it.
func (r *referee) endTurn(isWasted bool) {
	d := r.deadline
	h := d.heights.Current()
	if !d.voter.Current().Voting() || d.heights.Behind() || consensus.IsSkipRound(d.env.Charter, h.Round()) {
		return
	}
	due := earliest(d.sealDue(), earliest(d.sealSeen(), d.hurry.round.passedOn))
	r.ledger.Time(h.Proposer(), d.env.Now().Sub(due)-2*timing.Dealing(d.env.Charter, d.blockBytes()))
	if isWasted {
		r.wasted.Add(h.Proposer())
	}
}

// noteDecision judges the round that was under way. Byzantine nodes can delay an honest block's decision by showing its commit
// to a few, so besides the hops of its shards it has one delay for the prevotes, and three to learn of that commit.
// They can also keep a large parent from some voters.
func (r *referee) noteDecision() {
	if d, seen := r.deadline, r.deadline.sealSeen(); !r.decided {
		delay := timing.Delay(d.grade())
		r.endTurn(!seen.IsZero() && d.env.Now().After(latest(d.after(d.forUsualShards(seen), 4*delay), d.after(d.forLeftOut(), 2*delay))))
	}
	r.decided = true
}

func (r *referee) noteCommit() { r.ledger.Note(r.deadline.voter.Current().Height(), r.wasted) }
