package traffic

import (
	"math/rand/v2"
	"time"
)

const (
	// ReadRate is how many reads a second Tidewater's whole network serves.
	ReadRate = 200
	// HotWindow is the age up to which a blob counts as recent.
	HotWindow = time.Minute

	coldShare  = 0.1 // of reads
	scanLength = 32
)

// Reader decides when to read and which blob. It is not safe for concurrent use.
type Reader struct {
	random         *rand.Rand
	scan, scanLeft int
}

// NewReader returns a reader that draws from seed.
func NewReader(seed uint64) *Reader {
	return &Reader{random: rand.New(rand.NewPCG(seed, readStream))}
}

// Pause draws the time until the next read, at a mean rate of reads a second.
func (r *Reader) Pause(rate float64) time.Duration { return pause(r.random, rate) }

// Pick chooses among total blobs in chain order, of which the last recent ones
// are within [HotWindow]. Most reads take a recent blob, by Zipf's law with the
// newest first. The rest scan a run of blobs from anywhere. total must be positive.
func (r *Reader) Pick(recent, total int) int {
	if recent > 0 && r.random.Float64() >= coldShare {
		return total - 1 - zipf(r.random, recent)
	}
	if r.scanLeft == 0 {
		r.scan, r.scanLeft = r.random.IntN(total), scanLength
	}
	r.scan, r.scanLeft = (r.scan+1)%total, r.scanLeft-1
	return r.scan
}
