package swarm

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A follower's patience grows with its neighbours' answers, in case it is slow itself. If its gateways show that it is not,
// it hedges: it asks every neighbour that claims a slice, and takes the first answer. That uses its idle downlink,
// where to be starved would use the validators' uplinks, which cannot carry a copy for each follower of a region.
// They can if blocks are small, and processor time is then scarcer than bytes.

// tricklesFrom is how long a neighbour's answers take if it trickles. Those of followers that are short of processor time take half as long.
const tricklesFrom = timing.IdleTick

// hedges reports whether most neighbours have lately trickled, and been twice as slow as a gateway, while the downlink has room.
func (f *fetcher) hedges(suppliers []*member) bool {
	if !timing.HasLargeBlocks(f.env.Charter) || f.env.Downlink.IsTight() || f.env.DownlinkLoad() > blobs.BusyLoad {
		f.hedgesUntil = time.Time{}
		return false
	}
	gateway, slow, all := timing.SearchEvery, 0, 0
	for _, m := range suppliers {
		if m.isGateway() && m.took > 0 {
			gateway = min(gateway, m.took)
		}
	}
	for _, m := range suppliers {
		if m.isNeighbour() && m.Near() && m.took > 0 {
			if all++; m.took > max(tricklesFrom, 2*gateway) {
				slow++
			}
		}
	}
	if 2*slow > all { // It outlasts the times in which starved followers queue at the gateways.
		f.hedgesUntil = f.env.Now().Add(timing.RoamEvery)
	}
	return f.env.Now().Before(f.hedgesUntil)
}

// shuffled returns the rows in an order by lot. Starved followers that all took the oldest slices from the gateways would have none to trade.
func (f *fetcher) shuffled(rows []*row) []*row {
	rows = slices.Clone(rows)
	f.env.Rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

// takesHedge reports whether a neighbour that is late may have one more request. It must have lately delivered.
func (m *member) takesHedge(now time.Time) bool {
	return m.isNeighbour() && m.took > 0 && now.Sub(m.usefulAt) < timing.LinkSilence && len(m.requests) < 2*hurry
}
