package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	failoverValidators = flag.Int("failover-validators", 15, "how many validators BenchmarkFailover has")
	failoverFollowers  = flag.Int("failover-followers", 5, "and how many followers, of which each fifth takes no posts")
	failoverFrom       = flag.Uint64("failover-from", 1, "its first seed")
	failoverSeeds      = flag.Uint64("failover-seeds", 3, "and how many it plays")
	failoverSettle     = flag.Duration("failover-settle", 0, "for how long after the fault it does not count the posts")
	failoverHeights    = flag.Bool("failover-heights", false, "has it print the course of each height, and the stages of the posts")
)

// failoverAt is how long the load has lasted when a fault begins, at the least, and failoverFor how long it then goes on.
const failoverAt, failoverFor = 3 * time.Second, 5 * time.Second

// failovers are the faults, by their names.
var failovers = map[string]func(*world){
	"none":   func(*world) {},
	"coming": func(w *world) { freeze(w.nodes[w.witness.order(w.witness.height+2).Proposer(0)]) },
	"sealed": func(w *world) { // Some of its shards have yet to leave.
		watcher, isDone := w.watcher, false
		w.watcher = func(n *node, e replica.Event) {
			if watcher(n, e); e.Kind == host.Sealed && !isDone {
				isDone = true
				w.after(w.fate.between(time.Millisecond, 20*time.Millisecond), func() { freeze(n) })
			}
		}
	},
	"third": func(w *world) {
		for _, n := range shuffled(w.fate, w.validators())[:(len(w.powers)-1)/3] {
			n.process.kill(time.Hour)
		}
	},
	"region": func(w *world) {
		for _, n := range w.nodes {
			if n.contact.Region == w.nodes[len(w.nodes)-1].contact.Region {
				freeze(n)
			}
		}
	},
	"disks": func(w *world) {
		for _, n := range shuffled(w.fate, w.validators())[:(len(w.powers)+9)/10] {
			n.syncTime = 200 * time.Millisecond
		}
	},
	"loss": func(w *world) { w.packetLoss = 0.001 },
}

// freeze stops a node, and closes none of its connections. A pause would leave its outboxes running.
func freeze(n *node) { n.process.end(time.Hour, time.Hour) }

// playFailover plays a quarter of Harbor through a fault, and returns the posts that were not saved before it.
func playFailover(seed uint64, validators int, fault func(*world)) (posts []timedPost, _ Result) {
	s := onLimitedMachines(validators, *failoverFollowers)
	s.seed, s.pace, s.maxBlobs, s.blockBytes, s.bandwidth, s.retention = seed, chain.Eager, 4096, 64<<20, 31_250_000, 20*time.Second
	result := play(s, nil, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew, n.core.slowness = 0, 0.25
		}
		w.run(4 * time.Second)
		at := w.now + failoverAt + w.fate.between(0, time.Second)
		w.after(at-w.now, func() { fault(w) })
		at += *failoverSettle
		mix, length := traffic.Mix{Load: traffic.HarborLoad / 4, LargestPayload: 4 << 20}, at-w.now+failoverFor
		schedule := mix.Harbor(seed, 0, length)
		for i := range schedule {
			entry := schedule[i].Sequencer % (s.followers * 4 / 5)
			schedule[i].Sequencer = entry + entry/4 // The last region is the one that fails.
		}
		var heights *heightLog
		if *failoverHeights {
			heights = w.logHeights(at)
		}
		posts = slices.DeleteFunc(w.postTimed(seed, schedule, length), func(p timedPost) bool { return p.reached[receiptGiven] < at })
		if heights != nil {
			fmt.Print(heights)
		}
	})
	return posts, result
}

// heightLog is the course of each height at the validators, in seconds since some moment.
type heightLog struct {
	*world
	since   time.Duration
	courses map[uint64]course
}

func (w *world) logHeights(since time.Duration) *heightLog {
	l := &heightLog{w, since, map[uint64]course{}}
	w.watcher = func(n *node, e replica.Event) {
		what := fmt.Sprint(e.Kind, "/", e.Round)
		switch e.Kind {
		case host.Sealed, host.Reproposed:
			what += " by " + n.String()
		case host.RoundEntered, host.Prevoted, host.Precommitted, host.Committed, host.Pulled, host.Synced:
		default:
			return
		}
		if e.Hash.IsZero() && (e.Kind == host.Prevoted || e.Kind == host.Precommitted) {
			what += " nil"
		}
		if l.courses[e.Height] == nil {
			l.courses[e.Height] = course{}
		}
		if n.validates() && w.now < since+failoverFor {
			l.courses[e.Height].note(what, w.now-since)
		}
	}
	return l
}

func (l *heightLog) String() (text string) {
	for _, height := range slices.Sorted(maps.Keys(l.courses)) {
		c, h := l.courses[height], l.witness.headers[height]
		steps := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return int(c[a][0] - c[b][0]) })
		if h == nil || len(steps) == 0 || c[steps[0]][0] < -time.Second {
			continue
		}
		for i, what := range steps {
			steps[i] = fmt.Sprintf("%s %.2f-%.2f", what, c[what][0].Seconds(), c[what][1].Seconds())
		}
		text += fmt.Sprintf("%d, of v%d, %.1f MB: %s\n", height, l.witness.order(height).Proposer(0), float64(chain.SizeOf(h.Blobs))/1e6, strings.Join(steps, ", "))
	}
	return text
}

// BenchmarkFailover prints how long the posts of a quarter of Harbor wait just after a fault, in simulated time.
func BenchmarkFailover(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(failovers)) {
		b.Run(name, func(b *testing.B) {
			for seed := *failoverFrom; seed < *failoverFrom+*failoverSeeds; seed++ {
				posts, result := playFailover(seed, *failoverValidators, failovers[name])
				if result.Err != nil {
					b.Fatal(result.Err)
				}
				line := fmt.Sprint(name, ", seed ", seed)
				for _, class := range traffic.Classes {
					some := slices.DeleteFunc(slices.Clone(posts), func(p timedPost) bool { return p.class != class })
					f := figuresBy(some, timedPost.wait)
					if line += fmt.Sprintf("; %s: mean %.2f, p99 %.2f", class, f.mean.Seconds(), f.p99.Seconds()); *failoverHeights {
						fmt.Printf("%s\n%s", class, tableOfStages(some))
					}
				}
				fmt.Println(line)
			}
		})
	}
}
