package blobs

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// A row is first dealt to a spareDivisor'th more relays than it needs: 85 of 119.
	spareDivisor = 16
	// After a validator was short, rows are dealt to all for a pause of leastPause to mostPause heights. It is four times
	// the last, and a quarter of that for each calmHeights since that ended. So a false alarm costs little, and mute relays delay few heights.
	leastPause, mostPause, calmHeights = 8, 512, 64
)

// dial saves the bytes that would only make up for mute relays, while none is. A proposer deals each thinly
// coded row to just enough relays, in rotation, and keeps the other shards. A validator that stays short
// tells everybody. The proposer then deals the rest, and for a while all proposers deal to all.
//
// The claim needs no proof, since a false one only brings back the parity that the honest relays need anyway.
type dial struct {
	next      int    // the validator with which the next row's relays begin
	fullUntil uint64 // the height from which relays are spared again
	pause     uint64 // the latest, in heights
	reported  uint64 // the last height at which we have said that we are short
}

// fall has rows dealt to all from a height on. Reports during a pause only prolong it.
func (d *dial) fall(height uint64) {
	if height >= d.fullUntil {
		d.pause = min(max(leastPause, 4*d.pause>>(2*((height-d.fullUntil)/calmHeights))), mostPause)
	}
	d.fullUntil = height + d.pause
}

// spare returns the relays that one of our rows can do without for now. Those that seem dead or slow count for nothing,
// and neither does the next proposer, whose link is busy with its own turn.
func (sp *Spreader) spare(s *spread, d *deal) (spared chain.Set) {
	if s.height < sp.dial.fullUntil || !shard.IsThin(sp.env.Charter, s.round, d.label.Row) {
		return nil
	}
	var chosen chain.Set
	count, lacking := len(sp.env.Charter.Validators), d.layout.Needed+max(1, d.layout.Needed/spareDivisor)
	for range count {
		i := sp.dial.next
		if p := sp.validators.Get(i); i != sp.env.Index && i != sp.heights.Next().Proposer() && p != nil && sp.validators.KeepsUp(p) {
			first, end := d.layout.Owned(i)
			chosen.Add(i)
			lacking -= end - first
		}
		if sp.dial.next = (i + 1) % count; lacking <= 0 {
			break
		}
	}
	for i := range count {
		if lacking <= 0 && !chosen.Has(i) {
			spared.Add(i)
		}
	}
	return spared
}

// OnShort takes another validator's word that it is short, and deals what we have kept back.
func (sp *Spreader) OnShort(m *wire.Short) {
	height := sp.heights.Current().Number()
	if m.Height < height-1 || m.Height > height+1 { // Whoever is that far off has other reasons to be short.
		return
	}
	sp.dial.fall(height)
	for _, s := range sp.spreads {
		for _, d := range s.deals {
			for i := range d.spared.All() {
				if p := sp.validators.Get(i); p != nil && i != sp.env.Index {
					sp.send(d, p)
				}
			}
			d.spared = nil
		}
	}
}

// reportIfShort says so, once in a height, if a thinly coded row is incomplete and no shard has come for a while.
// Liars can keep shards coming, so it is also enough that the honest half of the row has long been here.
func (sp *Spreader) reportIfShort() {
	h, charter := sp.heights.Current(), sp.env.Charter
	if h.Round() > 0 || sp.dial.reported == h.Number() || charter.BlockBytes <= shard.SmallBlock || sp.heights.Behind() {
		return
	}
	s := sp.open(h, 0)
	for _, d := range s.deals {
		if d.assembly == nil || d.assembly.Short() == 0 || !shard.IsThin(charter, 0, d.label.Row) {
			continue
		}
		quiet := !s.lastShard.IsZero() && sp.checker.isIdle() && sp.env.DueOrWake(s.lastShard.Add(sp.env.Stretch(2*timing.Delay(0))))
		if quiet || !d.halfAt.IsZero() && sp.env.DueOrWake(d.halfAt.Add(sp.env.Stretch(2*timing.Delay(0)+timing.Spreading(charter, sp.SpreadBytes())))) {
			sp.dial.reported = h.Number()
			sp.dial.fall(h.Number())
			sp.validators.Broadcast(&wire.Short{Height: h.Number()})
			sp.env.Logger.Info("short of shards, so proposers will deal to every relay", "height", h.Number())
			return
		}
	}
}
