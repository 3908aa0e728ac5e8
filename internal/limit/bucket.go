// Package limit has the three tools from which a node builds its limits: the token [Bucket], the
// [Backoff] and the taking of [Turns].
//
// They are plain data whose zero values are ready for use. They read no clock and take no lock:
// the caller passes in the time, which must not go backwards, and the settings, which must be
// the same at every call.
package limit

import "time"

// Bucket is a token bucket whose tokens are time. It earns one second in each second, up to a
// capacity, and the cost of a thing is how long it takes to earn. To allow 20 requests a second
// and 5 at once, use a cost of 50 ms and a capacity of 250 ms.
//
// In any period, the costs that [Bucket.Take] accepts add up to at most the period plus the capacity.
// The zero value is full. To try a charge and perhaps undo it, work on a copy.
type Bucket struct{ fullAt time.Time }

// Take spends a cost if the bucket holds that much, and reports whether it did.
func (b *Bucket) Take(now time.Time, cost, capacity time.Duration) bool {
	if b.Spent(now)+cost > capacity {
		return false
	}
	b.Charge(now, cost)
	return true
}

// Charge spends a cost even if that leaves the bucket in debt. A negative cost is a refund, which
// can fill the bucket but not overfill it.
func (b *Bucket) Charge(now time.Time, cost time.Duration) {
	b.fullAt = now.Add(b.Spent(now) + cost)
}

// Spent returns how far the bucket is from full.
func (b Bucket) Spent(now time.Time) time.Duration { return max(0, b.fullAt.Sub(now)) }

// ReadyAt returns the time from which [Bucket.Take] accepts a cost that is within the capacity.
// It may be long past. For a cost of zero it is when the bucket is out of debt.
func (b Bucket) ReadyAt(cost, capacity time.Duration) time.Time {
	return b.fullAt.Add(cost - capacity)
}
