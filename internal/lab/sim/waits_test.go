package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// These ask what a fault costs in time, which a simulated clock measures exactly.

// postEvery posts one blob after another at a node, and returns their waits, sorted.
func (w *world) postEvery(gap time.Duration, count int, entry *node) []time.Duration {
	return w.postEveryIn("timed", gap, count, entry)
}

func (w *world) postEveryIn(ns chain.Namespace, gap time.Duration, count int, entry *node) (waits []time.Duration) {
	for i := range count {
		w.after(time.Duration(i)*gap, func() {
			p, began := &post{namespace: ns, blobs: []chain.Blob{chaintest.Blob(w.fate.bytes(200))}}, w.now
			w.clients.sendTo(entry, p)
			w.every(w.fate, 5*time.Millisecond, func() bool {
				if p.saved {
					waits = append(waits, (w.now - began).Round(10*time.Millisecond))
				}
				return !p.saved
			})
		})
	}
	w.await(time.Duration(count)*gap+time.Minute, func() error {
		if len(waits) < count {
			return errors.New("the posts are not saved")
		}
		return nil
	})
	slices.Sort(waits)
	return waits
}

const (
	healthyWait = 1500 * time.Millisecond // an interval, a commit, and some room for the nodes' clocks
	floodedWait = 6 * time.Second
)

// A follower's first choice of ingress validator fails, or all three of its gateways do.
func TestWhatAFailingIngressCostsAPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const cost, replacement = 400 * time.Millisecond, 5 * time.Second // by promise P11
	for name, c := range map[string]struct {
		fail    func(*process) // or else it accepts posts and drops them
		load    float64
		inShare bool
		usual   time.Duration
		one     time.Duration // what the first costs
		three   time.Duration
	}{
		"dead":                       {fail: func(p *process) { p.kill(time.Hour) }, usual: healthyWait},
		"frozen":                     {fail: func(p *process) { p.pause(time.Hour) }, usual: healthyWait, one: cost, three: 3 * cost},
		"swallowing":                 {usual: healthyWait, one: cost, three: replacement},
		"swallowing beside a flood":  {load: 3, inShare: true, usual: healthyWait + time.Second, one: cost, three: replacement},
		"swallowing in full commons": {load: 3, usual: floodedWait, one: 5 * time.Second, three: replacement}, // The flood's own delay varies by so much.
	} {
		for _, failing := range []int{1, 3} {
			t.Run(fmt.Sprint(failing, " ", name), func(t *testing.T) {
				t.Parallel()
				s := plain(1, 10, 1)
				s.load, s.shares = max(c.load, 0.01), c.inShare
				for id := 0; id < failing && c.fail == nil; id++ {
					s.liars[id] = []string{"swallowed posts"}
				}
				stage(t, s, func(w *world) {
					follower := w.nodes[10]
					w.clients.shunned = follower
					follower.preferFirst(failing)
					w.run(5500 * time.Millisecond)
					for id := 0; id < failing && c.fail != nil; id++ {
						c.fail(w.nodes[id].process)
					}
					ns, extra := chain.Namespace("timed"), c.one
					if c.inShare {
						ns = modestNamespace
					}
					if failing == 3 {
						extra = c.three
					}
					waits := w.postEveryIn(ns, 700*time.Millisecond, 12, follower)
					if t.Log(waits); slices.Max(waits) > c.usual+extra {
						t.Errorf("those that failed cost more than %v", extra)
					}
				})
			})
		}
	}
}

// A post that just misses a block waits a whole interval for the next, so the cost is judged by the mean.
func TestAGatewayThatDropsPostsCostsLittleWhileAnotherIsHonest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const posts, cost = 20, 400 * time.Millisecond
	var means [3]time.Duration
	for liars := range means {
		s := plain(1, 10, 1)
		s.load = 0.01
		for id := range liars {
			s.liars[id] = []string{"swallowed posts"}
		}
		stage(t, s, func(w *world) {
			follower := w.nodes[10]
			w.clients.shunned = follower
			follower.preferFirst(max(1, liars))
			w.run(5500 * time.Millisecond)
			waits := w.postEvery(650*time.Millisecond, posts, follower)
			for _, wait := range waits {
				means[liars] += wait / posts
			}
			within(t, "the longest wait", slices.Max(waits), 0, healthyWait+time.Duration(liars)*cost)
			if liars > 0 && w.coverage["lie: swallowed posts"] == 0 {
				t.Error("no post was dropped")
			}
		})
		within(t, fmt.Sprint("the mean wait with ", liars, " liars"), means[liars], 0, means[0]+time.Duration(liars)*cost)
	}
}

// preferFirst makes a follower take only its first few contacts for neighbours.
func (n *node) preferFirst(contacts int) {
	for i := range n.contacts {
		if n.contacts[i].Region = "far away"; i < contacts {
			n.contacts[i].Region = n.contact.Region
		}
	}
}

