package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	recoveryBlock = flag.Int("recovery-block", 64, "the MiB that a block of BenchmarkRecovery may hold")
	recoveryCut   = flag.Int("recovery-cut", 2, "how many regions its outage cuts off")
)

// BenchmarkRecovery is BenchmarkCapacity, with its flags, on a chain whose blocks are made for links four times as fast.
// It prints how soon waits are normal, and with -capacity-heights each block.
func BenchmarkRecovery(b *testing.B) {
	s := aQuarterOfHarbor(*capacityValidators, *capacityFollowers, true)
	s.maxBlobs, s.blockBytes, s.retention = 64**recoveryBlock, *recoveryBlock<<20, 10*time.Minute
	for i := range s.registered {
		s.registered[i].Share *= chain.Rate(*recoveryBlock / 16)
	}
	for b.Loop() {
		if result := play(s, nil, measureRecovery); result.Err != nil {
			b.Fatal(result.Err)
		}
	}
}

func measureRecovery(w *world) {
	q, times, outage := w.startQuarter(), *capacityLoad/30, time.Duration(*capacityOutage)*time.Second
	q.offer("warm-up", times, capacityWindow)
	for _, n := range w.validators()[:*capacityDead] {
		n.process.kill(time.Hour)
	}
	if outage > 0 {
		w.cutSilently(outage, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return RegionOf(n.id) >= *recoveryCut }))
	}
	from, healed, decided := w.witness.height, w.now+outage, map[uint64]time.Duration{}
	sealed := map[uint64]time.Duration{}
	w.observer = func(e replica.Event) {
		if e.Kind == replica.Decided && decided[e.Height] == 0 {
			decided[e.Height] = w.now
		}
		if e.Kind == replica.Sealed {
			sealed[e.Height] = w.now
		}
	}
	uploads := w.watchUploads(q.entries[0], healed)
	for at := time.Duration(0); at < time.Duration(*capacitySeconds)*time.Second; at += capacityWindow {
		q.offer(fmt.Sprintf("%3.0f s", (at-outage).Seconds()), times, capacityWindow)
	}
	bytes, lost, gap := 0, 0, time.Duration(0)
	for height := from + 1; height <= w.witness.height; height++ {
		h := w.witness.headers[height]
		if decided[height] <= healed {
			continue
		}
		bytes, lost, gap = bytes+chain.SizeOf(h.Blobs), lost+h.Round, max(gap, decided[height]-max(healed, decided[height-1]))
		if *capacityHeights {
			fmt.Printf("%d: %4.1f MB and %.1f skipped, by %d in round %d, sealed at %.2f, decided at %.2f\n",
				height, float64(chain.SizeOf(h.Blobs))/1e6, float64(chain.SizeOf(h.Skipped))/1e6, h.Proposer, h.Round, (sealed[height] - healed).Seconds(), (decided[height] - healed).Seconds())
		}
	}
	if *capacityHeights {
		fmt.Print(uploads)
	}
	took, blocks := w.now-healed, w.witness.height-from
	w.until("all posts are saved", func() bool { return q.waiting == 0 })
	for _, class := range slices.Sorted(maps.Keys(q.waits)) {
		fmt.Printf("%-16s %v\n", class+":", figuresOf(q.waits[class]))
	}
	fmt.Printf("Saved %.1f MB/s at full size, in %d blocks, with %d lost rounds, a longest gap of %.1f s and %d drops. The rest took %.1f s\n",
		4*float64(bytes)/took.Seconds()/1e6, blocks, lost, gap.Seconds(), w.coverage["downlink overflow"], (w.now - healed - took).Seconds())
}

// uploadLog has the bytes of posts that followers have sent in each second since a heal.
type uploadLog map[int]*struct{ large, largeAgain, other, otherAgain float64 }

