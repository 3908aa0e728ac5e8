package client

import (
	"sync"
	"time"
)

const (
	// leastUnderWay is how many pieces of a payload any link is given at once: two blocks of the default size.
	leastUnderWay = 12
	// batchTime is how long a batch should take at most. A node waits over twice as long for an upload.
	batchTime = 8 * time.Second
)

// uplink learns how many pieces of a payload may be under way at once. More would share the link until none arrived in time.
// It goes by answers, since a body that has been written may drain from a buffer unseen. A nil uplink has no limit.
type uplink struct {
	mu     sync.Mutex
	pieces int
}

func (u *uplink) limit(wanted int) int {
	if u == nil {
		return wanted
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return min(wanted, max(u.pieces, leastUnderWay))
}

// note takes how long a batch took beside so many pieces in all. A quick one may have left the link idle, so only a slow one lowers the limit.
func (u *uplink) note(pieces int, took, interval time.Duration) {
	if u == nil {
		return
	}
	took -= 2 * max(0, interval-time.Second) // That much may have been the wait for a slow block.
	u.mu.Lock()
	defer u.mu.Unlock()
	if carried := int(time.Duration(pieces) * batchTime / max(took, time.Millisecond)); carried > u.pieces || took > batchTime {
		u.pieces = carried
	}
}
