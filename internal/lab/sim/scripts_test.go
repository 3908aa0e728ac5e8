package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// partCampsAtALiarsTurn cuts the honest nodes' two camps apart as a height begins in which a liar proposes first.
// With an honest proposer only one camp would get a block, and the other would merely fall behind.
func (w *world) partCampsAtALiarsTurn() {
	w.run(time.Second)
	w.clients.quiet = true
	w.until("a liar proposes next", func() bool {
		height := w.witness.height
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.tip() != height }) &&
			w.nodes[w.nodes[0].process.replica.Status().Proposer].liar != nil
	})
	w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool {
		return from.liar == nil && to.liar == nil && w.plot.camps[from.id] != w.plot.camps[to.id]
	}}}
}

// The same attack is run with f liars, where it must fail, and with one more.
func TestMoreThanFLiarsAreCaught(t *testing.T) {
	attack := func(liars int) Result {
		s := plain(1, 7, 0)
		for id := range liars {
			s.liars[id] = []string{"flattery", "two proposals"}
		}
		return play(s, nil, func(w *world) {
			w.partCampsAtALiarsTurn()
			w.run(30 * time.Second)
		})
	}
	if err := attack(2).Err; err != nil {
		t.Errorf("with 2 liars of 7: %v", err)
	}
	if report := attack(3).Report; report.Verdicts[audit.Agreement].Breaches == 0 || !report.TooManyFaulty {
		t.Errorf("with 3 liars of 7 the audit finds no fork:\n%s", report)
	}
}

func TestAQuorumOfLostRecordsStallsUntilTheOperatorRecovers(t *testing.T) {
	stage(t, plain(1, 4, 1), func(w *world) {
		w.run(3500 * time.Millisecond)
		lost := w.nodes[:2]
		for _, n := range lost {
			w.loseDisk(n.process, audit.EmptyDisk)
		}
		w.run(10 * time.Second)
		stuck := w.witness.height
		w.run(10 * time.Second)
		for _, n := range lost {
			s := n.process.replica.Status()
			if w.witness.height != stuck || s.State != replica.Stalled || !strings.Contains(s.Reason, "Lost signing records") {
				t.Errorf("the chain went from %d to %d, and %s says %+v", stuck, w.witness.height, n, s)
			}
			n.process.recoverWithout(w.down())
		}
		w.calm()
	}, replica.Recovered.String())
}

func TestOffersWithoutBytesDoNotShutOutPosts(t *testing.T) {
	s := plain(1, 4, 0)
	s.liars[0] = []string{"empty offers"}
	stage(t, s, func(w *world) {
		w.run(40 * time.Second)
		w.calm()
	})
}

func TestAFollowerLeavesGatewaysThatAreAllLiars(t *testing.T) {
	for _, lie := range []string{"swallowed posts", "stale news"} {
		t.Run(lie, func(t *testing.T) {
			s := plain(1, 10, 1)
			s.liars = map[int][]string{0: {lie}, 1: {lie}, 2: {lie}}
			stage(t, s, func(w *world) {
				follower := w.nodes[10]
				follower.preferFirst(3)
				w.clients.quiet = true
				w.run(time.Second)
				w.clients.sendTo(follower, w.clients.compose())
				w.calm()
			}, "lie: "+lie)
		})
	}
}

func TestARetriedBatchGetsNoReceiptFromBeforeTheWindow(t *testing.T) {
	s := plain(1, 4, 1)
	s.retention = 2 * time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(time.Second)
		entry, blobs := w.nodes[4], []chain.Blob{chaintest.Blob([]byte("early")), chaintest.Blob([]byte("late"))}
		early, batch := &post{namespace: "a", blobs: blobs[:1]}, &post{namespace: "a", blobs: blobs}
		w.clients.sendTo(entry, early)
		w.until("the first blob is saved", func() bool { return early.saved })
		// The follower goes on hearing the chain, but cannot hand on the batch.
		w.barriers = []*barrier{{until: never, blocks: func(from, _ *node) bool { return from == entry }}}
		w.clients.sendTo(entry, batch)
		w.run(4 * time.Second)
		w.clients.sendTo(entry, batch)
		w.calm()
	})
}

// A node that is cut off is posted a blob twice: within the window of a block that it lacks, and after that.
func TestARepeatThatJoinsAWaitingPostHasItsOwnWindow(t *testing.T) {
	s := plain(1, 4, 1)
	s.retention = 3 * time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		entry, blobs := w.nodes[4], []chain.Blob{chaintest.Blob([]byte("repeated"))}
		w.block(8*time.Second, func(from, to *node) bool { return from == entry || to == entry })
		w.clients.sendTo(entry, &post{namespace: "a", blobs: blobs})
		first := w.save(w.nodes[0], blobs...)[0]
		w.run(5 * time.Second)
		if again := w.save(entry, blobs...)[0]; again.Height <= first.Height {
			t.Errorf("the repeat has a receipt for block %d, whose window had ended", again.Height)
		}
	})
}

