package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// postOnce posts a new blob at a node, and passes on how that ended.
func (w *world) postOnce(n *node, done func(error)) {
	p, blob := n.process, chaintest.Blob(w.fate.bytes(w.blobSize))
	p.do(func() { p.replica.Post("a", []chain.Blob{blob}, func(_ []chain.Receipt, err error) { done(err) }) })
}

// cutSilently parts some nodes from the others. No session ends, so only silence shows it.
func (w *world) cutSilently(d time.Duration, side []*node) {
	w.barriers = append(w.barriers, &barrier{until: w.now + d, holds: true, blocks: func(from, to *node) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}})
}

// Nodes 0 to 6 are validators, and the other four followers.
func TestANodeThatCannotCommitSaysSoWithinFourSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const outage = 12 * time.Second
	for name, fault := range map[string]func(*world) (stuck []*node){
		"a follower is cut off": func(w *world) []*node {
			w.cutSilently(outage, w.nodes[7:8])
			return w.nodes[7:8]
		},
		"a validator is cut off": func(w *world) []*node {
			w.cutSilently(outage, w.nodes[:1])
			return w.nodes[:1]
		},
		"two validators are cut off with the followers": func(w *world) []*node {
			w.cutSilently(outage, w.nodes[5:])
			return w.nodes[5:]
		},
		"the validators are split": func(w *world) []*node {
			w.cutSilently(outage, w.nodes[:3])
			return w.nodes
		},
		"three validators freeze": func(w *world) []*node {
			for _, n := range w.nodes[:3] {
				n.process.pause(outage)
			}
			return w.nodes[3:]
		},
		"three validators are killed": func(w *world) []*node {
			for _, n := range w.nodes[:3] {
				n.process.kill(outage)
			}
			return w.nodes[3:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				stage(t, plain(seed+1, 7, 4), func(w *world) {
					for _, f := range w.nodes[7:] {
						f.contacts = w.nodes[0].contacts // A follower that knows only another is cut off with it.
					}
					w.run(5*time.Second + time.Duration(seed)*210*time.Millisecond)
					w.clients.quiet = true
					cut, stuck, unanswered := w.now, fault(w), 0
					for ; w.now < cut+outage-time.Second; w.run(time.Second / 2) {
						for _, n := range slices.DeleteFunc(w.running(), func(n *node) bool { return n.process.pausedUntil > w.now }) {
							sent, isStuck := w.now, slices.Contains(stuck, n)
							unanswered++
							w.postOnce(n, func(err error) {
								switch unanswered--; {
								case !isStuck && errors.Is(err, replica.ErrStalled):
									t.Errorf("seed %d: %s can commit, and sent its client away %v after the fault", seed+1, n, w.now-cut)
								case isStuck && w.now > max(cut+4*time.Second, sent+50*time.Millisecond):
									t.Errorf("seed %d: %s took until %v to answer a post of %v with: %v", seed+1, n, w.now-cut, sent-cut, err)
								}
							})
						}
					}
					w.until("every post has its answer", func() bool { return unanswered == 0 })
					w.calm()
				})
			}
		})
	}
}

// stopVoting has some validators lose their signing records. They are still heard and yet do not vote, just as in a long round.
func (w *world) stopVoting(validators []*node) {
	for _, n := range validators {
		w.loseDisk(n.process, audit.EmptyDisk)
		w.until("it is back", n.up)
	}
	w.run(time.Second)
}

func TestANodeThatHearsAQuorumOutwaitsSlowRounds(t *testing.T) {
	stage(t, plain(1, 4, 1), func(w *world) {
		w.run(3500 * time.Millisecond)
		w.clients.quiet = true
		stopped := w.now
		w.stopVoting(w.nodes[:2])
		answers := 0
		for _, n := range w.nodes[2:] {
			w.postOnce(n, func(err error) {
				if answers++; !errors.Is(err, replica.ErrStalled) || w.now < stopped+15*time.Second {
					t.Errorf("%s answered %v after the chain stopped: %v", n, w.now-stopped, err)
				}
			})
		}
		if w.run(21 * time.Second); answers != 3 {
			t.Errorf("%d of 3 clients were sent away", answers)
		}
	})
}

