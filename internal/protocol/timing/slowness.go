package timing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// UsualCommit is how long a block that is due may take to be committed on a network that is not slow. It is
	// four times the [Delay] of round 0: for its last blobs to reach the proposer, and then the others, and for each vote.
	UsualCommit = 500 * time.Millisecond
	// agreeing is how many heights in a row must have been slower than the estimate for it to rise.
	agreeing = 3
	// MaxSlowness is the most by which slow heights stretch a wait, and so what a dead proposer can cost where disks are fast.
	MaxSlowness = 16
)

// Slowness is a validator's estimate of how many times longer than usual the network takes, because
// cores, links or disks are short. Every wait that ends in a nil vote or in a request is stretched by
// it, since both make more work just when there is too much. The zero value stretches nothing.
//
// It is measured from when a block is due to its commit. An honest proposer's block takes as long as the
// honest validators need. A lying proposer can delay its own, and an outage delays one. So the estimate rises only
// as far as the last three heights all agree, and by half at most. It falls as soon as two of them do.
//
// Slow disks can keep every height from ending, so the [Disk] counts by itself.
type Slowness struct {
	Disk  Disk
	Loans Loans

	recent   [agreeing]time.Duration // newest first
	estimate time.Duration
}

// Observe takes the time from when a block was due to its commit.
func (s *Slowness) Observe(took time.Duration) {
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = took
	sorted := s.recent
	slices.Sort(sorted[:])
	least, median, old := sorted[0], sorted[agreeing/2], max(s.estimate, UsualCommit)
	s.estimate = min(max(old, least), median, old*3/2, MaxSlowness*UsualCommit)
	s.Loans.mean = min(s.Loans.mean*9/8, UsualCommit) // Old answers must stop counting.
}

// Factor returns the estimate, which is at least 1.
func (s Slowness) Factor() float64 {
	return max(s.Disk.Factor(), float64(s.estimate)/float64(UsualCommit))
}

// AffordsPulses reports whether the next height's proposer is to send heartbeats. They would only add to a shortage, so that goes by the last height alone.
func (s Slowness) AffordsPulses() bool { return isUnder(s.recent[0], 2*UsualCommit) }

// ExpectsPulses reports whether the present proposer will have found so during the last height, though it has timed the one before for itself.
func (s Slowness) ExpectsPulses() bool {
	return isUnder(s.recent[0], 2*UsualCommit) && isUnder(s.recent[1], UsualCommit*3/2)
}

// isUnder is false for a height that has not been timed.
func isUnder(took, limit time.Duration) bool { return took > 0 && took < limit }

// IsSevere reports whether the network takes twice as long as usual. It is then better to save work than to save time.
// That is not so if [Loans.ArePrompt]. Stripes, small rows and loans are just what makes up for lost packets.
func (s Slowness) IsSevere() bool { return s.Factor() >= 2 && !s.Loans.ArePrompt() }

// Stretch returns how long to wait in place of a duration that suits a network that is not slow.
func (s Slowness) Stretch(usual time.Duration) time.Duration {
	return time.Duration(float64(usual) * s.Factor())
}

// Loans is how long neighbours have lately taken to lend a shard that was late.
type Loans struct{ mean time.Duration }

// Observe takes the time of one.
func (l *Loans) Observe(took time.Duration) { l.mean = (cmp.Or(l.mean, took) + took) / 2 }

// ArePrompt reports whether neighbours have lately lent shards at once. Cores and links then have room, and only far connections are slow.
func (l Loans) ArePrompt() bool { return l.mean > 0 && l.mean <= Jitter }
