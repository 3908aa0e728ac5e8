package blobs

import (
	"slices"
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

// watch counts a relay as absent if it is away, or owes us a shard of a late row and has been silent since half of that came. It stays so until it is heard.
func (a *absent) watch(sp *Spreader) {
	if sp.env.Charter.BlockBytes <= shard.SmallBlock {
		return
	}
	s, late := a.lateRow(sp)
	if due := a.lookedAt.Add(timing.Jitter); sp.env.Now().Before(due) {
		if late != nil {
			sp.env.WakeAt(due)
		}
		return
	}
	before, v := a.Set, sp.validators
	a.Set, a.lookedAt = nil, sp.env.Now()
	for i := range sp.env.Charter.Validators {
		if v.IsAway(i) || before.Has(i) && v.IsSilentSince(i, a.grewAt) {
			a.Add(i)
		}
	}
	// Any other relay may be silent because it has nothing for us. The turn of each that is added passes to another, which may be silent too.
	for count := -1; late != nil && a.Len() > count; {
		senders := sp.sendersTo(sp.env.Index, s, late)
		count = a.Len()
		for i := range sp.env.Charter.Validators {
			if (senders == nil || senders.Has(i)) && !late.relays.Has(i) && v.IsSilentSince(i, late.halfAt) {
				a.Add(i)
			}
		}
	}
	if slices.ContainsFunc(slices.Collect(a.All()), func(i int) bool { return !before.Has(i) }) {
		a.grewAt = sp.env.Now()
		a.standIn(sp)
	}
}

// lateRow returns the thin row that was the last to get half of its shards, among those whose rest is overdue by now.
// It is of the current height, since the shards of later ones give way and may well be late.
func (*absent) lateRow(sp *Spreader) (of *spread, late *deal) {
	for _, s := range sp.spreads {
		if s.height != sp.heights.Current().Number() || sp.isOver(s.height, s.round) {
			continue
		}
		for _, d := range s.deals {
			if d.isThin && !d.halfAt.IsZero() && (late == nil || d.halfAt.After(late.halfAt)) && sp.lacks(d) && sp.env.DueOrWake(d.halfAt.Add(sp.env.Stretch(timing.Delay(0)))) {
				of, late = s, d
			}
		}
	}
	return of, late
}

// standIn sends our shards of the open rows to those for whom the turn has passed to us.
func (*absent) standIn(sp *Spreader) {
	for _, s := range sp.spreads {
		for _, d := range s.deals {
			if d.spare.Len() == 0 || sp.isOver(s.height, s.round) {
				continue
			}
			for _, p := range sp.validators.All() {
				if i := p.Index(); i != s.proposer && d.spare.Has(i) && !sp.takeTurns(i, s, d, allBut(sp.env.Index)) {
					d.spare.Remove(i)
					sp.send(d, p)
				}
			}
		}
	}
}
