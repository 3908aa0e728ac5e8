package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	seedingValidators = flag.Int("seeding-validators", 24, "how many validators BenchmarkSeeding has in its region")
	seedingFollowers  = flag.Int("seeding-followers", 80, "and how many followers")
	seedingLoad       = flag.Float64("seeding-load", 60, "the MB a second")
	seedingSeconds    = flag.Float64("seeding-seconds", 3, "for how long it counts")
	seedingSlowness   = flag.Float64("seeding-slowness", 0.15, "of the followers' cores")
	seedingPaused     = flag.Int("seeding-paused", 0, "how many followers lose a third of their time, in pauses of up to 0.1 s")
	seedingSlow       = flag.Int("seeding-slow", 0, "how many have cores that are too slow for the load")
	seedingLiars      = flag.Int("seeding-liars", 0, "how many use -seeding-tactic")
	seedingTactic     = flag.String("seeding-tactic", "withheld slices", "see -seeding-liars")
	seedingAway       = flag.Duration("seeding-away", 0, "for how long one follower is paused as the count begins")
)

// farValidators stand for the other regions. They have two fifths of the power, and links to match.
const farValidators = 4

// wideRegion is one region of Harbor, at its real size. The validators have links to spare, so the chain carries any load.
// The first follower takes two thirds of the posts, and the validators the rest.
type wideRegion struct {
	*world
	near, followers []*node
	load            float64 // in bytes a second
	posts           int
}

func aWideRegion(seed uint64, validators, followers int) scenario {
	s := withLargeBlocks(seed, farValidators+validators, followers)
	s.maxBlobs, s.blockBytes, s.retention, s.bandwidth, s.latency = 1024, 64<<20, 20*time.Second, 125_000_000, 80*time.Millisecond
	s.sharesDisks = true
	for i := range farValidators {
		s.powers[i] = max(1, uint64(validators/6))
	}
	return s
}

func (w *world) startWideRegion(load, slowness float64) *wideRegion {
	y := &wideRegion{world: w, near: w.nodes[farValidators:len(w.powers)], followers: w.nodes[len(w.powers):], load: load}
	w.clients.quiet = true
	for _, n := range w.nodes {
		if n.skew, n.core.slowness, n.contact.Region = 0, slowness, "near"; n.id < len(w.powers) {
			n.core.slowness, n.link.bandwidth, n.link.setting = 0.05, 4*w.bandwidth, 4*w.bandwidth
		}
		if n.id < farValidators {
			n.contact.Region, n.link.bandwidth, n.link.setting = "far", 20*w.bandwidth, 20*w.bandwidth
		}
	}
	w.renewContacts()
	w.run(6 * time.Second)
	return y
}

func (y *wideRegion) offer(length time.Duration) {
	const blobs = 4
	every := time.Duration(blobs * chain.MaxBlobSize / y.load * float64(time.Second))
	for range length / every {
		entry := y.followers[0]
		if y.posts++; y.posts%3 == 0 {
			entry = y.nodes[y.posts/3%len(y.powers)]
		}
		p := &post{namespace: chain.Namespace(fmt.Sprint("n", y.posts%8)), home: entry}
		for range blobs {
			p.blobs = append(p.blobs, chaintest.Blob(y.clients.bytes(chain.MaxBlobSize)))
		}
		y.clients.sendTo(entry, p)
		y.run(every)
	}
}

// stutter has a node lose a third of its time.
func (y *wideRegion) stutter(n *node) {
	pause := y.fate.between(0, 100*time.Millisecond)
	n.process.pause(pause)
	y.after(3*pause, func() { y.stutter(n) })
}

// seeding is what the region's followers have cost, in copies of the chain, and how late they were.
type seeding struct {
	bytes          int                // of the chain
	seeded         map[string]float64 // by all validators together, by cause
	all, received  float64
	entryGot       float64
	entrySent      float64         // of slices
	messages       float64         // that a follower gets for each slice
	lags, entryLag []time.Duration // from the commit of the region's median validator
}

