package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// These are the ways in which posts have waited although blocks had room for them.

// stopwatch measures the waits of some posts, each of which is sent until it is saved.
type stopwatch struct {
	sent  int
	waits []time.Duration
}

// send posts some fresh blobs as one batch, after a delay. author is nil if the entry node signs.
func (sw *stopwatch) send(entry *node, delay time.Duration, author *chain.PrivateKey, ns chain.Namespace, blobs int) {
	w := entry.world
	sw.sent++
	w.after(delay, func() {
		p, began := &post{namespace: ns, author: author, loyal: true}, w.now
		for range blobs {
			p.blobs = append(p.blobs, chaintest.Blob(w.fate.bytes(w.blobSize)))
		}
		p.then = func(*process, chain.Receipt) { sw.waits = append(sw.waits, w.now-began) }
		w.clients.sendTo(entry, p)
	})
}

// sendSteadily posts single blobs for a time.
func (sw *stopwatch) sendSteadily(entry *node, gap, length time.Duration, author *chain.PrivateKey, ns chain.Namespace) {
	for at := time.Duration(0); at < length; at += gap {
		sw.send(entry, at, author, ns, 1)
	}
}

func (sw *stopwatch) expectSaved(t *testing.T, longest time.Duration) {
	t.Helper()
	if len(sw.waits) < sw.sent {
		t.Errorf("%d of %d posts were not saved", sw.sent-len(sw.waits), sw.sent)
		return
	}
	within(t, "the longest wait", slices.Max(sw.waits), 0, longest)
}

// squatter is a batch that a liar keeps offering as an hour old. Only committed blobs are charged to
// a share, so one that no block can take is always within its share, and the oldest there.
type squatter struct {
	author    chain.PrivateKey
	namespace chain.Namespace
	blobs     []chain.Blob
}

// squat is what keeps a squatter out of the blocks.
type squat struct {
	lasts    time.Duration // each signature, from when it is offered
	withheld bool          // the bytes
	replaced bool          // by other blobs at each offer, so that none gets a later signature
	single   bool          // it has one blob, and so fits in whatever room a block has
	floods   bool          // some do get into blocks
}

// squatsLifetime is that of a signature in the tests with squatters.
const squatsLifetime = 10 * time.Second

var squats = map[string]squat{
	"no bytes":              {lasts: squatsLifetime - time.Second, withheld: true},
	"no bytes, replaced":    {lasts: squatsLifetime - time.Second, withheld: true, replaced: true},
	"no bytes, single":      {lasts: squatsLifetime - time.Second, withheld: true, replaced: true, single: true},
	"dated ahead":           {lasts: squatsLifetime + 2*time.Second},
	"ending":                {lasts: time.Second},
	"ending soon, replaced": {lasts: 300 * time.Millisecond, replaced: true},
	// A proposer wants a signature to last for an interval and a half. These do as they arrive, and soon no more.
	"all but ending": {lasts: 1560 * time.Millisecond, floods: true},
}

// squat has a liar fill its room at every validator with four squatters, and renew their signatures five times a second.
func (l *liar) squat(how squat, squatters ...squatter) {
	w := l.world
	w.every(w.fate, 200*time.Millisecond, func() bool {
		offer, signedAt := &wire.Offer{First: true}, w.chain.ElapsedAt(l.tip(), l.node.process.Clock())+how.lasts-w.chain.PostLifetime()
		for i := range squatters {
			s := &squatters[i]
			if s.blobs == nil || how.replaced || len(w.slots(s.blobs[0].Ref(s.namespace))) > 0 {
				size := w.maxBlobs - i%2
				if s.blobs = nil; how.single {
					size = 1
				}
				for range size {
					blob := chaintest.Blob(w.fate.bytes(16))
					if s.blobs = append(s.blobs, blob); !how.withheld {
						l.held[blob.Commitment()] = blob
					}
				}
			}
			signed := w.chain.SignPost(s.author, nil, pool.Refs(s.namespace, s.blobs), signedAt)
			offer.Posts = append(offer.Posts, wire.Offered{Signed: signed, Waited: time.Hour})
		}
		l.broadcast(offer)
		return true
	})
}

// amidSquatters runs a script once for each kind of squatter, which three validators of 16 offer. Two of a liar's
// batches are in the commons. The other two are the greedy writer's, if there are shares.
func amidSquatters(t *testing.T, shares bool, script func(*testing.T, *world, squat)) {
	for kind, how := range squats {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := plain(1, 16, 1)
			s.retention, s.clockBound = 2*squatsLifetime, 10*time.Millisecond
			s.shares, s.liars = shares, map[int][]string{0: {}, 1: {}, 2: {}}
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.run(w.chain.PostLifetime() + 2*time.Second) // A signature cannot be dated before the genesis.
				for _, l := range w.plot.liars {
					own := squatter{author: l.node.key, namespace: "junk"}
					other := own
					if shares {
						other = squatter{author: greedyWriter, namespace: greedyNamespace}
					}
					l.squat(how, own, own, other, other)
				}
				w.run(3 * time.Second)
				script(t, w, how)
			})
		})
	}
}

