package replica

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// givesUpOnProposal waits longer if the quorum cannot do without the proposer. No later
// round could then end before it wakes, and our nil prevote alone would fail this one.
func (v *validator) givesUpOnProposal() bool {
	deadline := v.proposalDeadline()
	return v.reached(deadline) && (!v.needsProposer() || v.reached(deadline.Add(2*consensus.SealTimeout(v.ballot.Round()))))
}

// needsProposer reports whether the proposer is live, and the others that are do not make a quorum.
func (v *validator) needsProposer() bool {
	var others chain.Set
	others.Add(v.index)
	proposerLives := false
	for _, p := range v.fellows {
		if p.validator == v.proposerAt(v.now) {
			proposerLives = v.isLive(p)
		} else if v.isLive(p) {
			others.Add(p.validator)
		}
	}
	return proposerLives && !v.genesis.IsQuorum(v.genesis.Power(others))
}

// proposalDeadline moves back each time that the proposer shows progress, and
// forward if its session ends: a process that dies closes its sockets at once.
func (v *validator) proposalDeadline() time.Time {
	number, s, began := v.ballot.Round(), v.now.streams.Current(), v.round.began
	sealWait := consensus.SealTimeout(number)
	if v.round.secondHand {
		sealWait *= 2 // The rest of it will have to be asked for too.
	}
	switch {
	case s.Seal != nil:
		return latest(v.sealDue(), v.round.sealSeen).Add(sealWait)
	case !v.round.proposerLost.IsZero():
		return v.round.proposerLost.Add(consensus.OpenTimeout(number) / 2)
	case s.Opened():
		// The proposer's clock may be behind ours by the whole bound.
		return v.sealDue().Add(max(sealWait, v.genesis.ClockBound.Duration+sealWait/2))
	case v.proposerIsGone():
		return began.Add(consensus.OpenTimeout(number) / 8)
	}
	return began.Add(max(consensus.OpenTimeout(number), v.ballot.due.Sub(began)/3))
}

// proposerIsGone reports whether we have no session with the proposer, and got
// this far without it. Were it only our link that is broken, and the quorum
// needed us both, its votes would have reached us through the others.
func (v *validator) proposerIsGone() bool {
	proposer, lastVoted := v.proposerAt(v.now), v.tip.Height
	if v.ballot.Round() > 0 {
		lastVoted = v.now.number
	}
	return proposer != v.index && v.fellow(proposer) == nil && v.signer.Witnessed(proposer).Height < lastVoted
}

// sealDue returns by when an honest proposer seals the current stream. A full
// one is due sooner, but not before its last part: until then it had room.
func (v *validator) sealDue() time.Time {
	due := v.ballot.due
	if parts := len(v.now.streams.Current().Parts); parts == v.genesis.MaxBlobs && v.round.partSeen.Before(due) {
		due = latest(v.round.partSeen, due.Add(v.genesis.Due(v.tip, parts).Sub(v.genesis.Due(v.tip, 0))))
	}
	return latest(v.round.began, due)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
