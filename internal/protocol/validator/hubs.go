package validator

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// A trial of votes through hubs, to measure what they would save while nothing fails. Each region's validators
// form groups, whose first member is the hub. Votes for a block in round 0 go only to the hubs and the coming proposers,
// and a hub sends each quorum to its group. A group whose hub fails has only the usual repair.
const groupSize = 8

// hubs returns all the other hubs, and our group if we are one.
func (v *Validator) hubs() (hubs, group []chain.PublicKey) {
	place, self := map[string]int{}, -1
	for i, validator := range v.env.Genesis.Validators {
		region := v.env.Self.Region
		if p := v.validators.Get(i); p != nil {
			region = p.Region
		} else if i != v.env.Index {
			continue
		}
		at := place[region]
		switch place[region]++; {
		case i == v.env.Index:
			self = at
		case at%groupSize == 0:
			hubs = append(hubs, validator.Key)
		case region == v.env.Self.Region && self >= 0 && at/groupSize*groupSize == self:
			group = append(group, validator.Key)
		}
	}
	return hubs, group
}

// sendThroughHubs reports whether it has sent one of our messages.
func (v *Validator) sendThroughHubs(m wire.Message) bool {
	votes, ok := m.(*wire.Votes)
	if !ok || votes.Votes[0].Round > 0 || votes.Votes[0].Digest.IsZero() || v.heights.Current().Number() < 4 {
		return false
	}
	hubs, group := v.hubs()
	if lock := v.voter.LockProof(); lock != nil && votes.Votes[0].Step == chain.Precommit {
		v.env.Send(&wire.Quorum{Proof: *lock}, group...)
	}
	to := slices.DeleteFunc(slices.Clone(v.validators.All()), func(p *peers.Peer) bool {
		return !slices.Contains(hubs, p.Key) && p.Index() != v.heights.Next().Proposer()
	})
	var keys []chain.PublicKey
	for _, p := range to {
		keys = append(keys, p.Key)
	}
	v.env.Send(m, keys...)
	return true
}
