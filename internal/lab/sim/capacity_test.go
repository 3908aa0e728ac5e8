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
	capacityValidators = flag.Int("capacity-validators", 15, "how many validators BenchmarkCapacity has")
	capacityFollowers  = flag.Int("capacity-followers", 15, "and how many followers")
	capacityLoad       = flag.Float64("capacity-load", 60, "the MB a second at full size, of which it plays a quarter")
	capacitySeconds    = flag.Int("capacity-seconds", 12, "for how long it counts")
	capacityOutage     = flag.Int("capacity-outage", 0, "for how many of the first seconds two regions are cut off")
	capacityDead       = flag.Int("capacity-dead", 0, "how many validators die as the count begins")
	capacityInterval   = flag.Duration("capacity-interval", 500*time.Millisecond, "the block interval; with 1 s the pace allows Harbor's mix only 59 MB/s")
	capacityFull       = flag.Bool("capacity-full", false, "plays all of the bytes on whole links and blocks")
	capacityDisk       = flag.Int("capacity-disk", 0, "the MB a second that a disk writes at full size, or 0 for no limit")
	capacityHeights    = flag.Bool("capacity-heights", false, "has it print the course of each height")
)

// capacityWindow is how long the windows are whose waits are printed.
const capacityWindow = 4 * time.Second

// BenchmarkCapacity plays a quarter of Harbor at a steady load, and prints the waits, the bytes, and where a height's time goes.
// Its seed is -harbor-seed.
func BenchmarkCapacity(b *testing.B) {
	s := aQuarterOfHarbor(*capacityValidators, *capacityFollowers, true)
	scale := capacityScale()
	s.interval, s.maxBlobs, s.blockBytes, s.bandwidth = *capacityInterval, scale*s.maxBlobs, scale*s.blockBytes, scale*s.bandwidth
	for i := range s.registered {
		s.registered[i].Share *= chain.Rate(scale * int(time.Second/s.interval))
	}
	if *capacityOutage > 0 { // Signatures last a tenth of it.
		s.retention = 10 * time.Minute
	}
	for b.Loop() {
		if result := play(s, nil, measureCapacity); result.Err != nil {
			b.Fatal(result.Err)
		}
	}
}

func capacityScale() int {
	if *capacityFull {
		return 4
	}
	return 1
}

func measureCapacity(w *world) {
	q, times := w.startQuarter(), *capacityLoad/30
	q.scale = capacityScale()
	for _, n := range w.nodes {
		if *capacityDisk > 0 {
			n.byteTime = 4 * time.Microsecond / time.Duration(*capacityDisk*q.scale)
		}
	}
	q.offer("warm-up", times, capacityWindow)
	for _, n := range w.validators()[:*capacityDead] {
		n.process.kill(time.Hour)
	}
	if *capacityOutage > 0 {
		w.cutSilently(time.Duration(*capacityOutage)*time.Second, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return RegionOf(n.id) > 1 }))
	}
	m := w.watchCapacity()
	from, began, rounds := w.witness.height, w.now, len(w.meter.rounds)
	for at := time.Duration(0); at < time.Duration(*capacitySeconds)*time.Second; at += capacityWindow {
		q.offer(fmt.Sprintf("%3.0f s", at.Seconds()), times, capacityWindow)
	}
	to, took, bytes := w.witness.height, w.now-began, 0
	w.meter.onFrame, rounds = nil, len(w.meter.rounds)-rounds
	w.until("all posts are saved", func() bool { return q.waiting == 0 })

	for height := from + 1; height <= to; height++ {
		bytes += chain.SizeOf(w.witness.headers[height].Blobs)
	}
	for _, class := range slices.Sorted(maps.Keys(q.waits)) {
		fmt.Printf("%-16s %v\n", class+":", figuresOf(q.waits[class]))
	}
	m.printHeights(w, from+2, to)
	for _, role := range []struct {
		name  string
		bytes copies
		nodes int
	}{
		{"A validator sends", m.sent[true], *capacityValidators - *capacityDead}, {"It receives", m.received[true], *capacityValidators - *capacityDead},
		{"A follower sends", m.sent[false], *capacityFollowers}, {"It receives", m.received[false], *capacityFollowers},
	} {
		all, kinds := role.bytes.per(bytes * role.nodes)
		fmt.Printf("%s %.2f (%s)\n", role.name, all, kinds)
	}
	fmt.Printf("Saved %.1f of %.0f MB/s at full size, in %d blocks and %d rounds, with %d drops. The rest took %.1f s\n",
		float64(4/q.scale*bytes)/took.Seconds()/1e6, *capacityLoad, to-from, rounds, w.coverage["downlink overflow"], (w.now - began - took).Seconds())
}

// capacityMeter notes the bytes that nodes send and receive, by whether they validate, and when the steps of each height are taken.
type capacityMeter struct {
	sent, received map[bool]copies
	steps          map[uint64]map[string][]time.Duration
}

func (w *world) watchCapacity() *capacityMeter {
	m := &capacityMeter{map[bool]copies{true: {}, false: {}}, map[bool]copies{true: {}, false: {}}, map[uint64]map[string][]time.Duration{}}
	note := func(height uint64, step string) {
		if m.steps[height] == nil {
			m.steps[height] = map[string][]time.Duration{}
		}
		m.steps[height][step] = append(m.steps[height][step], w.now)
	}
	w.meter.onFrame = func(from, to *node, f *frame) {
		m.sent[from.validates()][f.kind] += f.size
		m.received[to.validates()][f.kind] += f.size
		if shard, ok := f.message.(*wire.Shard); ok && w.witness.order(shard.Label.Height).Proposer(shard.Label.Round) == from.id {
			note(shard.Label.Height, "dealt")
		}
	}
	w.observer = func(e replica.Event) { note(e.Height, e.Kind.String()) }
	return m
}

// printHeights prints when the steps of the median height were taken, counted from its seal.
func (m *capacityMeter) printHeights(w *world, from, to uint64) {
	steps := []struct {
		name, event string
		back        uint64  // how many heights earlier
		rank        float64 // among the event's times
	}{
		{"parent sealed", replica.Sealed.String(), 1, 0}, {"parent decided", replica.Decided.String(), 1, 0.5},
		{"first dealt", "dealt", 0, 0}, {"last dealt", "dealt", 0, 1},
		{"prevoted", replica.Prevoted.String(), 0, 0.5}, {"decided", replica.Decided.String(), 0, 0.5},
		{"90% committed", replica.Committed.String(), 0, 0.9},
	}
	delays := make([][]time.Duration, len(steps))
	for height := from; height <= to; height++ {
		line := fmt.Sprintf("%d: %4.1f MB by %d;", height, float64(chain.SizeOf(w.witness.headers[height].Blobs))/1e6, w.witness.headers[height].Proposer)
		for i, step := range steps {
			if seals, times := m.steps[height][replica.Sealed.String()], m.steps[height-step.back][step.event]; len(seals) > 0 && len(times) > 0 {
				delay := times[int(step.rank*float64(len(times)-1))] - seals[0]
				delays[i], line = append(delays[i], delay), fmt.Sprintf("%s %s %.2f;", line, step.name, delay.Seconds())
			}
		}
		if *capacityHeights {
			fmt.Println(line)
		}
	}
	fmt.Print("From the seal of the median height:")
	for i, step := range steps {
		if len(delays[i]) > 0 {
			fmt.Printf(" %s %.2f;", step.name, figuresOf(delays[i]).p50.Seconds())
		}
	}
	fmt.Println()
}
