package sim

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	fullValidators = flag.Int("full", 10, "how many validators TestSaturatedLinksCarryFewCopies has")
	fullFollowers  = flag.Int("full-followers", 5, "and how many followers")
	fullMute       = flag.Int("full-mute", 0, "how many of the validators are dead")
	fullDying      = flag.Int("full-dying", 0, "how many more die as the count begins")
	fullMbit       = flag.Int("full-mbit", 50, "the speed of their links")
	fullBlobs      = flag.Int("full-blobs", 256, "the chain's max_blobs")
	fullSeconds    = flag.Int("full-seconds", 12, "for how long that test counts")
	fullHeights    = flag.Bool("full-heights", false, "has that test log the course of each height")
)

// course is when each thing first and last happened at one height.
type course map[string][2]time.Duration

func (c course) note(what string, now time.Duration) {
	span, seen := c[what]
	if span[1] = now; !seen {
		span[0] = now
	}
	c[what] = span
}

// copies counts the bytes that some nodes have received, by kind.
type copies map[wire.Kind]int

// per divides them by the bytes that those nodes have committed.
func (c copies) per(committed int) (all float64, kinds string) {
	for _, kind := range slices.Sorted(maps.Keys(c)) {
		part := float64(c[kind]) / float64(committed)
		if all += part; part >= 0.005 {
			kinds += fmt.Sprintf(" %v %.2f", kind, part)
		}
	}
	return all, strings.TrimSpace(kinds)
}

// saturate keeps so many single full blobs waiting at the followers, as `barge bench --saturate` does.
func (w *world) saturate(lanes int) {
	count, followers := 0, w.nodes[len(w.powers):]
	for lane := range lanes {
		var next func(*process, chain.Receipt)
		next = func(*process, chain.Receipt) {
			count++
			blob, entry := chaintest.Blob(binary.BigEndian.AppendUint32(make([]byte, chain.MaxBlobSize-4, chain.MaxBlobSize), uint32(count))), followers[lane%len(followers)]
			w.clients.sendTo(entry, &post{namespace: chain.Namespace(fmt.Sprint("n", lane%40)), blobs: []chain.Blob{blob}, home: entry, then: next})
		}
		next(nil, chain.Receipt{})
	}
}

func TestSaturatedLinksCarryFewCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	expectFewCopies(t, *tidewaterSeed)
}

func TestSaturatedLinksCarryFewCopiesOnOtherSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := uint64(2); seed < 12 && !t.Failed(); seed++ {
		expectFewCopies(t, seed)
	}
}

func expectFewCopies(t *testing.T, seed uint64) {
	s := asMeasured(onAWideChain(seed, *fullValidators, *fullFollowers))
	s.sharesDisks = true
	s.maxBlobs, s.bandwidth, s.retention = *fullBlobs, *fullMbit*125_000, 20*time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew, n.core.slowness = 0, 25/float64(*fullMbit)
		}
		w.run(3 * time.Second)
		for _, n := range w.validators()[:*fullMute] {
			n.process.kill(time.Hour)
		}
		w.run(3 * time.Second)
		w.saturate(2 * s.maxBlobs)
		w.run(6 * time.Second)

		received, fed, courses, sizes := copies{}, copies{}, map[uint64]course{}, map[uint64]int{}
		note := func(height uint64, what string) {
			if courses[height] == nil {
				courses[height] = course{}
			}
			courses[height].note(what, w.now)
		}
		w.meter.onFrame = func(from, to *node, f *frame) {
			map[bool]copies{true: received, false: fed}[to.validates()][f.kind] += f.size
			if m, ok := f.message.(*wire.Shard); ok && *fullHeights {
				note(m.Label.Height, map[bool]string{true: "dealt", false: "relayed"}[w.witness.order(m.Label.Height).Proposer(m.Label.Round) == from.id])
			}
		}
		w.observer = func(e replica.Event) {
			if e.Kind == replica.Sealed || e.Kind == replica.Committed || e.Kind == replica.Decided {
				note(e.Height, e.Kind.String())
			}
			if e.Kind == replica.Committed {
				sizes[e.Height] = len(e.Header.Blobs)
			}
		}
		from := w.witness.height + 1
		w.until("a block is committed", func() bool { return w.witness.height >= from })
		began, rounds, drops := w.now, len(w.meter.rounds), w.coverage["downlink overflow"]
		for _, n := range w.validators()[*fullMute:][:*fullDying] {
			n.process.kill(time.Hour)
		}
		clear(received)
		clear(fed)
		w.run(time.Duration(*fullSeconds) * time.Second)
		to := w.witness.height + 1
		w.until("another is", func() bool { return w.witness.height >= to })

		blobs, gap := 0, time.Duration(0)
		for height := from + 1; height <= to; height++ {
			blobs += len(w.witness.headers[height].Blobs)
			gap = max(gap, courses[height][replica.Decided.String()][0]-max(began, courses[height-1][replica.Decided.String()][0]))
			if line := fmt.Sprintf("%d: %3d blobs by %2d;", height, sizes[height], w.witness.headers[height].Proposer); *fullHeights {
				for _, what := range []string{"dealt", "relayed", replica.Sealed.String(), replica.Decided.String(), replica.Committed.String()} {
					line += fmt.Sprintf(" %s %.2f-%.2f", what, courses[height][what][0].Seconds(), courses[height][what][1].Seconds())
				}
				t.Log(line)
			}
		}
		rate := float64(blobs) / (w.now - began).Seconds()
		all, kinds := received.per(blobs * chain.MaxBlobSize * (*fullValidators - *fullMute - *fullDying))
		allFed, fedKinds := fed.per(blobs * chain.MaxBlobSize * s.followers)
		t.Logf("%.1f blobs a second in %d blocks and %d rounds, with %d drops and a longest gap of %.1f s; a validator receives %.2f (%s), a follower %.2f (%s)",
			rate, to-from, len(w.meter.rounds)-rounds, w.coverage["downlink overflow"]-drops, gap.Seconds(), all, kinds, allFed, fedKinds)
		if shards := float64(received[wire.KindShard]) / float64(blobs*chain.MaxBlobSize*(*fullValidators-*fullMute)); shards > 1.5 {
			t.Errorf("a validator receives %.2f copies as shards, which is more than all of a thin row's", shards)
		}
	})
}
