package followtree

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxMisses is how many blocks in a row an upstream may leave us to fetch.
const maxMisses = 2

// delivery is how well our upstreams, the present one and those before, have fed us.
type delivery struct {
	joinedAt  time.Time // when the latest accepted us
	fedAt     time.Time // when a block last came from one
	fetchedAt time.Time // when the latest block was fetched; zero if it was fed
	excusedAt time.Time
	misses    int // blocks fetched in a row, without excuse

	starvedAt time.Time // when we last left a live upstream for its misses
	withheld  bool      // That one claimed to be fed and never sent us a block, which a lost packet does not explain.
}

// begin starts with a new upstream, which cannot send the whole of the stream under way.
func (d *delivery) begin(now time.Time) {
	d.joinedAt = now
	d.excuse(now)
	if d.starving() {
		d.misses = maxMisses - 1 // It must bring the first block that is not excused.
	}
}

func (d *delivery) excuse(now time.Time) { d.misses, d.excusedAt = 0, now }

func (d *delivery) noteBlock(fed bool, now time.Time) {
	if fed {
		d.misses, d.fetchedAt, d.fedAt = 0, time.Time{}, now
		return
	}
	d.fetchedAt = now
	if now.Sub(d.excusedAt) > timing.ExcuseFor {
		d.misses++
	}
}

func (d *delivery) noteStarvedBy(upstream *link, now time.Time) {
	d.starvedAt, d.withheld = now, upstream.claimsFed() && !d.fedAt.After(d.joinedAt)
}

// starving reports whether an upstream has starved us, and none has fed us since.
func (d *delivery) starving() bool { return d.starvedAt.After(d.fedAt) }
