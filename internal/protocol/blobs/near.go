package blobs

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/draft"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// nearPlaces returns, by validator, the further shards with which its region can rebuild a row after one crossing.
func (sp *Spreader) nearPlaces(d *deal) map[int][]int {
	extra, done := map[int][]int{}, map[string]bool{}
	for _, first := range sp.validators.All() {
		if done[first.Region] {
			continue
		}
		done[first.Region] = true
		members, lacking := sp.validators.Region(first.Region), d.layout.Needed+draft.Spare
		var others []*peers.Peer
		for _, p := range sp.validators.All() {
			if p.Region == first.Region || p.Near() && !draft.Alone {
				lacking--
			} else {
				others = append(others, p)
			}
		}
		for i, p := range others[:min(len(others), max(0, lacking))] {
			place, _ := d.layout.Owned(p.Index())
			to := members[i%len(members)].Index()
			extra[to] = append(extra[to], place)
		}
	}
	return extra
}

func (sp *Spreader) takeNear(s *spread, from int, m *wire.Shard) error {
	d, err := sp.admit(s, from, m.Label)
	if d == nil {
		return err
	}
	if from == s.proposer {
		var to []chain.PublicKey
		for _, p := range sp.validators.Region(sp.env.Self.Region) {
			if p.Index() != s.proposer {
				to = append(to, p.Key)
			}
		}
		sp.env.Send(m, to...)
	}
	if d.assembly.Lacks(m.Index) && d.layout.Owner(m.Index) != sp.env.Index {
		d.taken.Add(m.Index)
		sp.keep(s, d, m.Fragment)
	}
	return nil
}

func quick(layout shard.Layout, l wire.Label) shard.Layout {
	if l.Urgent && draft.Needed > 0 {
		layout.Needed = (layout.Total*draft.Needed + 99) / 100
	}
	return layout
}

// farFromBoth returns the validators that are neither in our region nor in the proposer's, unless those are the same.
func (sp *Spreader) farFromBoth(s *spread) (far chain.Set) {
	if proposer := sp.validators.Get(s.proposer); proposer != nil && !proposer.Near() {
		for _, p := range sp.validators.All() {
			if !p.Near() && p.Region != proposer.Region {
				far.Add(p.Index())
			}
		}
	}
	return far
}