// A client tries its own node and two others, and then returns to its own until that takes the post.
func TestPostsThatWereSentAwayInAnOutageAreServedOldestFirst(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, c := range []struct{ followers, namespaces int }{{12, 10}, {3, 1}, {1, 1}} { // One node has room for a third of the posts.
		t.Run(fmt.Sprint(c.followers, " followers"), func(t *testing.T) { sitOutAnOutage(t, c.followers, c.namespaces) })
	}
}

func sitOutAnOutage(t *testing.T, entries, namespaces int) {
	const outage, rate = time.Minute, 3
	s := onLimitedMachines(7, entries)
	s.retention, s.blobSize, s.bandwidth = time.Hour, s.blobSize/8, s.bandwidth/8 // to spare memory
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			n.contact.Region = wan.Regions[RegionOf(n.id)]
			if !n.validates() {
				n.contacts = w.nodes[0].contacts
			}
		}
		w.run(5 * time.Second)
		w.cutSilently(outage, w.nodes[:3])
		followers, saved, longest := w.nodes[7:], 0, time.Duration(0)
		for i := range rate * 90 {
			blobs, began := []chain.Blob{chaintest.Blob(w.fate.bytes(w.blobSize))}, w.now
			var try func(attempt int)
			try = func(attempt int) {
				p := followers[(i+attempt)%len(followers)].process
				p.do(func() {
					p.replica.Post(chain.Namespace(fmt.Sprint("rollup-", i%namespaces)), blobs, func(_ []chain.Receipt, err error) {
						switch {
						case err == nil:
							saved, longest = saved+1, max(longest, w.now-began)
						case attempt < 2:
							w.after(0, func() { try(attempt + 1) })
						default:
							w.after(w.fate.between(time.Second, 2*time.Second), func() { try(len(followers)) })
						}
					})
				})
			}
			try(0)
			w.run(time.Second / rate)
		}
		w.until("all are saved", func() bool { return saved == rate*90 })
		within(t, "the longest wait", longest, outage, outage+5*time.Second)
	})
}

// The flood's client posts without pause at the node of a light user, and makes again each post that was not saved.
func TestAFloodGainsLittleFromAShortStall(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const outage = 6 * time.Second
	stage(t, plain(1, 4, 1), func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		w.cutSilently(outage, w.nodes[:2])
		w.run(outage / 2)
		entry := w.nodes[4]
		for range 400 {
			blobs := []chain.Blob{chaintest.Blob(w.fate.bytes(8))}
			var try func()
			try = func() {
				entry.process.do(func() {
					entry.process.replica.Post("flood", blobs, func(_ []chain.Receipt, err error) {
						if err != nil {
							w.after(time.Second, try)
						}
					})
				})
			}
			try()
		}
		w.run(outage/2 + 2*time.Second)
		within(t, "the light user's longest wait", slices.Max(w.postEvery(3*time.Second, 3, entry)), 0, outage+healthyWait)
	})
}