func TestSquattersKeepNoNamespaceFromItsShare(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	amidSquatters(t, true, func(t *testing.T, w *world, _ squat) {
		var modest stopwatch
		modest.sendSteadily(w.nodes[16], 1030*time.Millisecond, 25*time.Second, &modestWriter, modestNamespace)
		w.run(30 * time.Second)
		modest.expectSaved(t, healthyWait+time.Second)
	})
}

func TestSquattersShutNobodyOutOfTheCommons(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	amidSquatters(t, false, func(t *testing.T, w *world, how squat) {
		var rollup stopwatch
		rollup.sendSteadily(w.nodes[16], 1030*time.Millisecond, 25*time.Second, nil, "rollup")
		w.run(30 * time.Second)
		if how.floods {
			rollup.expectSaved(t, 4*time.Second) // Each liar is an author in the commons, and has its turn.
		} else {
			rollup.expectSaved(t, healthyWait)
		}
		w.expectNoSkips(t)
	})
}

// floodForGood has a liar post a blob in a new name. A validator offers it as an hour old, and never takes an offer back.
func (c *crowd) floodForGood(l *liar) {
	if !l.node.validates() {
		c.pushJunk(l)
		return
	}
	blob := c.blob()
	l.held[blob.Commitment()] = blob
	l.broadcast(&wire.Offer{Posts: []wire.Offered{{Signed: l.author(blob.Ref(c.newName())), Waited: time.Hour}}})
}

// The oldest posts of a long flood are those whose signatures are ending, and they come first in every order.
func TestAFloodThatOutlastsItsSignaturesLeavesNoSlotEmpty(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 10, 4)
	s.retention, s.latency = 20*time.Second, 80*time.Millisecond // A signature then lasts for 10 s.
	s.shares, s.liars = true, map[int][]string{0: {}, 1: {}, 2: {}, 13: {}}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		c := newCrowd(w, 5*w.chain.PostLifetime())
		for _, l := range w.plot.liars {
			c.repeat(2, func() { c.floodForGood(l) })
		}
		c.repeat(2, func() { c.postGreedily(c.entry()) })
		w.run(5 * time.Second)
		var modest stopwatch
		modest.sendSteadily(w.nodes[10], 1030*time.Millisecond, c.until-w.now-5*time.Second, &modestWriter, modestNamespace)
		from := w.witness.height
		w.run(c.until - w.now)
		slots, empty := 0, 0
		for height := from + 1; height <= w.witness.height; height++ {
			if h := w.witness.headers[height]; w.nodes[h.Proposer].liar == nil {
				slots, empty = slots+w.maxBlobs, empty+w.maxBlobs-len(h.Blobs)
			}
		}
		if t.Logf("%d of the honest proposers' %d slots stayed empty", empty, slots); empty > 0 {
			t.Fail()
		}
		modest.expectSaved(t, healthyWait+time.Second)
	})
}

// Nobody lies. Sequencers within their shares post a blob every 500 ms between them, so no block is ever empty.
// A rollup in the commons posts a block's worth every 8 s, which is 0.75 blobs a second where the commons has 0.5.
func TestAFullBatchBeyondItsShareIsNotShutOutBySinglePosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length, clientsPatience = 3 * time.Minute, 30 * time.Second
	for seed := range uint64(2) {
		stage(t, plain(seed, 4, 0), func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			r, names := w.chain.FirstRegistry, traffic.Namespaces()[:traffic.Sequencers]
			for i, name := range names {
				share := chain.Rate(5.5 * traffic.PartOf(i) * float64(chain.BlobPerSecond))
				r = r.With(chain.Registration{Name: name, Writers: []chain.PublicKey{modestWriter.Public()}, Share: share})
			}
			w.enact(w.chain.SignRegistry(w.chain.OperatorKey, r))
			w.run(4 * time.Second)
			var singles, batches stopwatch
			for i := range int(2 * (length + clientsPatience).Seconds()) {
				singles.send(w.nodes[1], time.Duration(i)*500*time.Millisecond, &modestWriter, names[i%2*(1+i/2%(len(names)-1))], 1)
			}
			for at := time.Duration(0); at < length; at += 8 * time.Second {
				batches.send(w.nodes[2], at, nil, "batcher", w.maxBlobs)
			}
			w.run(length + clientsPatience + 3*time.Second)
			batches.expectSaved(t, clientsPatience)
			singles.expectSaved(t, healthyWait+time.Second)
		})
	}
}