func (y *wideRegion) measure(length time.Duration) seeding {
	type copyOf struct {
		by    *node
		row   chain.RowRef
		index int
	}
	got, isStarved, sent := seeding{seeded: map[string]float64{}}, map[*node]bool{}, map[copyOf]bool{}
	slicesGot, had, fresh := 0, map[heldBlob]bool{}, 0
	y.meter.onFrame = func(from, to *node, f *frame) {
		if pull, ok := f.message.(*wire.Pull); ok && pull.From == wire.Gateway {
			isStarved[from] = pull.Starved
		}
		slice, isSlice := f.message.(*wire.Slice)
		if to.validates() {
			return
		} else if got.messages++; !isSlice && f.kind != wire.KindSyncReply {
			return
		}
		if to == y.followers[0] {
			got.entryGot += float64(f.size)
		}
		for _, b := range blobsIn(f.message) {
			if held := (heldBlob{to, b.Commitment()}); !had[held] {
				had[held], fresh = true, fresh+b.Size()
			}
		}
		if got.received, slicesGot = got.received+float64(f.size), slicesGot+1; from == y.followers[0] {
			got.entrySent += float64(f.size)
		} else if !from.validates() {
			return
		} else if got.all += float64(f.size); !isSlice {
			got.seeded["sync"] += float64(f.size)
		} else if isStarved[to] {
			got.seeded["starved"] += float64(f.size)
		} else if c := (copyOf{from, slice.Row, slice.Index}); sent[c] {
			got.seeded["second showings"] += float64(f.size)
		} else {
			got.seeded["first showings"], sent[c] = got.seeded["first showings"]+float64(f.size), true
		}
	}
	commits, tips := map[uint64][]time.Duration{}, map[*node]map[uint64]time.Duration{}
	y.observer = func(e replica.Event) {
		if e.Kind != replica.Committed {
			return
		}
		for _, n := range y.nodes[farValidators:] {
			if tips[n] == nil {
				tips[n] = map[uint64]time.Duration{}
			}
			if n.up() && n.tip() >= e.Height && tips[n][e.Height] == 0 {
				if tips[n][e.Height] = y.now; n.validates() {
					commits[e.Height] = append(commits[e.Height], y.now)
				}
			}
		}
	}
	from := y.witness.height
	y.offer(length)
	to := y.witness.height
	y.meter.onFrame = nil
	y.offer(time.Second / 2)
	y.observer = nil
	for height := from + 1; height <= to; height++ {
		got.bytes += chain.SizeOf(y.witness.headers[height].Blobs)
		for i, f := range y.followers {
			at := tips[f][height]
			if at == 0 {
				at = y.now
			}
			if lag := max(0, at-commits[height][len(commits[height])/2]); i == 0 {
				got.entryLag = append(got.entryLag, lag)
			} else if f.liar == nil && f.core.slowness == y.followers[0].core.slowness {
				got.lags = append(got.lags, lag)
			}
		}
	}
	needed := float64(fresh) / float64(len(y.followers))
	for cause := range got.seeded {
		got.seeded[cause] /= needed
	}
	got.all, got.entrySent, got.messages = got.all/needed, got.entrySent/needed, got.messages/float64(slicesGot)
	got.entryGot /= needed
	got.received /= needed * float64(len(y.followers))
	return got
}

// BenchmarkSeeding prints how many copies leave the validators of one region, and why. Its seed is -harbor-seed.
func BenchmarkSeeding(b *testing.B) {
	length := time.Duration(*seedingSeconds * float64(time.Second))
	for b.Loop() {
		result := play(aWideRegion(*harborSeed, *seedingValidators, *seedingFollowers), nil, func(w *world) {
			y := w.startWideRegion(*seedingLoad*1e6, *seedingSlowness)
			last := len(y.followers) - 1
			for i := range *seedingPaused {
				y.stutter(y.followers[last-i])
			}
			for _, n := range y.followers[last/2:][:*seedingSlow] {
				n.core.slowness = 50 / *seedingLoad
			}
			for _, n := range y.followers[2:][:*seedingLiars] {
				y.plot.enlist(n, []string{*seedingTactic})
			}
			y.offer(1500 * time.Millisecond)
			if *seedingAway > 0 {
				y.followers[1].process.pause(*seedingAway)
			}
			got := y.measure(length)
			fmt.Printf("Saved %.0f MB/s. A validator seeds %.3f; the region %.1f copies:", float64(got.bytes)/length.Seconds()/1e6, got.all/float64(len(y.near)), got.all)
			for _, cause := range slices.Sorted(maps.Keys(got.seeded)) {
				fmt.Printf(" %s %.1f;", cause, got.seeded[cause])
			}
			fmt.Printf("\nA follower gets %.2f copies, and %.1f messages a slice. The entry follower gets %.2f, sends %.2f, and lags by %v at most\n", got.received, got.messages, got.entryGot, got.entrySent, slices.Max(got.entryLag))
			slices.Sort(got.lags)
			fmt.Printf("The furthest is %d heights behind. ", y.witness.height-slices.MinFunc(y.followers, func(a, b *node) int { return cmp.Compare(a.tip(), b.tip()) }).tip())
			fmt.Printf("Lag: median %v, 90%% %v, 99%% %v, longest %v\n", got.lags[len(got.lags)/2], got.lags[len(got.lags)*9/10], got.lags[len(got.lags)*99/100], slices.Max(got.lags))
		})
		if result.Err != nil {
			b.Fatal(result.Err)
		}
	}
}