func (w *world) watchUploads(large *node, healed time.Duration) uploadLog {
	log, seen := uploadLog{}, map[chain.Hash]bool{}
	w.meter.onFrame = func(from, _ *node, f *frame) {
		post, isPost := f.message.(*wire.Post)
		if !isPost || len(post.Blobs) == 0 {
			return
		}
		second, first := int((w.now+time.Hour-healed).Seconds())-3600, post.Blobs[0].Commitment()
		if log[second] == nil {
			log[second] = &struct{ large, largeAgain, other, otherAgain float64 }{}
		}
		all, again := &log[second].other, &log[second].otherAgain
		if from == large {
			all, again = &log[second].large, &log[second].largeAgain
		}
		if *all += float64(f.size) / 1e6; seen[first] {
			*again += float64(f.size) / 1e6
		}
		seen[first] = true
	}
	return log
}

func (l uploadLog) String() (text string) {
	for _, second := range slices.Sorted(maps.Keys(l)) {
		u := l[second]
		text += fmt.Sprintf("At %3d s the large rollup's node uploads %4.1f MB, %4.1f of them again; the others %4.1f and %4.1f\n", second, u.large, u.largeAgain, u.other, u.otherAgain)
	}
	return text
}

// A follower cannot tell an outage from gateways that withhold blocks, and so leaves them one after another.
func TestAfterAnOutagePostsGoToNearGatewaysAgain(t *testing.T) {
	for name, isCut := range map[string]func(*node) bool{
		"two regions are cut off":   func(n *node) bool { return RegionOf(n.id) < 2 },
		"the followers are cut off": func(n *node) bool { return !n.validates() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage(t, onLimitedMachines(15, 5), func(w *world) {
				q, outage := w.startQuarter(), 15*time.Second
				w.cutSilently(outage, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !isCut(n) }))
				w.run(outage + 5*time.Second)
				near, far := 0, 0
				w.meter.onFrame = func(from, to *node, f *frame) {
					if f.kind == wire.KindPost && RegionOf(from.id) == RegionOf(to.id) {
						near++
					} else if f.kind == wire.KindPost {
						far++
					}
				}
				for _, n := range q.entries {
					q.sendTo(n, &post{namespace: "a", blobs: q.randomBlobs(1, 200), then: q.timed("")})
				}
				w.until("the posts are saved", func() bool { return q.waiting == 0 })
				if near == 0 || far > 0 {
					t.Errorf("%d copies of posts went to near gateways, and %d to far ones", near, far)
				}
			})
		})
	}
}

var recoverySmall = flag.Int("recovery-small", 9000, "how many posts BenchmarkABacklogOfSmallPosts makes during its outage")

// BenchmarkABacklogOfSmallPosts prints how long those take after the heal, and how often they travel in offers.
// It takes -capacity-validators and -capacity-followers.
func BenchmarkABacklogOfSmallPosts(b *testing.B) {
	s := onLimitedMachines(*capacityValidators, *capacityFollowers)
	s.seed, s.pace, s.maxBlobs, s.blockBytes, s.bandwidth, s.retention, s.sharesDisks = *harborSeed, chain.Eager, 4096, 64<<20, 125_000_000, 10*time.Minute, true
	measure := func(w *world) {
		count, size, outage := *recoverySmall, 3000, 30*time.Second
		q, followers := w.startQuarter(), w.nodes[len(w.powers):]
		w.cutSilently(outage, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return RegionOf(n.id) > 1 }))
		for i := range count {
			w.after(outage*time.Duration(i)/time.Duration(count), func() {
				entry := followers[i%len(followers)]
				q.sendTo(entry, &post{namespace: chain.Namespace(fmt.Sprint("n", i%40)), blobs: q.randomBlobs(1, size), home: entry, then: q.timed("")})
			})
		}
		w.run(outage)
		offered, healed, from, rounds := 0, w.now, w.witness.height, len(w.meter.rounds)
		w.meter.onFrame = func(_, _ *node, f *frame) {
			if f.kind == wire.KindOffer {
				offered += f.size
			}
		}
		w.until("all posts are saved", func() bool { return q.waiting == 0 })
		copies, blocks := float64(offered)/float64(count*size), w.witness.height-from
		fmt.Printf("They took %v, in %d blocks and %d rounds, and each was offered %.1f times\n", w.now-healed, blocks, len(w.meter.rounds)-rounds, copies)
	}
	for b.Loop() {
		if result := play(s, nil, measure); result.Err != nil {
			b.Fatal(result.Err)
		}
	}
}
