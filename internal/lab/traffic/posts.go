// Package traffic says what Tidewater's rollups ask of the chain, and when.
//
// It only draws numbers from a seed, so many machines can each play their share
// of one schedule without talking to each other.
package traffic

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Sequencers is how many rollups post.
const Sequencers = 40

const (
	burstShare         = 0.2 // of arrivals
	minBurst, maxBurst = 2, 6
	fullShare          = 0.9 // of blobs
	postsPerArrival    = 1 - burstShare + burstShare*(minBurst+maxBurst)/2
)

// Post is one blob that a sequencer sends.
type Post struct {
	At        time.Duration // since the run began
	Sequencer int           // 0 is the busiest
	Namespace chain.Namespace
	Size      int
	content   uint64
}

// Blob makes the post's bytes. A new salt gives the same schedule new bytes, so
// that a chain does not take a second run for retries of the first.
func (p Post) Blob(salt uint64) chain.Blob {
	data := make([]byte, p.Size)
	_, _ = rand.NewChaCha8(chain.Sum(fmt.Append(nil, salt, p.content))).Read(data) // It cannot fail.
	blob, err := chain.NewBlob(data)
	if err != nil {
		panic(err) // This package draws only valid sizes.
	}
	return blob
}

// Tidewater is the endless schedule of a mean rate of posts a second: Poisson
// arrivals, a fifth of them bursts of 2 to 6 posts, from sequencers with Zipf
// shares. Nine blobs in ten are full, and the rest are of any size.
func Tidewater(seed uint64, rate float64) iter.Seq[Post] {
	return func(yield func(Post) bool) {
		random := rand.New(rand.NewPCG(seed, tidewaterStream))
		var at time.Duration
		for {
			at += pause(random, rate/postsPerArrival)
			sequencer, posts := zipf(random, Sequencers), 1
			if random.Float64() < burstShare {
				posts = minBurst + random.IntN(maxBurst-minBurst+1)
			}
			for range posts {
				size := chain.MaxBlobSize
				if random.Float64() >= fullShare {
					size = 1 + random.IntN(chain.MaxBlobSize)
				}
				if !yield(Post{at, sequencer, namespaceOf(sequencer), size, random.Uint64()}) {
					return
				}
			}
		}
	}
}

// FloodNamespace is the namespace of every post of a [Flood].
const FloodNamespace chain.Namespace = "flood"

// Flood is the endless schedule of one greedy rollup: full blobs in Poisson
// arrivals, from the places of all the other sequencers.
func Flood(seed uint64, rate float64) iter.Seq[Post] {
	return func(yield func(Post) bool) {
		random := rand.New(rand.NewPCG(seed, floodStream))
		for at := pause(random, rate); ; at += pause(random, rate) {
			if !yield(Post{at, random.IntN(Sequencers), FloodNamespace, chain.MaxBlobSize, random.Uint64()}) {
				return
			}
		}
	}
}

// Backlog is the endless supply of full blobs of a sequencer that is behind. They
// are all due at once. A sequencer has a lane of every [Sequencers], to post side by side.
func Backlog(seed uint64, lane int) iter.Seq[Post] {
	return func(yield func(Post) bool) {
		random, sequencer := rand.New(rand.NewPCG(seed, backlogStreams+uint64(lane))), lane%Sequencers
		for yield(Post{0, sequencer, namespaceOf(sequencer), chain.MaxBlobSize, random.Uint64()}) {
		}
	}
}

// Namespaces lists every namespace that is posted in, the busiest sequencer's first.
func Namespaces() (all []chain.Namespace) {
	for sequencer := range Sequencers {
		all = append(all, namespaceOf(sequencer))
	}
	return append(all, FloodNamespace)
}

// PartOf returns the mean part of all posts that one sequencer makes.
func PartOf(sequencer int) float64 {
	var total float64
	for rank := range Sequencers {
		total += 1 / float64(rank+1)
	}
	return 1 / float64(sequencer+1) / total
}

func namespaceOf(sequencer int) chain.Namespace {
	return chain.Namespace(fmt.Sprintf("rollup-%02d", sequencer))
}

// One seed gives unrelated numbers to each kind of traffic.
const (
	tidewaterStream = iota
	floodStream
	readStream
	backlogStreams
)

// pause draws the time between two Poisson arrivals.
func pause(random *rand.Rand, rate float64) time.Duration {
	return time.Duration(random.ExpFloat64() / rate * float64(time.Second))
}

// zipf draws a rank below n with a weight of 1/(rank+1). The standard library's
// generator needs an exponent above 1, and a fixed n.
func zipf(random *rand.Rand, n int) int {
	for {
		// k comes with a weight of log(1+1/k), which rejection corrects to 1/k.
		k := math.Floor(math.Pow(float64(n+1), random.Float64()))
		if int(k) <= n && random.Float64()*k*math.Log1p(1/k) <= math.Ln2 {
			return int(k) - 1
		}
	}
}
