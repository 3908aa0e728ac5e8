package traffic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// HarborLoad is Harbor's usual load, in MB a second. Another load scales every rate alike.
const HarborLoad = 30

// Class is a kind of post in Harbor's traffic. Tidewater's posts have none.
type Class string

// The classes of Harbor's posts.
const (
	Small   Class = "small"   // one blob, with a median of 2 KiB
	Batch   Class = "batch"   // one to six full blobs
	Payload Class = "payload" // 1 to 16 MiB
)

// Classes lists them, smallest first.
var Classes = []Class{Small, Batch, Payload}

// LargestBatch is how many blobs a [Batch] has at most.
const LargestBatch = 6

const (
	medianSmall, largestSmall    = 2 << 10, 32 << 10
	meanSmall                    = 3350 // of that log-normal distribution, whose sigma is 1
	leastPayload, largestPayload = 1 << 20, 16 << 20
	meanBatch, meanPayload       = (1 + LargestBatch) * chain.MaxBlobSize / 2, (leastPayload + largestPayload) / 2
)

// source is the senders of one class.
type source struct {
	class    Class
	prefix   string // of their namespaces
	senders  int
	rate     float64 // posts a second of them all, at [HarborLoad]
	meanSize int
	size     func(*rand.Rand) int
}

// harborSources send 20, 9 and 1 MB a second. The large rollup comes first, so that it is the busiest sequencer.
var harborSources = []source{
	{Payload, "large", 1, 20e6 / meanPayload, meanPayload, payloadSize(largestPayload)},
	{Batch, "rollup", 30, 9e6 / meanBatch, meanBatch, func(r *rand.Rand) int { return (1 + r.IntN(LargestBatch)) * chain.MaxBlobSize }},
	{Small, "app", 200, 300, meanSmall, func(r *rand.Rand) int {
		// With fewer bytes, two posts of a run might be the same.
		return int(min(max(16, medianSmall*math.Exp(r.NormFloat64())), largestSmall))
	}},
}

// HarborSenders lists Harbor's senders, in the order of [Post.Sequencer].
func HarborSenders() (all []Sender) {
	for _, s := range harborSources {
		for rank := range s.senders {
			name := chain.Namespace(fmt.Sprintf("%s-%03d", s.prefix, rank))
			all = append(all, Sender{Namespace: name, Class: s.class, Posts: s.rate * zipfPart(rank, s.senders), Size: s.meanSize})
		}
	}
	return all
}

// Burst is a while in which posts come faster.
type Burst struct {
	Name       string
	At, Length time.Duration
	Factor     float64
	Only       Class // empty for every class
}

// Bursts are the kinds of burst that Harbor has, each at time zero.
var Bursts = []Burst{
	{Name: "double", Length: 10 * time.Second, Factor: 2},
	{Name: "small", Length: 10 * time.Second, Factor: 3, Only: Small},
	{Name: "spike", Length: 250 * time.Millisecond, Factor: 12},
}

// Mix scales Harbor's traffic.
type Mix struct {
	Load           float64 // MB a second
	LargestPayload int     // bytes; 16 MiB if zero
	SmallFactor    float64 // multiplies the rate of the small posts, if it is not zero
}

// ValidLargestPayload reports whether a [Mix] can have payloads of up to so many bytes.
func ValidLargestPayload(bytes int) bool { return bytes >= leastPayload && bytes <= largestPayload }

// adjust keeps the large rollup's bytes a second, whatever the size of its payloads.
func (m Mix) adjust(s source) source {
	switch s.rate = s.rate * m.Load / HarborLoad; {
	case s.class == Payload && m.LargestPayload != 0:
		s.meanSize, s.size = (leastPayload+m.LargestPayload)/2, payloadSize(m.LargestPayload)
		s.rate *= meanPayload / float64(s.meanSize)
	case s.class == Small && m.SmallFactor != 0:
		s.rate *= m.SmallFactor
	}
	return s
}

func payloadSize(largest int) func(*rand.Rand) int {
	return func(r *rand.Rand) int { return leastPayload + r.IntN(largest-leastPayload+1) }
}

// Harbor is the schedule from one time to another. The bursts must be in order and apart.
//
// Small posts and batches are Poisson arrivals from senders with Zipf shares. The large
// rollup makes its bytes at an even rate, and posts each payload when it is full.
func (m Mix) Harbor(seed uint64, from, to time.Duration, bursts ...Burst) (posts []Post) {
	senders, first := HarborSenders(), 0
	for i, s := range harborSources {
		random, s := rand.New(rand.NewPCG(seed, harborStreams+uint64(i))), m.adjust(s)
		for calm := from; ; {
			size, gap := s.size(random), random.ExpFloat64()
			if s.class == Payload {
				gap = float64(size) / float64(s.meanSize)
			}
			calm += time.Duration(min(gap/s.rate, 1e9) * float64(time.Second))
			at, sender := hastened(calm, s.class, bursts), first+zipf(random, s.senders)
			if at >= to {
				break
			}
			posts = append(posts, Post{at, sender, senders[sender].Namespace, size, s.class, random.Uint64()})
		}
		first += s.senders
	}
	slices.SortStableFunc(posts, func(a, b Post) int { return cmp.Compare(a.At, b.At) })
	return posts
}

// hastened returns when a post is due, given when it would be without the bursts.
func hastened(at time.Duration, class Class, bursts []Burst) time.Duration {
	for _, b := range bursts {
		if at > b.At && (b.Only == "" || b.Only == class) {
			within := min(float64(at-b.At), b.Factor*float64(b.Length))
			at -= time.Duration(within - within/b.Factor)
		}
	}
	return at
}
