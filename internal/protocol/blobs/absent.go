package blobs

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// absent is the relays that this validator does not hear, and so expects nobody to. Their turns pass to the next in line.
// Every relay misses them at about the same time, and so makes up for them a round trip before it could be asked.
// A wrong guess only has this validator send more shards.
type absent struct {
	chain.Set
	lookedAt, grewAt time.Time
}

// watch counts a relay as absent if it is away, or has been silent since half of a late row's shards came. It stays so until it is heard.
func (a *absent) watch(sp *Spreader) {
	if sp.env.Charter.BlockBytes <= shard.SmallBlock {
		return
	}
	lateSince := a.lateSince(sp)
	if due := a.lookedAt.Add(timing.Jitter); sp.env.Now().Before(due) {
		if !lateSince.IsZero() {
			sp.env.WakeAt(due)
		}
		return
	}
	before, hasGrown := a.Set, false
	a.Set, a.lookedAt = nil, sp.env.Now()
	for i := range sp.env.Charter.Validators {
		if v := sp.validators; v.IsAway(i) || v.IsSilentSince(i, lateSince) || before.Has(i) && v.IsSilentSince(i, a.grewAt) {
			a.Add(i)
			hasGrown = hasGrown || !before.Has(i)
		}
	}
	if hasGrown {
		a.grewAt = sp.env.Now()
		a.standIn(sp)
	}
}

// lateSince returns the last time at which half of the shards of a thin row had come, if the rest is overdue by now.
func (*absent) lateSince(sp *Spreader) (since time.Time) {
	for _, s := range sp.spreads {
		for _, d := range s.deals {
			if d.isThin && d.halfAt.After(since) && sp.lacks(d) && !sp.isOver(s.height, s.round) && sp.env.DueOrWake(d.halfAt.Add(sp.env.Stretch(timing.Delay(0)))) {
				since = d.halfAt
			}
		}
	}
	return since
}

// standIn sends our shards of the open rows to those for whom the turn has passed to us.
func (*absent) standIn(sp *Spreader) {
	for _, s := range sp.spreads {
		for _, d := range s.deals {
			if d.spare.Len() == 0 || sp.isOver(s.height, s.round) {
				continue
			}
			spare := sp.doWithout(s, d)
			for _, p := range sp.validators.All() {
				if i := p.Index(); i != s.proposer && d.spare.Has(i) && !spare.Has(i) {
					d.spare.Remove(i)
					sp.send(d, p)
				}
			}
		}
	}
}