// They list a follower among their contacts, as they would an archive, and so go on getting the blocks. But no post of theirs reaches a proposer.
// Nor does one of the follower that has only them.
func TestValidatorsThatAreFedOnlyByAFollowerSayThatTheyCannotCommit(t *testing.T) {
	for cut := 1; cut <= 2; cut++ {
		stage(t, plain(uint64(cut), 7, 2), func(w *world) {
			side, follower, child := slices.Clone(w.nodes[:cut]), w.nodes[7], w.nodes[8]
			w.clients.quiet, child.contacts = true, []wire.Contact{side[0].contact}
			w.run(time.Second)
			child.process.kill(time.Second)
			w.run(5 * time.Second)
			for _, n := range side {
				n.process.do(func() { n.process.Dial(follower.contact) })
			}
			side = append(side, child)
			w.barriers = append(w.barriers, &barrier{until: w.now + 21*time.Second, holds: true, blocks: func(from, to *node) bool {
				return (from != follower && to != follower || from == child || to == child) && slices.Contains(side, from) != slices.Contains(side, to)
			}})
			w.run(4 * time.Second)
			for range 15 {
				for _, n := range side {
					var answer error
					w.postOnce(n, func(err error) { answer = err })
					if w.run(50 * time.Millisecond); !errors.Is(answer, replica.ErrStalled) {
						t.Fatalf("%d cut off: %s at height %d answers %v", cut, n, n.tip(), answer)
					}
				}
				w.run(900 * time.Millisecond)
			}
			if side[0].tip()+3 < w.witness.height {
				t.Errorf("%d cut off: %s was not fed, which tests nothing", cut, side[0])
			}
			w.calm()
		})
	}
}

// Each follower can reach only its two neighbours, and the first one the validators.
func TestAFollowerAtTheEndOfALongLineTakesPosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, hops := range []int{10, 20} {
		postAtTheEndOfALine(t, hops)
	}
}

func postAtTheEndOfALine(t *testing.T, hops int) {
	const validators = 4
	s := plain(1, validators, hops)
	s.interval = 5 * time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		place := func(n *node) int { return max(0, n.id-validators+1) }
		for _, n := range w.nodes[validators:] {
			n.contacts = []wire.Contact{w.nodes[n.id-1].contact}
		}
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return place(from) > place(to)+1 || place(to) > place(from)+1 }}}
		w.run(time.Second)
		for _, n := range w.nodes[validators:] {
			n.process.kill(time.Second)
		}
		w.run(time.Minute)
		for _, n := range w.nodes[len(w.nodes)-2:] {
			answer := errors.New("no answer")
			w.postOnce(n, func(err error) { answer = err })
			if w.run(20 * time.Second); answer != nil && place(n) == hops {
				t.Errorf("%d hops from a validator: %v", hops, answer)
			} else if answer != nil {
				t.Fatalf("the control has failed: %v", answer)
			}
		}
	})
}

// testifyOverLinks leaves seven validators only the links that some pairs have, and has the first asked for a testimony.
func testifyOverLinks(t *testing.T, isLinked func(lower, higher int) bool) {
	stage(t, plain(1, 7, 0), func(w *world) {
		w.run(5 * time.Second)
		w.barriers = append(w.barriers, &barrier{until: w.now + 30*time.Second, holds: true, blocks: func(from, to *node) bool {
			a, b := slices.Index(w.nodes, from), slices.Index(w.nodes, to)
			return !isLinked(min(a, b), max(a, b))
		}})
		w.run(10 * time.Second)
		p, nonce, testified := w.nodes[0].process, chain.Hash{1}, false
		p.do(func() {
			p.replica.Confirm(nonce, timing.TestimonyPatience, func(got chain.Testimony) {
				testified = w.chain.AreQuorum(got.AllHeads()) && w.chain.VerifyHeads(nonce, got) == nil
			})
		})
		w.run(15 * time.Second)
		if reason := p.replica.Status().CannotCommit; reason != "" {
			t.Errorf("it cannot commit: %s", reason)
		} else if !testified {
			t.Error("it is live, but gives no testimony")
		}
		w.run(10 * time.Second)
	})
}

// The first four reach each other, and the last four. So only the fourth has sessions with a quorum.
func TestAValidatorTestifiesThroughTheOnlyOneThatReachesAQuorum(t *testing.T) {
	testifyOverLinks(t, func(a, b int) bool { return b <= 3 || a >= 3 })
}

// They form a ring with three links across it, so none reaches more than three others.
func TestAValidatorTestifiesThoughNoneHasSessionsWithAQuorum(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	testifyOverLinks(t, func(a, b int) bool { return b == a+1 || b == a+6 || a < 3 && b == a+3 })
}
