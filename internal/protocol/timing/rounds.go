package timing

import "time"

// Every timeout grows with the round, so that some round is long enough for
// any network. Those for the proposal grow faster than the two for votes
// together, so that validators which enter a round late are in the end waited for.

// OpenTimeout is how long a round's proposer has to open its stream. It is
// short enough that the round after a dead proposer's still seals on time.
func OpenTimeout(round int) time.Duration { return grow(400, 150, round) }

// SealTimeout is how long the seal may take once it is due, and then again how
// long its blobs may.
func SealTimeout(round int) time.Duration { return grow(500, 250, round) }

// VoteTimeout is how long to wait for agreement once a quorum has voted.
func VoteTimeout(round int) time.Duration { return grow(300, 50, round) }

// MaxLateness is how old a fresh header may be on arrival, beyond the clock bound.
func MaxLateness(round int) time.Duration { return grow(1000, 500, round) }

func grow(baseMillis, stepMillis, round int) time.Duration {
	return time.Duration(baseMillis+stepMillis*round) * time.Millisecond
}
