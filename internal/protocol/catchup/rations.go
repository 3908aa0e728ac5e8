package catchup

import (
	"maps"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// rationEvery holds all rations together to one reply in that time, which is about 5 Mbit/s.
const rationEvery = 2 * time.Second

// rations is the replies that a validator spares for the followers that it leaves to the others, since it cannot
// see whether their neighbours serve them. Each that keeps asking has one appointment at a time, so asking more often earns nothing.
type rations struct {
	due  map[chain.PublicKey]time.Time
	last time.Time // the latest appointment
}

// take reports whether a follower's appointment has come. One that has none gets one, no sooner than it could have found other neighbours.
func (r *rations) take(key chain.PublicKey, now time.Time) bool {
	isMissed := func(_ chain.PublicKey, due time.Time) bool { return now.Sub(due) > time.Minute }
	if due, ok := r.due[key]; ok && !isMissed(key, due) {
		if now.Before(due) {
			return false
		}
		delete(r.due, key)
		return true
	}
	if maps.DeleteFunc(r.due, isMissed); r.due == nil {
		r.due = map[chain.PublicKey]time.Time{}
	}
	r.last = now.Add(max(timing.RepairWithin, r.last.Add(rationEvery).Sub(now)))
	r.due[key] = r.last
	return false
}