// Every node is flooded in the commons, with three times the chain's rate between them, and no client tries again.
// Ten seconds later three rollups begin to use their shares, which halves the pace at which the flood is served.
func TestAPostThatIsTakenOnAmidAFloodIsSavedBeforeItsClientGivesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length, warmUp, politeGap, clientsPatience = time.Minute, 10 * time.Second, 970 * time.Millisecond, 30 * time.Second
	for seed := range uint64(4) {
		stage(t, plain(seed, 4, 3), func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			r, names := w.chain.FirstRegistry, traffic.Namespaces()[:3]
			for _, name := range names {
				share := chain.Rate(float64(chain.BlobPerSecond) / politeGap.Seconds())
				r = r.With(chain.Registration{Name: name, Writers: []chain.PublicKey{modestWriter.Public()}, Share: share})
			}
			w.enact(w.chain.SignRegistry(w.chain.OperatorKey, r))
			w.run(time.Duration(seed) * time.Second / 12) // The flood begins at different times after a block.
			var polite, flood stopwatch
			for i, name := range names {
				for at := warmUp; at < warmUp+length; at += politeGap {
					polite.send(w.nodes[3+i], at, &modestWriter, name, 1)
				}
			}
			for i := range int(18 * (warmUp + length).Seconds()) {
				w.after(time.Duration(i)*time.Second/18, func() {
					began := w.now
					flood.sent++
					w.postOnce(w.nodes[i%len(w.nodes)], func(err error) {
						if errors.Is(err, pool.ErrOverloaded) {
							flood.sent--
						} else if err == nil {
							flood.waits = append(flood.waits, w.now-began)
						}
					})
				})
			}
			w.run(warmUp + length + clientsPatience)
			flood.expectSaved(t, clientsPatience)
			polite.expectSaved(t, healthyWait+time.Second)
		})
	}
}

// Two validators are gone for good, and four more for a minute, while followers take three posts a second.
// Blobs and links are both an eighth of their usual size, to spare memory.
func TestTheBacklogOfAnOutageIsSoonGone(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	drainAfterAnOutage(t, 1)
}

// With these seeds the four stop in the middle of a height, so they must pass in three rounds when they return.
func TestTheBacklogIsAsSoonGoneIfTheOutageBeganAmidAVote(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	drainAfterAnOutage(t, 15)
	drainAfterAnOutage(t, 13)
}

func drainAfterAnOutage(t *testing.T, seed uint64) {
	const outage, drained, watched = time.Minute, 20 * time.Second, 15 * time.Second
	s := onLimitedMachines(16, 9)
	s.seed, s.retention, s.blobSize, s.bandwidth = seed, time.Hour, s.blobSize/8, s.bandwidth/8
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			n.contact.Region = wan.Regions[RegionOf(n.id)]
		}
		w.run(3 * time.Second)
		for _, n := range w.nodes[:2] {
			n.process.kill(time.Hour)
		}
		w.run(10 * time.Second)
		for _, n := range w.nodes[2:6] {
			n.process.kill(outage)
		}
		var backlog, later stopwatch
		for i := range int(3 * (outage + drained + watched).Seconds()) {
			sw, at := &backlog, time.Duration(i)*time.Second/3
			if at >= outage+drained {
				sw = &later
			}
			sw.send(w.nodes[16+i%9], at, nil, chain.Namespace(fmt.Sprint("rollup-", i%10)), 1)
		}
		w.run(outage + drained + watched + 3*time.Second)
		backlog.expectSaved(t, outage+10*time.Second)
		later.expectSaved(t, healthyWait+time.Second)
	})
}

// A change to the registry goes before every post, and any member can offer junk as one.
func TestJunkChangesAreReadOnlyAsFastAsTheirSenderPays(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	// A lone liar's budget, with all of the surplus, pays for about 150 checks a second once its savings are spent.
	const length, mostPerSecond = 10 * time.Second, 200
	s := onLimitedMachines(4, 0)
	s.retention, s.blobSize, s.liars[0] = time.Hour, 200, []string{}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		c, l, victim := newCrowd(w, 3*time.Second+length), w.plot.liars[0], w.nodes[1]
		c.repeat(1000/float64(w.maxBlobs), func() {
			blob := c.blob()
			l.held[blob.Commitment()] = blob
			l.send(victim, l.offer(blob.Ref(chain.RegistryNamespace)))
		})
		var rollup stopwatch
		rollup.sendSteadily(w.nodes[2], 1030*time.Millisecond, c.until-w.now, nil, "rollup")
		w.run(c.until - w.now - length)
		before := len(victim.process.loop.known)
		w.run(length)
		perSecond := (len(victim.process.loop.known) - before) / int(length.Seconds())
		if t.Logf("it met %d signatures a second", perSecond); perSecond > mostPerSecond {
			t.Errorf("that is over %d", mostPerSecond)
		}
		w.run(3 * time.Second)
		rollup.expectSaved(t, healthyWait+time.Second)
	})
}
