package validator

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// presence knows which validators can still take part in the current round.
type presence struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	voter      *voter.Voter
}

// hasPassed reports whether a validator has just started, and signs nothing more in this round.
func (w presence) hasPassed(validator int) bool {
	h := w.heights.Current()
	return w.voter.Observed(validator).Position == chain.Position{Height: h.Number(), Round: h.Round(), Step: chain.Pass}
}

// needsTheGone reports whether so many have passed that a quorum of votes would need a validator with which
// we have no session, and that has signed nothing at this height or the last. The round is then lost, however long we wait.
func (w presence) needsTheGone(step chain.Step) bool {
	charter, voters := w.env.Charter, w.voter.Current().Votes().Voters(step)
	for i := range charter.Validators {
		if !w.hasPassed(i) && (i == w.env.Index || w.validators.Get(i) != nil || signedSince(w.voter, i, w.heights.Tip().Height)) {
			voters.Add(i)
		}
	}
	return !charter.IsQuorum(charter.Power(voters))
}

// proposerIsGone reports whether the proposer has no session with us or has long been silent, and we got
// this far without it. Were it only our link that is broken, and the quorum
// needed us both, its votes would have reached us through the others.
func (w presence) proposerIsGone() bool {
	index, lastVoted := w.heights.Current().Proposer(), w.heights.Tip().Height
	if w.voter.Current().Round() > 0 {
		lastVoted = w.heights.Current().Number()
	}
	return w.validators.IsLongAway(index) && !signedSince(w.voter, index, lastVoted)
}

// awaitsLiveVoter reports whether a wait for votes lacks that of a validator which we hear.
func (w presence) awaitsLiveVoter(t consensus.Timer) bool {
	step := chain.Prevote
	if t == consensus.Precommits {
		step = chain.Precommit
	}
	voters := w.voter.Current().Votes().Voters(step)
	return slices.ContainsFunc(w.validators.All(), func(p *peers.Peer) bool { return !voters.Has(p.Index()) && w.validators.IsLive(p) })
}
