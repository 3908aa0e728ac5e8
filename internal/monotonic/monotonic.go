// Package monotonic gives times that no step of the wall clock can move. Every budget, ban and deadline of a node uses them.
//
// [time.Now] is not enough, because it leaves out its reading of the monotonic clock while the wall clock is past March 2157.
// A time source that is wrong by one NTP era gives such a date, and whatever was timed meanwhile would then lie 136 years ahead.
package monotonic

import (
	"sync/atomic"
	"time"
)

// longestRun is how long a process can count from its origin, at least.
const longestRun = 10 * 365 * 24 * time.Hour

// origin is the first time of this process that had a monotonic reading to count from.
var origin atomic.Pointer[time.Time]

// Ready reports whether [Now] is monotonic. That is so for good once the wall clock has shown a date before 2147.
func Ready() bool {
	if origin.Load() == nil {
		now := time.Now()
		if end := now.Add(longestRun); end != end.Round(0) { // Rounding removes the monotonic reading, if there is one.
			origin.CompareAndSwap(nil, &now)
		}
	}
	return origin.Load() != nil
}

// Now returns a time to measure with. [time.Since], [time.Until] and deadlines take it like any other, but its date means nothing.
// Until [Ready] it is [time.Now].
func Now() time.Time {
	if !Ready() {
		return time.Now()
	}
	from := *origin.Load()
	return from.Add(time.Since(from))
}

// UntilBeat returns how long it is until the process has run for a multiple of a period.
// Chores that sleep so long share their wake-ups, each of which costs more than most chores.
func UntilBeat(period time.Duration) time.Duration {
	if !Ready() {
		return period
	}
	return period - time.Since(*origin.Load())%period
}
