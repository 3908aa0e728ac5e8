package limit

import "time"

// Backoff gives the pauses between attempts that keep failing. Each is twice the one before, up to a longest.
//
// So a period holds at most log2(longest/first) + 2 more attempts than it would with the longest pause
// throughout, and once the trouble is over the next attempt is at most the longest pause away.
// The zero value has seen no failure. Assign it to start again.
type Backoff struct{ last time.Duration }

// Next returns the pause that follows one more failure.
func (b *Backoff) Next(first, longest time.Duration) time.Duration {
	b.last = min(max(first, 2*b.last), longest)
	return b.last
}
