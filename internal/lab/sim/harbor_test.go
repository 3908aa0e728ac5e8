package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

var (
	harborValidators = flag.Int("harbor", 10, "how many validators TestAQuarterOfHarbor has")
	harborSeed       = flag.Uint64("harbor-seed", 1, "of its network and traffic")
	harborBurst      = flag.Float64("harbor-burst", 2, "how many times the load its burst has")
	harborSeconds    = flag.Int("harbor-seconds", 4, "how long its calm lasts")
	harborBurstFor   = flag.Int("harbor-burst-seconds", 4, "and its burst")
)

// quarter plays Harbor's traffic with a quarter of its bytes, on links and blocks that are a quarter as large.
type quarter struct {
	*clients
	entries []*node // The first is the large rollup's.
	waits   map[string][]time.Duration
	waiting int
	scale   int // 1, or 4 for the whole of Harbor
}

func aQuarterOfHarbor(validators, followers int, hasShares bool) scenario {
	s := asMeasured(onLimitedMachines(validators, followers))
	s.seed, s.pace, s.maxBlobs, s.blockBytes, s.bandwidth, s.retention = *harborSeed, chain.Eager, 1024, 16<<20, 31_250_000, 20*time.Second
	s.sharesDisks = true
	var writers []chain.PublicKey
	for i := range min(s.followers, chain.MaxWriters) {
		writers = append(writers, chaintest.Key(fmt.Sprintf("f%03d", i)).Public())
	}
	if hasShares {
		s.registered = []chain.Registration{
			{Name: "large", Writers: writers, Share: 48 * chain.BlobPerSecond}, {Name: "batch", Writers: writers, Share: 24 * chain.BlobPerSecond},
			{Name: "small", Writers: writers, Share: 12 * chain.BlobPerSecond},
		}
	}
	return s
}

// startQuarter spreads the nodes over five regions, and lets them connect. Posts enter at the followers that a namespace can list as its writers.
func (w *world) startQuarter() *quarter {
	q := &quarter{clients: w.clients, entries: w.nodes[len(w.powers):][:min(w.followers, chain.MaxWriters)], waits: map[string][]time.Duration{}, scale: 1}
	q.quiet = true
	w.inFiveRegions()
	for _, n := range w.nodes {
		n.skew, n.core.slowness = 0, 0.25
	}
	w.run(6 * time.Second)
	return q
}

// timed returns what a post of a class calls when it is saved.
func (q *quarter) timed(class string) func(*process, chain.Receipt) {
	began := q.world.now
	q.waiting++
	return func(*process, chain.Receipt) {
		q.waits[class], q.waiting = append(q.waits[class], q.world.now-began), q.waiting-1
	}
}

// offer plays so many times the load for some time.
func (q *quarter) offer(phase string, times float64, length time.Duration) {
	w := q.world
	times *= float64(q.scale)
	for at := time.Duration(0); at < length; {
		pieces := 2 + q.IntN(32*q.scale-1)
		at += time.Duration(float64(pieces*chain.MaxBlobSize) / (5e6 * times) * float64(time.Second))
		w.after(min(at, length), func() {
			payload := chain.MaskPayload(q.randomBlobs(pieces, chain.MaxBlobSize))
			for some := range slices.Chunk(payload.Pieces, 4) {
				q.sendTo(q.entries[0], &post{namespace: "large", blobs: some, pieces: true, loyal: true, home: q.entries[0]})
			}
			q.sendTo(q.entries[0], &post{namespace: "large", blobs: []chain.Blob{payload.ManifestIn("large").Blob()}, home: q.entries[0], then: q.timed(phase + " payload")})
		})
	}
	for range int(5 * times * length.Seconds()) {
		w.after(q.between(0, length), func() {
			q.sendTo(oneOf(q.dice, q.entries[1:]...), &post{namespace: "batch", blobs: q.randomBlobs(1+q.IntN(6), chain.MaxBlobSize), then: q.timed(phase + " batch")})
		})
	}
	for range int(75 * times * length.Seconds()) {
		w.after(q.between(0, length), func() {
			q.sendTo(oneOf(q.dice, q.entries...), &post{namespace: "small", blobs: q.randomBlobs(1, 2000), then: q.timed(phase + " small")})
		})
	}
	w.run(length)
}

// The limits are twice the targets, which are for the benchmark to judge.
func TestAQuarterOfHarbor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, hasShares := range []bool{false, true} {
		t.Run(fmt.Sprint("shares ", hasShares), func(t *testing.T) {
			t.Parallel()
			stage(t, aQuarterOfHarbor(*harborValidators, 5, hasShares), func(w *world) {
				q := w.startQuarter()
				length := time.Duration(*harborSeconds) * time.Second
				q.offer("warm-up", 1, 2*time.Second)
				q.offer("calm", 1, length)
				q.offer("burst", *harborBurst, time.Duration(*harborBurstFor)*time.Second)
				w.until("all posts are saved", func() bool { return q.waiting == 0 })
				for i, class := range []string{"calm small", "calm batch", "calm payload", "burst small", "burst batch", "burst payload"} {
					f, limit := figuresOf(q.waits[class]), []time.Duration{2, 3, 6, 4, 10, 12}[i]*time.Second
					if t.Logf("%s: %v", class, f); slices.Max(q.waits[class]) > limit {
						t.Errorf("%s: one waited for %v", class, slices.Max(q.waits[class]))
					}
				}
				t.Logf("%d blocks in %d rounds; %d posts refused", w.witness.height, len(w.meter.rounds), w.coverage["post refused"])
			})
		})
	}
}
