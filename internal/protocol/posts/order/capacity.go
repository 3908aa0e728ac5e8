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

// capacity is what the committed headers have shown of the network.
type capacity struct {
	carried [lateBlocks]int // by the last blocks, newest first
	proof   proof
}

func newCapacity(charter *chain.Charter) capacity {
	first := ProfileOf(charter).FirstCapacity
	c := capacity{carried: [lateBlocks]int{first}, proof: proof{turn: unlimited / 2}}
	if SealsAtOnce(charter) {
		c.proof.turn = min(first, chain.MaxPayloadSize)
	}
	return c
}

// Capacity returns how many bytes of blobs the network commits in good time, which is two intervals, or two seconds if that is more.
// The genesis may allow far more than the machines carry, and such a block would be lost in round after round.
//
// It is a congestion window, and comes from the committed headers alone. While blocks keep the pace it is up to twice their
// size, and it never falls for want of posts. Once they are late, it falls toward what would have been on time,
// but by no more than half in three blocks: Byzantine nodes can make a few late that hold nothing.
//
// Where blocks are sealed at once it is also no more than two of the turns that the network has proved: see [proof].
func (s *Shares) Capacity() int {
	return min(slices.Max(s.capacity.carried[:]), 2*s.capacity.proof.turn)
}

// CapacityIn returns how many bytes a round's proposer should put into its block. Each lost round halves that, so that a height which began too boldly ends.
func (s *Shares) CapacityIn(round int) int {
	return min(max(min(s.Capacity(), s.capacity.proof.turn)>>round, leastCapacity), TurnBytes(s.charter))
}

// IntervalsWorth returns how many bytes of blobs the network commits in one interval. Posts that move further ahead of their blocks than a few of those only take its time.
func (s *Shares) IntervalsWorth() int { return max(s.Capacity()/2, leastCapacity) }

// IsFull reports whether the next block has no room to speak of: it weighs all that it may, has filled its turn up to the reserve, or was large and nearly late.
func (s *Shares) IsFull(h *chain.Header) bool {
	took, allowed := s.timeOf(h)
	size := chain.SizeOf(h.Blobs)
	return s.charter.IsFull(s.charter.WeightOf(h.Blobs)) || IsWide(s.charter) && size >= s.AheadBytes() || size >= leastCapacity && took > allowed*3/4 || keptHeadroom(s.charter, s.registry(), h)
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
	latest := span{(chain.SizeOf(s.last.Blobs) + chain.SizeOf(h.Blobs)) / 2, took}
	s.capacity.proof.note(latest, allowed/2, TurnBytes(s.charter))
	kept := slices.Max(s.capacity.carried[:])
	if took > allowed {
		kept /= 2
	}
	copy(s.capacity.carried[1:], s.capacity.carried[:])
	s.capacity.carried[0] = max(latest.in(allowed, 2), kept, leastCapacity)
}

// span is the time between two seals, and the bytes that it went into.
type span struct {
	bytes int
	took  time.Duration
}

func meanOf(spans []span) (mean span) {
	for _, s := range spans {
		mean = span{mean.bytes + s.bytes/len(spans), mean.took + s.took/time.Duration(len(spans))}
	}
	return mean
}

// in returns how many bytes some time carries at that rate, but at most so many times the span's.
func (s span) in(d, most time.Duration) int {
	return int(float64(s.bytes) * float64(d) / float64(max(s.took, d/most)))
}

// provingSpans is how many heights show a rate. In fewer, the bytes that were dealt ahead would count for too much.
const provingSpans = 4

// proof keeps the turns of a chain that seals at once to what its network has carried in an interval. The links would carry larger ones
// no faster, small posts would wait behind them, and a validator that missed one would need seconds to catch up.
//
// A backlog's first turns are fetched and dealt before any header can show that they are too large. So the turn begins small, and
// never falls. Byzantine nodes can only delay its growth, or hasten it up to [TurnBytes].
type proof struct {
	turn  int
	spans [provingSpans]span // newest first
	best  int                // bytes in an interval, when the turn last grew for that
}

// note takes the next height. Lost packets or slow disks can make any take over an interval, and
// then only a larger turn carries more. So the turn also grows by a quarter for as long as that raises the rate.
func (p *proof) note(latest span, interval time.Duration, most int) {
	copy(p.spans[1:], p.spans[:])
	p.spans[0] = latest
	mean := meanOf(p.spans[:])
	rate := mean.in(interval, 4)
	if p.turn = max(p.turn, min(rate, most)); rate > p.best+p.best/8 {
		p.turn, p.best = max(p.turn, min(mean.bytes+mean.bytes/4, most)), rate
	}
}
