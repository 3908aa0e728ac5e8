package traffic

import (
	"iter"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

func take(schedule iter.Seq[Post], n int) (posts []Post) {
	for post := range schedule {
		if posts = append(posts, post); len(posts) == n {
			break
		}
	}
	return posts
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got/want-1) > 0.05 {
		t.Errorf("%s is %.4f, want %.4f", what, got, want)
	}
}

func TestTidewaterHasItsStatedShape(t *testing.T) {
	const n = 400_000
	posts := take(Tidewater(1, 3), n)
	var full, bursts float64
	var shares [Sequencers]float64
	arrivals := map[time.Duration]int{}
	for _, post := range posts {
		shares[post.Sequencer]++
		arrivals[post.At]++
		if post.Size == chain.MaxBlobSize {
			full++
		}
	}
	for _, size := range arrivals {
		if size > 1 {
			bursts++
		}
	}
	near(t, "the rate", n/posts[n-1].At.Seconds(), 3)
	near(t, "the share of full blobs", full/n, 0.9)
	near(t, "the share of bursts", bursts/float64(len(arrivals)), 0.2)
	for _, rank := range []int{2, 3, 10, 40} {
		near(t, "the busiest sequencer against another", shares[0]/shares[rank-1], float64(rank))
	}
}

func TestSeedFixesTheScheduleAndSaltTheBytes(t *testing.T) {
	posts := take(Tidewater(7, 3), 50)
	if !slices.Equal(posts, take(Tidewater(7, 3), 50)) || slices.Equal(posts, take(Tidewater(8, 3), 50)) {
		t.Error("the schedule does not follow the seed")
	}
	seen := map[chain.Hash]bool{}
	for _, post := range append(posts, take(Flood(7, 3), 50)...) {
		for _, salt := range []uint64{1, 1, 2} {
			seen[post.Blob(salt).Commitment()] = true
		}
	}
	if len(seen) != 200 {
		t.Errorf("100 posts with two salts gave %d different blobs", len(seen))
	}
}

func TestReadsFavourTheNewestAndReachTheOldest(t *testing.T) {
	const reads, recent, total = 200_000, 180, 2000
	reader, hits := NewReader(1), make([]float64, total)
	for range reads {
		hits[reader.Pick(recent, total)]++
	}
	near(t, "the newest blob against the one before", hits[total-1]/hits[total-2], 2)
	var cold float64
	for _, n := range hits[:total-recent] {
		cold += n
	}
	near(t, "the share of cold reads", cold/reads, coldShare*(total-recent)/total)
}