// Around the end of a blob's retry window, the node that has the client, the ingress validator and
// the proposer disagree on whether it is a repeat, for their clocks and tips differ.
func TestABatchIsNotSplitAsTheWindowOfOneOfItsBlobsEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	blobs := []chain.Blob{chaintest.Blob([]byte("repeated")), chaintest.Blob([]byte("new"))}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			for late := -300 * time.Millisecond; late <= 500*time.Millisecond; late += 100 * time.Millisecond {
				s := plain(seed+1, 4, 1)
				s.retention = 4 * time.Second
				stage(t, s, func(w *world) {
					w.clients.quiet = true
					w.run(3 * time.Second)
					entry := w.nodes[3+seed%2] // a validator, or the follower
					first := w.save(entry, blobs[0])[0]
					w.run(first.ExpiresAt.Std().Add(late).Sub(w.clock()))
					if got := w.save(entry, blobs...); got[0] != first && (got[0].Height != got[1].Height || got[0].Index > got[1].Index) {
						t.Errorf("posted %s after the window, it is at %d/%d and %d/%d", late, got[0].Height, got[0].Index, got[1].Height, got[1].Index)
					}
				})
			}
		})
	}
}

// A validator that has committed the first blob ignores the batch, and full blocks are slow to give that away.
func TestABatchThatOverlapsAFreshBlockIsSentAgainAtOnce(t *testing.T) {
	blobs := []chain.Blob{chaintest.Blob([]byte("just committed")), chaintest.Blob([]byte("new"))}
	for seed := range uint64(5) {
		stage(t, plain(seed+1, 4, 1), func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			for i := range 7 * w.maxBlobs {
				if i == w.maxBlobs {
					w.clients.sendTo(w.nodes[1], &post{namespace: "a", blobs: blobs[:1]})
				}
				w.clients.sendTo(w.nodes[1], &post{namespace: "a", blobs: []chain.Blob{chaintest.Blob([]byte{byte(i)})}})
			}
			w.until("a validator has the first blob", func() bool {
				return slices.ContainsFunc(w.validators(), func(n *node) bool {
					_, found, _ := n.process.store.NewestIn("a", blobs[0].Commitment())
					return found
				})
			})
			entry := w.nodes[4]
			before := w.coverage[replica.Posted.String()]
			entry.process.do(func() { entry.process.replica.Post("a", blobs, func([]chain.Receipt, error) {}) })
			if w.run(time.Second); w.coverage[replica.Posted.String()]-before < 3 {
				t.Errorf("seed %d: after a second no validator has taken on the rest", seed+1)
			}
		})
	}
}

func TestAFollowerHandsOnTheNewPartOfABatchOnce(t *testing.T) {
	blobs := []chain.Blob{chaintest.Blob([]byte("repeated")), chaintest.Blob([]byte("new"))}
	stage(t, plain(1, 4, 1), func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		w.save(w.nodes[4], blobs[0])
		before := w.coverage[replica.Posted.String()]
		w.save(w.nodes[4], blobs...)
		if taken := w.coverage[replica.Posted.String()] - before; taken != 2+3 {
			t.Errorf("blobs were taken on %d times, not twice at the follower and once at each of its gateways", taken)
		}
	})
}

// A node that is cut off lacks a block, and is posted its blob again inside the retry window. It returns after
// the window, in time to fetch the block or too late for that. Either way the blob must not be committed anew.
func TestARepeatThatWaitsAtACutOffNodeTakesNoSecondSlot(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	blobs := []chain.Blob{chaintest.Blob([]byte("repeated"))}
	for _, away := range []time.Duration{21 * time.Second, time.Minute} {
		for seed := range uint64(6) {
			s := plain(seed+1, 4, 1)
			s.retention = 20 * time.Second
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.run(3 * time.Second)
				entry, witness := w.nodes[3+seed%2], w.nodes[0] // a validator, or the follower
				w.block(away+2*time.Second, func(from, to *node) bool { return from == entry || to == entry })
				first, answered := w.save(witness, blobs...)[0], false
				entry.process.do(func() {
					entry.process.replica.Post("a", blobs, func(got []chain.Receipt, err error) {
						if answered = true; err == nil && got[0] != first {
							t.Errorf("seed %d, away for %s: a receipt for block %d, not %d", seed+1, away, got[0].Height, first.Height)
						}
					})
				})
				w.until("the repeat is answered", func() bool { return answered })
				w.run(5 * time.Second)
				if place, _, _ := witness.process.store.NewestIn("a", first.Commitment); place.Height != first.Height {
					t.Errorf("seed %d, away for %s: it is in blocks %d and %d", seed+1, away, first.Height, place.Height)
				}
			})
		}
	}
}

