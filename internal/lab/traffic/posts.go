// Package traffic says what the rollups of Tidewater and of Harbor ask of the chain, and when.
//
// It only draws numbers from a seed, so many machines can each play their share
// of one schedule without talking to each other.
package traffic

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Sequencers is how many rollups post in Tidewater's traffic.
const Sequencers = 40

const (
	burstShare         = 0.2 // of arrivals
	minBurst, maxBurst = 2, 6
	fullShare          = 0.9 // of blobs
	postsPerArrival    = 1 - burstShare + burstShare*(minBurst+maxBurst)/2
)

// Post is what a sequencer sends at once: one blob, unless its class says otherwise.
type Post struct {
	At        time.Duration // since the run began
	Sequencer int           // 0 is the busiest
	Namespace chain.Namespace
	Size      int // of all its bytes
	Class     Class
	content   uint64
}

// Bytes makes the post's bytes. A new salt gives the same schedule new bytes, so
// that a chain does not take a second run for retries of the first.
func (p Post) Bytes(salt uint64) []byte {
	data := make([]byte, p.Size)
	_, _ = rand.NewChaCha8(chain.Sum(fmt.Append(nil, salt, p.content))).Read(data) // It cannot fail.
	return data
}

// Blobs is [Post.Bytes], cut into blobs.
func (p Post) Blobs(salt uint64) (blobs []chain.Blob) {
	for data := range slices.Chunk(p.Bytes(salt), chain.MaxBlobSize) {
		blob, _ := chain.NewBlob(data) // Its size is valid.
		blobs = append(blobs, blob)
	}
	return blobs
}

// Blob is [Post.Bytes] for a post of one blob.
func (p Post) Blob(salt uint64) chain.Blob { return p.Blobs(salt)[0] }

// Sender is a sequencer or an application, and what it sends on average.
type Sender struct {
	Namespace chain.Namespace
	Class     Class
	Posts     float64 // in proportion to the other senders'
	Size      int     // of a post
	Ordered   bool    // Its posts are the records of an ordered namespace.
}

// TidewaterSenders lists Tidewater's sequencers, in the order of [Post.Sequencer].
func TidewaterSenders() (all []Sender) {
	for sequencer := range Sequencers {
		all = append(all, Sender{Namespace: namespaceOf(sequencer), Posts: PartOf(sequencer), Size: chain.MaxBlobSize})
	}
	return all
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
				if !yield(Post{at, sequencer, namespaceOf(sequencer), size, "", random.Uint64()}) {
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
			if !yield(Post{at, random.IntN(Sequencers), FloodNamespace, chain.MaxBlobSize, "", random.Uint64()}) {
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
		for yield(Post{0, sequencer, namespaceOf(sequencer), chain.MaxBlobSize, "", random.Uint64()}) {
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
func PartOf(sequencer int) float64 { return zipfPart(sequencer, Sequencers) }

// zipfPart returns how often [zipf] draws a rank.
func zipfPart(rank, n int) float64 {
	var total float64
	for other := range n {
		total += 1 / float64(other+1)
	}
	return 1 / float64(rank+1) / total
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
	harborStreams = 1 << 32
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