// Three validators of ten are as many as may be at fault. Each may cost a round
// when its turn comes, and is then put last for four turns.
func TestWrongClocksAndSlowLinksDoNotSetThePace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	skew := func(d time.Duration) func(*node) { return func(n *node) { n.misdate(d) } }
	delay := func(d time.Duration) func(*node) { return func(n *node) { n.detour = d } }
	for name, impair := range map[string]func(*node){
		"nothing wrong":         func(*node) {},
		"clocks 0.7 s behind":   skew(-700 * time.Millisecond),
		"clocks 0.7 s ahead":    skew(700 * time.Millisecond),
		"clocks an hour behind": skew(-time.Hour),
		"clocks an hour ahead":  skew(time.Hour),
		"links 0.3 s slower":    delay(300 * time.Millisecond),
		"links 2 s slower":      delay(2 * time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seconds = 70
			stage(t, asMeasured(plain(1, 10, 1)), func(w *world) {
				w.clients.quiet = true
				w.nodes[10].preferFirst(4)
				w.run(3 * time.Second)
				for _, n := range w.nodes[:3] {
					impair(n)
					n.wildClock = true
				}
				from, began := w.witness.height, w.now
				waits := w.postEvery(700*time.Millisecond, seconds*10/7, w.nodes[10])
				blocks, elapsed := w.witness.height-from, w.now-began
				t.Logf("%d blocks in %v; waits: p50 %v, p90 %v, longest %v", blocks, elapsed, waits[len(waits)/2], waits[len(waits)*9/10], slices.Max(waits))
				if time.Duration(blocks+2)*w.interval < elapsed || waits[len(waits)*9/10] > healthyWait {
					t.Error("they set the pace")
				}
			})
		})
	}
}

// With a third of the validators dead, a single nil prevote would fail a round.
func TestAStallCostsNoRoundWhileEveryValidatorIsNeeded(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, c := range []struct{ validators, dead int }{{4, 1}, {16, 5}} {
		t.Run(fmt.Sprintf("%d of %d alive", c.validators-c.dead, c.validators), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				s := plain(seed, c.validators, 0)
				s.latency = 80 * time.Millisecond
				stage(t, s, func(w *world) {
					w.run(time.Second)
					alive := w.nodes[:c.validators-c.dead]
					for _, n := range w.nodes[len(alive):] {
						n.process.kill(time.Hour)
					}
					goal := w.witness.height + 6
					w.until("the dead have lost their turns", func() bool { return w.witness.height >= goal })
					for i := range 30 {
						w.after(time.Duration(i)*2300*time.Millisecond, func() {
							oneOf(w.fate, alive...).process.pause(w.fate.between(400*time.Millisecond, 900*time.Millisecond))
						})
					}
					w.inRoundZero(60)
				})
			}
		})
	}
}

// On a quiet eager chain, a burst whose bytes arrive one after another shares one block, well before any tick.
func TestAnEagerProposerWaitsForTheRestOfABurst(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(8) {
		s := plain(seed, 7, 0)
		s.pace = chain.Eager
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(5 * time.Second)
			idle := w.witness.height + 1
			w.until("all have a new block", func() bool {
				return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.tip() < idle })
			})
			began, burst := w.now, make([]*post, 4)
			for i := range burst {
				burst[i] = &post{namespace: "burst", blobs: []chain.Blob{chaintest.Blob(w.fate.bytes(chain.MaxBlobSize))}}
				w.clients.sendTo(w.nodes[0], burst[i])
			}
			w.until("it is saved", func() bool { return !slices.ContainsFunc(burst, func(p *post) bool { return !p.saved }) })
			if blocks, wait := w.nodes[0].tip()-idle, w.now-began; blocks != 1 || wait > w.interval/2 {
				w.fail("the burst took %d blocks and %v", blocks, wait)
			}
		})
	}
}

// In a full queue an honest validator refuses posts, and takes over 20 s for others. Neither is a reason to leave it.
func TestAFloodedFollowerKeepsAnHonestIngress(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	stage(t, plain(1, 4, 1), func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		post := func(n *node, ns string) {
			n.process.do(func() {
				n.process.replica.Post(chain.Namespace(ns), []chain.Blob{chaintest.Blob(w.fate.bytes(200))}, func([]chain.Receipt, error) {})
			})
		}
		ingresses := map[*node]bool{}
		for i := range 18 * 70 {
			if post(w.nodes[4], fmt.Sprint("flood-", i%40)); i%50 == 49 {
				post(w.nodes[0], "polite")
			}
			w.run(time.Second / 18)
			for _, n := range w.nodes[:4] {
				if n.process.replica.Status().PendingBlobs > w.maxBlobs {
					ingresses[n] = true
				}
			}
		}
		if len(ingresses) != 3 {
			w.fail("the flood was held by %d validators, not by the first three gateways", len(ingresses))
		}
	})
}