// The same, but the node first meets another that was cut off a little later. It commits that one's old blocks, and knows of no more.
func TestARepeatIsStillHeldBackAfterOldBlocksFromAStalePeer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	blobs := []chain.Blob{chaintest.Blob([]byte("repeated"))}
	for seed := range uint64(4) {
		s := plain(seed+1, 7, 1)
		s.retention = 20 * time.Second
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			entry, stale, witness := w.nodes[6+seed%2], w.nodes[5], w.nodes[0] // a validator, or the follower
			w.block(25*time.Second, func(from, to *node) bool { return from == entry || to == entry })
			w.run(3 * time.Second)
			w.block(22*time.Second, func(from, to *node) bool { return from == stale || to == stale })
			w.block(26*time.Second, func(from, to *node) bool { return (from == entry || from == stale) != (to == entry || to == stale) })
			w.run(time.Second)
			first := w.save(witness, blobs...)[0]
			w.run(12 * time.Second)
			entry.process.do(func() { entry.process.replica.Post("a", blobs, func([]chain.Receipt, error) {}) })
			w.run(30 * time.Second)
			if place, _, _ := witness.process.store.NewestIn("a", first.Commitment); place.Height != first.Height {
				t.Errorf("seed %d: it is in blocks %d and %d", seed+1, first.Height, place.Height)
			}
		})
	}
}

// save posts blobs at a node, and runs until it has their receipts. Only a fast-forward, or being cut off from a chain that has gone on, excuses a refusal.
func (w *world) save(entry *node, blobs ...chain.Blob) (receipts []chain.Receipt) {
	var send func()
	send = func() {
		entry.process.do(func() {
			entry.process.replica.Post("a", blobs, func(got []chain.Receipt, err error) {
				if receipts = got; errors.Is(err, replica.ErrUnavailable) && w.coverage[replica.FastForwarded.String()] > 0 {
					w.after(time.Millisecond, send)
				} else if errors.Is(err, replica.ErrStalled) && entry.process.replica.Status().Height < w.witness.height {
					w.every(w.fate, time.Millisecond, func() (waits bool) {
						if waits = entry.process.replica.Status().CannotCommit != ""; !waits {
							send()
						}
						return waits
					})
				} else if err != nil {
					w.fail("%s refused a post: %v", entry, err)
				}
			})
		})
	}
	send()
	w.until("the post is saved", func() bool { return receipts != nil })
	return receipts
}

// The post is committed while its follower hears nothing, and has expired by the time it
// does. By the follower's slow clock the retry window is still open.
func TestNoReceiptIsForABlockThatAFastForwardOnlyCrossed(t *testing.T) {
	s := plain(1, 4, 1)
	s.retention = 30 * time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		entry := w.nodes[4]
		w.block(48*time.Second, func(_, to *node) bool { return to == entry })
		w.after(5*time.Second, func() { entry.misdate(-time.Minute) })
		got := w.save(entry, chaintest.Blob([]byte("crossed")))[0]
		if held := entry.process.store.Bounds(); got.Height < held.Kept {
			t.Errorf("a receipt for block %d, from a node that holds %d to %d", got.Height, held.Kept, held.Tip.Height)
		}
	}, replica.FastForwarded.String())
}

// A follower is posted again the blobs of the last blocks that it has just crossed. By its slow clock they are still repeats.
// The blocks are full, so that it is not at the tip at once, and the window is short, so that it is near enough to take posts.
func TestARepeatAfterAFastForwardGetsNoReceiptForACrossedBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(2) {
		s := plain(seed+1, 4, 1)
		s.retention = 3 * time.Second // With its margin that is six blocks.
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			entry := w.nodes[4]
			entry.misdate(-time.Minute)
			w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return from == entry || to == entry }}}
			var blobs []chain.Blob
			for i := range 30 {
				for j := range w.maxBlobs {
					blobs = append(blobs, chaintest.Blob(slices.Repeat([]byte{byte(i), byte(j)}, chain.MaxBlobSize/2)))
				}
				w.save(w.nodes[0], blobs[i*w.maxBlobs:]...)
			}
			w.barriers = nil
			w.until("it has fast-forwarded", func() bool { return w.coverage[replica.FastForwarded.String()] > 0 })
			held, tempted := entry.process.store.Bounds(), false
			for _, blob := range blobs {
				place, found, _ := entry.process.store.NewestIn("a", blob.Commitment())
				if !found || place.Height >= held.Kept || held.Tip.Time.Sub(place.Time) >= s.retention {
					continue
				}
				tempted = true
				entry.process.do(func() {
					entry.process.replica.Post("a", []chain.Blob{blob}, func(got []chain.Receipt, err error) {
						if err != nil {
							t.Errorf("seed %d: the post was refused, which tests nothing: %v", seed+1, err)
						} else if got[0].Height < held.Kept {
							t.Errorf("seed %d: a receipt for block %d, from a node that holds %d to %d", seed+1, got[0].Height, held.Kept, held.Tip.Height)
						}
					})
				})
			}
			if !tempted {
				t.Errorf("seed %d: no crossed block is inside the retry window", seed+1)
			}
			w.run(5 * time.Second)
		})
	}
}

func TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(farSeeds) {
		for _, c := range []struct {
			down    time.Duration
			watched int // intervals, under load
		}{{2 * time.Second, 0}, {2 * time.Second, 300}, {3 * time.Second, 300}} {
			t.Run(fmt.Sprintf("seed %d, down for %s, watched for %d", seed+1, c.down, c.watched), func(t *testing.T) {
				t.Parallel()
				s := plain(seed+1, 4, 0)
				s.interval, s.latency = 100*time.Millisecond, 120*time.Millisecond
				stage(t, s, func(w *world) { rejoinFromAfar(w, c.down, c.watched) })
			})
		}
	}
}

// rejoinFromAfar gives a validator one second from its restart, and from then on a lag of three heights.
// In the calm it must come within one.
func rejoinFromAfar(w *world, down time.Duration, watched int) {
	for _, n := range w.nodes {
		n.contact.Region = "here"
	}
	far := w.nodes[3]
	far.contact.Region = "far away"
	w.run(2 * time.Second)
	far.process.kill(down)
	w.run(down + time.Second)
	for range watched {
		if w.run(w.interval); far.tip()+3 < w.witness.height {
			w.fail("it is at height %d, and the chain at %d", far.tip(), w.witness.height)
			return
		}
	}
	w.calm()
}

func TestDamageThatOnlyASyncingPeerMeetsIsRepaired(t *testing.T) {
	stage(t, plain(1, 4, 2), func(w *world) {
		upstream, late := w.nodes[4], w.nodes[5]
		late.contacts = []wire.Contact{upstream.contact}
		w.run(2 * time.Second)
		blob := w.fate.bytes(64)
		w.save(upstream, chaintest.Blob(blob))
		w.run(time.Minute) // Long enough that the clients' few reads do not find it first.
		upstream.rotted, upstream.suspectBelow = true, math.MaxUint64
		damaged := false
		walk(upstream.disk, segmentDir, func(_ string, files []string) {
			for _, name := range files {
				if data := readFile(upstream.disk, name); bytes.Contains(data, blob) {
					data[bytes.Index(data, blob)] ^= 1
					writeFile(upstream.disk, name, data)
					damaged = true
				}
			}
		})
		if !damaged {
			w.fail("no segment has the blob")
		}
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool {
			return from == late && to != upstream || to == late && from != upstream
		}}}
		w.loseDisk(late.process, audit.EmptyDisk)
		goal := w.witness.height
		w.await(10*time.Second, func() error {
			if !late.up() || late.tip() < goal {
				return errors.New("the new follower is stuck")
			}
			return nil
		})
	}, replica.BlockRepaired.String())
}

func TestAClockJumpDoesNotStrandARepeatedPost(t *testing.T) {
	stage(t, plain(1, 4, 0), func(w *world) {
		w.clients.quiet = true
		w.run(time.Second)
		p, entry := w.clients.compose(), w.nodes[0]
		w.clients.sendTo(entry, p)
		w.until("it is saved", func() bool { return p.saved })
		entry.misdate(2 * w.chain.RetryWindow())
		w.clients.sendTo(entry, p)
		w.calm()
	})
}

// down returns the validators that do not run.
func (w *world) down() (down chain.Set) {
	for _, n := range w.validators() {
		if !n.up() {
			down.Add(n.id)
		}
	}
	return down
}

// resumeAtOnce has the operator run barge resume as soon as any validator waits, whoever is missing.
func (w *world) resumeAtOnce() {
	w.every(w.diceFor(1), 20*time.Millisecond, func() bool {
		for _, n := range w.running() {
			if n.validates() && !n.process.log.Proved() {
				if order := n.process.replica.Status().Resume; order != nil {
					n.process.resume(*order)
				}
			}
		}
		return true
	})
}
