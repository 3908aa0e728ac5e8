package timing

import "time"

const (
	// sampleTime is over how long a downlink's rate is taken. A busy peer's reply comes late but at once, and so shows a rate that fits it.
	sampleTime = IdleTick
	// A downlink is not told from silence below leastRate, and carries full replies in time from amplyFast on. Both are bytes a second.
	leastRate, amplyFast = 16 << 10, 2560 << 10
)

// Downlink finds out whether a node's link is much slower than its setting. All usual requests are overdue on such a link, and the
// copies that are then asked of other peers make them later still.
//
// A link counts as tight only after a late reply, and only at the best rate that it has lately shown. So silence changes nothing,
// and the next prompt peer undoes what one that trickles has done. The zero value has seen nothing.
type Downlink struct {
	isTight    bool
	best       [2]int // the highest rates of this [SyncTrial] and the last
	beganAt    time.Time
	sampledAt  time.Time
	downloaded uint64 // until then
}

// Sample must be told often how many bytes have come from all peers.
func (d *Downlink) Sample(now time.Time, downloaded uint64) {
	passed := now.Sub(d.sampledAt)
	if passed < sampleTime {
		return
	}
	if now.Sub(d.beganAt) > SyncTrial {
		d.best, d.beganAt = [2]int{0, d.best[0]}, now
	}
	d.Came(int(downloaded-d.downloaded), passed)
	d.sampledAt, d.downloaded = now, downloaded
}

// Came notes that some bytes have come within a time.
func (d *Downlink) Came(bytes int, within time.Duration) {
	d.best[0] = max(d.best[0], int(float64(bytes)/max(within, time.Millisecond).Seconds()))
	d.isTight = d.isTight && d.seemsTight()
}

// NoteLate is for a reply that has taken half of a [SyncTimeout] or more.
func (d *Downlink) NoteLate() { d.isTight = d.seemsTight() }

// IsTight reports whether requests must fit the link.
func (d *Downlink) IsTight() bool { return d.isTight }

func (d *Downlink) rate() int { return max(d.best[0], d.best[1]) }

func (d *Downlink) seemsTight() bool { return leastRate <= d.rate() && d.rate() < amplyFast }

// Fit returns some bytes, or those that a tight link carries in a quarter of a [SyncTimeout] if they are fewer.
func (d *Downlink) Fit(bytes int) int {
	if !d.isTight {
		return bytes
	}
	return min(bytes, int(float64(d.rate())*(SyncTimeout/4).Seconds()))
}

// Transit returns how long some bytes take over a tight link, and zero for any other. It has a bound, since liars can make an idle link seem tight.
func (d *Downlink) Transit(bytes int) time.Duration {
	if !d.isTight {
		return 0
	}
	return min(time.Duration(bytes)*time.Second/time.Duration(d.rate()), 2*SyncTimeout)
}
