package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/lab/wan"
)

var (
	tidewaterValidators = flag.Int("tidewater", 30, "how many validators TestTheWaitInFiveRegions has")
	tidewaterSeconds    = flag.Int("tidewater-seconds", 60, "for how long that test posts")
	tidewaterSeed       = flag.Uint64("tidewater-seed", 1, "of that test's traffic")
)

// inFiveRegions spreads the nodes over the regions of package wan.
func (w *world) inFiveRegions() {
	w.realDistances = true
	for _, n := range w.nodes {
		n.contact.Region = wan.Regions[RegionOf(n.id)]
	}
	w.renewContacts()
}

func (w *world) renewContacts() {
	for _, n := range w.nodes {
		n.contacts = nil
		for _, v := range shuffled(w.fate, w.validators()) {
			n.contacts = append(n.contacts, v.contact)
		}
	}
}

func tidewaterPosts(seed uint64, rate float64, length time.Duration) (posts []traffic.Post) {
	for p := range traffic.Tidewater(seed, rate) {
		if p.At > length {
			break
		}
		posts = append(posts, p)
	}
	return posts
}

// postAsTidewater plays Tidewater's traffic at the followers, and returns the posts once all are saved.
func (w *world) postAsTidewater(seed uint64, rate float64, length time.Duration) []timedPost {
	return w.postTimed(seed, tidewaterPosts(seed, rate, length), length)
}

// idealWaits returns the waits in a chain without a network, which takes a block's worth at each tick, first come first served.
func (w *world) idealWaits(posts []timedPost) (waits []time.Duration) {
	tip, _ := w.witness.anchor(w.witness.height)
	tick, taken := (tip.Slot.Std().Sub(w.clock())+w.now)%w.interval, 0
	for _, p := range posts {
		for tick < p.due || taken == w.maxBlobs {
			tick, taken = tick+w.interval, 0
		}
		waits, taken = append(waits, tick-p.due), taken+1
	}
	return waits
}

// figures are those of some waits.
type figures struct{ mean, p50, p99 time.Duration }

func figuresOf(waits []time.Duration) (f figures) {
	waits = slices.Sorted(slices.Values(waits))
	for _, wait := range waits {
		f.mean += wait / time.Duration(len(waits))
	}
	rank := func(part float64) time.Duration { return waits[int(math.Ceil(part*float64(len(waits))))-1] }
	return figures{f.mean, rank(0.5), rank(0.99)}
}

func (f figures) String() string {
	return fmt.Sprintf("mean %.3f, p50 %.3f, p99 %.3f s", f.mean.Seconds(), f.p50.Seconds(), f.p99.Seconds())
}

// The limits are a little above what the test measures, so that a change which costs every post a hop shows.
func TestTheWaitInFiveRegions(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		t.Run(string(pace), func(t *testing.T) {
			t.Parallel()
			s := asMeasured(onLimitedMachines(*tidewaterValidators, 20))
			s.sharesDisks = true
			s.seed, s.pace, s.clockBound, s.retention = *tidewaterSeed, pace, 500*time.Millisecond, 20*time.Second
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.inFiveRegions()
				for _, n := range w.nodes {
					n.skew = 0
				}
				w.run(5 * time.Second)
				from := w.witness.height
				posts := w.postAsTidewater(*tidewaterSeed, 3, time.Duration(*tidewaterSeconds)*time.Second)
				ideal := figuresOf(w.idealWaits(posts))
				slices.SortFunc(posts, func(a, b timedPost) int { return int(b.wait() - a.wait()) })
				var waits []time.Duration
				for _, p := range posts {
					waits = append(waits, p.wait())
				}
				t.Logf("%d posts in %d blocks: %v; ideal: %v", len(posts), w.witness.height-from, figuresOf(waits), ideal)
				t.Logf("all: %s", describeStages(posts))
				t.Logf("the slowest twentieth: %s", describeStages(posts[:len(posts)/20]))
				limit := figures{mean: 750 * time.Millisecond, p99: 1500 * time.Millisecond}
				if pace == chain.Steady {
					limit = figures{mean: ideal.mean + 450*time.Millisecond, p99: ideal.p99 + 500*time.Millisecond}
				}
				if got := figuresOf(waits); got.mean > limit.mean || got.p99 > limit.p99 {
					t.Errorf("want a mean of %v and a p99 of %v at most", limit.mean, limit.p99)
				}
			})
		})
	}
}
