package order

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// slowCapacity is what leaves a link of 100 Mbit/s in a second as shards, and fastCapacity what a gigabit link carries in two.
	slowCapacity, fastCapacity = 48 * chain.MaxBlobSize, 1024 * chain.MaxBlobSize
	// leastCapacity keeps a block worth its votes, which cost the same whatever it holds.
	leastCapacity = 6 * chain.MaxBlobSize
	// lateBlocks is how many blocks in a row must be late for the capacity to fall, since a Byzantine node can delay its own.
	lateBlocks = 3
)

// Capacity returns how many bytes of blobs the network commits in good time, which is two intervals, or two seconds if that is more.
// The genesis may allow far more than the machines carry, and such a block would be lost in round after round.
//
// It is a congestion window, and comes from the committed headers alone. While blocks keep the pace it is up to twice their
// size, and it never falls for want of posts. Once they are late, it falls toward what would have been on time,
// but by no more than half in three blocks: Byzantine nodes can make a few late that hold nothing.
func (s *Shares) Capacity() int { return slices.Max(s.carried[:]) }

// CapacityIn returns how many bytes a round's proposer should put into its block. Each lost round halves that, so that a height which began too boldly ends.
func (s *Shares) CapacityIn(round int) int {
	return min(max(s.Capacity()>>round, leastCapacity), TurnBytes(s.charter))
}

// IntervalsWorth returns how many bytes of blobs the network commits in one interval. Posts that move further ahead of their blocks than a few of those only take its time.
func (s *Shares) IntervalsWorth() int { return max(s.Capacity()/2, leastCapacity) }

// IsFull reports whether the next block has no room to speak of: it weighs all that it may, has filled its turn up to the reserve, or was large and nearly late.
func (s *Shares) IsFull(h *chain.Header) bool {
	took, allowed := s.timeOf(h)
	size := chain.SizeOf(h.Blobs)
	return s.charter.IsFull(s.charter.WeightOf(h.Blobs)) || IsWide(s.charter) && size >= s.AheadBytes() || size >= leastCapacity && took > allowed*3/4 || s.keptHeadroom(h)
}

// IsBrisk reports whether the next block shows that posts reach proposers promptly: it has some, it came on time, and there is no backlog.
func (s *Shares) IsBrisk(h *chain.Header) bool {
	took, _ := s.timeOf(h)
	return len(h.Blobs) > 0 && took <= s.charter.LongestGap() && !s.HasBacklog()
}

// timeOf returns how long after its parent the next block was sealed, and how long is in good time.
func (s *Shares) timeOf(h *chain.Header) (took, allowed time.Duration) {
	if s.last != nil {
		took = h.Elapsed - s.last.Elapsed
	}
	return took, 2 * max(s.charter.BlockInterval.Duration, time.Second)
}

// noteCarried takes the next block. The time since its parent's seal went into that one's votes and this one's shards, so both sizes count.
func (s *Shares) noteCarried(h *chain.Header) {
	if s.last == nil {
		return
	}
	took, allowed := s.timeOf(h)
	mean := (chain.SizeOf(s.last.Blobs) + chain.SizeOf(h.Blobs)) / 2
	carried := int(float64(mean) * float64(allowed) / float64(max(took, allowed/2)))
	kept := s.Capacity()
	if took > allowed {
		kept /= 2
	}
	copy(s.carried[1:], s.carried[:])
	s.carried[0] = max(carried, kept, leastCapacity)
}
