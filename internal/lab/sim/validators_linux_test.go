package sim

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	loadLength = flag.Duration("length", 20*time.Second, "for how much simulated time BenchmarkValidators posts")
	slowdown   = flag.Float64("slowdown", 1, "how many times slower than this machine's the cores of BenchmarkValidators are")
	blockBlobs = flag.Int("max-blobs", 6, "how many blobs a block of BenchmarkValidators holds")
	postRate   = flag.Float64("rate", 3, "posts a second in BenchmarkValidators")
	linkSpeed  = flag.Int("mbit", 100, "of each link in BenchmarkValidators")
)

// BenchmarkValidators shows how cost grows with the number of validators, on Tidewater's links and
// traffic. Times of the CPU, messages and kB are for one validator and one block: see journal/validators.md.
func BenchmarkValidators(b *testing.B) {
	for _, size := range []int{30, 120, 250, 500} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				newFleet(b, size).measure()
			}
		})
	}
}

// fleet is a healthy network of validators, evenly over the five regions.
type fleet struct {
	agenda
	b        *testing.B
	dice     dice
	charter  *chain.Charter
	limits   wire.Limits
	machines []*machine

	totals       map[string]float64 // by unit
	sealed       map[chain.Hash]time.Duration
	spreadBy     map[chain.Hash]*machine // by the root of a batch
	blocks       map[uint64]chain.Hash
	commits      int
	sealToCommit []time.Duration
}

func newFleet(b *testing.B, size int) *fleet {
	network := chaintest.New(size, func(p *chain.Params) {
		p.MaxBlobs, p.Retention.Duration = *blockBlobs, 5*time.Second // Disks are in memory.
	})
	f := &fleet{
		b: b, dice: newDice(1, 0), charter: network.Charter, limits: wire.LimitsOf(network.Charter),
		totals: map[string]float64{}, sealed: map[chain.Hash]time.Duration{}, blocks: map[uint64]chain.Hash{},
		spreadBy: map[chain.Hash]*machine{},
	}
	for i, v := range network.Validators {
		region := i % len(wan.Regions)
		m := &machine{fleet: f, region: region, contact: wire.Contact{Key: v.Key, Name: v.Name, Region: wan.Regions[region]}}
		m.boot(network.Keys[i])
		b.Cleanup(func() { check(m.store.Close()) })
		f.machines = append(f.machines, m)
	}
	for _, m := range f.machines {
		m.do("other", func() {
			for _, peer := range f.machines {
				if peer != m {
					m.replica.Connected(peer.contact)
				}
			}
		})
	}
	return f
}

func (f *fleet) measure() {
	const warmUp = 2 // blocks
	size := len(f.machines)
	f.runUntil(func() bool { return f.commits >= warmUp*size })
	f.totals, f.sealToCommit = map[string]float64{"pulls": 0, "helps": 0, "late-rounds": 0}, nil

	var waits []time.Duration
	posts, posted, start := 0, 0, f.now.Truncate(time.Second)+time.Second // Every size meets the tick at the same phase.
	for post := range traffic.Tidewater(1, *postRate) {
		if post.At > *loadLength {
			break
		}
		posts, posted = posts+1, posted+post.Size
		f.after(start+post.At-f.now, func() { f.post(post, func() { waits = append(waits, f.now-start-post.At) }) })
	}
	f.runUntil(func() bool { return len(waits) == posts && f.commits == len(f.blocks)*size })

	f.b.ReportMetric(float64(posted)/1000/float64(len(f.blocks)-warmUp), "saved-kB")
	for unit, total := range f.totals {
		f.b.ReportMetric(total/float64(f.commits-warmUp*size), unit)
	}
	f.b.ReportMetric(float64(posts), "posts")
	f.b.ReportMetric(float64(len(f.blocks)-warmUp), "blocks")
	f.reportSpread("wait", waits)
	f.reportSpread("seal-to-commit", f.sealToCommit)
}

func (f *fleet) runUntil(done func() bool) {
	for deadline := f.now + *loadLength + time.Minute; !done(); {
		if !f.step(deadline) {
			f.b.Fatalf("stuck at %+v", f.machines[0].replica.Status())
		}
	}
}

// post enters at a sequencer's own validator, since there are no followers.
func (f *fleet) post(p traffic.Post, saved func()) {
	entry, blobs := f.machines[p.Sequencer%len(f.machines)], []chain.Blob{p.Blob(0)}
	entry.do("other", func() {
		entry.replica.Post(p.Namespace, blobs, func(_ []chain.Receipt, err error) {
			check(err)
			saved()
		})
	})
}

func (m *machine) observe(e replica.Event, at time.Duration) {
	switch e.Kind {
	case replica.Sealed:
		m.sealed[e.Hash] = at
	case replica.Pulled:
		m.totals["pulls"]++
	case replica.Helped:
		m.totals["helps"]++
	case replica.RoundEntered:
		m.totals["late-rounds"] += float64(min(e.Round, 1))
	case replica.Committed:
		hash := e.Header.Hash()
		if first, ok := m.blocks[e.Height]; ok && first != hash {
			m.b.Fatalf("the chain has forked at height %d", e.Height)
		}
		m.blocks[e.Height] = hash
		m.commits++
		m.sealToCommit = append(m.sealToCommit, at-m.sealed[hash])
		m.chores = append(m.chores, chore{"other", func() { check(m.store.Prune()) }})
	}
}

func (f *fleet) reportSpread(name string, times []time.Duration) {
	slices.Sort(times)
	for _, percent := range []int{50, 99} {
		f.b.ReportMetric(times[len(times)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}
