package timing

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// firstCapacity is assumed until blocks have shown otherwise. Its shards leave a link of 100 Mbit/s in a second.
	firstCapacity = 48 * chain.MaxBlobSize
	// leastCapacity keeps a block worth its votes, which cost the same whatever it holds.
	leastCapacity = 6 * chain.MaxBlobSize
)

// Capacity is a validator's estimate of the largest block that the network commits in good time. The
// genesis may allow far more, and a block that is far too large is lost in round after round. The zero value is ready for use.
//
// It is a congestion window. A block that is on time shows that up to twice its size is worth trying. One that
// is late shows what would have been on time, but that counts only if three in a row were, since a liar can delay its own.
type Capacity struct {
	shown [agreeing]int // by the last heights, newest first; zero before the first
}

// Observe takes the size of a block, and the time from when it was due to its commit.
func (c *Capacity) Observe(g *chain.Genesis, bytes int, took time.Duration) {
	target := max(g.BlockInterval.Duration, time.Second) * 3 / 2
	shown := int(float64(bytes) * float64(target) / float64(max(took, target/2)))
	if took <= target {
		shown = max(shown, c.Bytes(0))
	}
	copy(c.shown[1:], c.shown[:])
	c.shown[0] = max(shown, leastCapacity)
}

// Bytes returns how many bytes of blobs a proposer should put into a block. Each lost round halves that, so that a height which began too boldly ends.
func (c *Capacity) Bytes(round int) int {
	bytes := slices.Max(c.shown[:])
	if bytes == 0 {
		bytes = firstCapacity
	}
	return max(bytes>>round, leastCapacity)
}
