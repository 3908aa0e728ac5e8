package followtree_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/followtree"
)

func allFed(s shape) bool     { return s.unfed == 0 }
func allCanPost(s shape) bool { return s.noOutlet == 0 }

// Three levels under 120 validators hold 2,520 followers, if every tree is perfect.
func shallowAndLocal(s shape) bool {
	return allFed(s) && allCanPost(s) && s.deepest() <= 4 && s.farFed == 0 && s.farOutlets == 0
}

func settled(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 120, 1880)
	w.expect("all are fed", 5*time.Second, allFed)
	w.expect("the trees are shallow and local", time.Minute, shallowAndLocal)
	return w
}

func TestFollowersFormShallowTreesAndMoveWithoutMissingABlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := settled(t)
	w.misses, w.dials = 0, 0
	w.run(time.Minute)
	t.Logf("a minute later, after %d dials: %+v", w.dials, w.shape())
	if s := w.shape(); w.misses > 0 || !shallowAndLocal(s) {
		t.Errorf("%d blocks were missed, and the trees are %+v", w.misses, s)
	}
	feeds := map[*node]int{}
	for _, n := range w.followers {
		path, _ := n.path()
		feeds[path[0]]++
	}
	for n, children := range feeds {
		if children > 4 || n.seeker == nil && children > 1 || len(n.sessions) > 96 {
			t.Errorf("%s feeds %d followers, and has %d sessions", n.Name, children, len(n.sessions))
		}
	}
}

func TestTreesRepairWhenAThirdOfTheParentsFail(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, fail := range map[string]func(*node){"dead": kill, "frozen": freeze, "withholding": withhold, "colluding": collude} {
		t.Run(name, func(t *testing.T) {
			w := settled(t)
			for _, n := range slices.Concat(w.validators, w.followers) {
				if w.rand.IntN(3) == 0 {
					fail(n)
				}
			}
			w.misses = 0
			w.expect("all can post", 3*time.Second, allCanPost)
			w.expect("all are fed", 30*time.Second, allFed)
			t.Logf("%d blocks had to be fetched", w.misses)
		})
	}
}

func TestFollowersThatWithholdCannotKeepEveryPlaceOfARegion(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, lie := range map[string]func(*node){"alone": withhold, "colluding": collude} {
		t.Run(name, func(t *testing.T) {
			w := settled(t)
			for _, n := range w.followers {
				if path, _ := n.path(); len(path) == 1 && n.Region == "0" {
					lie(n)
				}
			}
			w.expect("all are fed", time.Minute, allFed)
			w.run(10 * time.Second)
			w.misses = 0
			if w.run(time.Minute); w.misses > 0 {
				t.Errorf("%d more blocks had to be fetched", w.misses)
			}
		})
	}
}

func TestAValidatorsChildIsOustedOnlyIfMostAreUnfedForLong(t *testing.T) {
	for _, c := range []struct {
		unfed, seconds int // of six followers
		ousted         bool
	}{{3, 60, false}, {4, 9, false}, {4, 12, true}} {
		var children followtree.Children
		ask := func(follower byte) bool {
			return children.Request(wire.Contact{Key: chain.PublicKey{follower}}, &wire.Follow{}, []chain.PublicKey{{9}}).Accepted
		}
		ask(6)
		random, taken := rand.New(rand.NewPCG(1, 2)), 0
		for second := range c.seconds {
			for follower := range byte(6) {
				beat := &wire.Heartbeat{}
				if int(follower) >= c.unfed {
					beat.Lineage = []chain.PublicKey{{9}, {follower + 1}}
				}
				children.Heard(wire.Contact{Key: chain.PublicKey{follower + 1}}, beat)
			}
			children.Review(time.Unix(int64(second), 0), random)
			for follower := range byte(5) {
				if ask(follower + 1) {
					taken++
					break
				}
			}
		}
		if taken > 0 != c.ousted {
			t.Errorf("with %d unfed for %d s, the place was given %d times", c.unfed, c.seconds, taken)
		}
	}
}

// A validator looks at its followers only when it commits, and they are often unfed just after a stall.
func TestAStallOfTheChainDoesNotCostAChildItsPlace(t *testing.T) {
	var children followtree.Children
	child, other, validator := chain.PublicKey{1}, chain.PublicKey{2}, []chain.PublicKey{{9}}
	children.Request(wire.Contact{Key: child}, &wire.Follow{}, validator)
	random := rand.New(rand.NewPCG(1, 2))
	children.Heard(wire.Contact{Key: other}, &wire.Heartbeat{Lineage: append(validator, child, other)})
	children.Review(time.Unix(1, 0), random)
	children.Heard(wire.Contact{Key: other}, &wire.Heartbeat{})
	children.Review(time.Unix(60, 0), random)
	if children.Request(wire.Contact{Key: other}, &wire.Follow{}, validator).Accepted {
		t.Error("the child was ousted at the first commit after the stall")
	}
}

func TestARegionOutlivesItsValidatorsAndReturnsToThem(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, fail := range map[string]func(*node){"dead": kill, "frozen": freeze} {
		t.Run(name, func(t *testing.T) {
			w := settled(t)
			lost := slices.DeleteFunc(slices.Clone(w.validators), func(n *node) bool { return n.Region != "0" })
			for _, n := range lost {
				fail(n)
			}
			w.expect("all can post", 5*time.Second, allCanPost)
			w.expect("all are fed", 15*time.Second, allFed)
			w.run(10 * time.Second)
			for _, n := range lost {
				n.down = false
			}
			w.expect("the trees are shallow and local", 2*time.Minute, shallowAndLocal)
		})
	}
}

// A restarted validator's tree hangs itself under another. Unless followers
// climb back, the trees merge and deepen with each restart.
func TestTreesStayShallowThroughRollingRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := settled(t)
	for _, n := range w.validators {
		kill(n)
		w.run(250 * time.Millisecond)
		n.down = false
	}
	w.expect("the trees are shallow and local", 2*time.Minute, shallowAndLocal)
}

// Two followers may each take the other for fed, on news that is a second old.
func TestACycleIsBroken(t *testing.T) {
	for name, lineage := range map[string]func(self, upstream *node) []chain.PublicKey{
		"it shows in the lineage": func(self, upstream *node) []chain.PublicKey { return []chain.PublicKey{{1}, self.Key, upstream.Key} },
		"it has no validator":     func(_, _ *node) []chain.PublicKey { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 1)
			w.expect("it is fed", time.Second, allFed)
			self, upstream := w.followers[0], w.validators[0]
			for now := w.clock(); now.Sub(w.clock()) < 5*time.Second; now = now.Add(time.Second) {
				self.seeker.Heartbeat(upstream.Key, &wire.Heartbeat{Lineage: lineage(self, upstream)}, now)
				self.seeker.Step(now, 0)
			}
			if _, ok := self.seeker.Upstream(); ok {
				t.Error("the follower has kept its upstream")
			}
		})
	}
}

func TestAGatewayIsAskedTheMomentThatItIsFedItself(t *testing.T) {
	w := newWorld(t, 1, 2)
	first, second := w.followers[0], w.followers[1]
	first.Region, second.Region = w.validators[0].Region, w.validators[0].Region
	second.seeker, w.validators[0].down = followtree.NewSeeker(second.Contact, []wire.Contact{first.Contact}, second, w.rand), true
	w.run(5 * time.Second)
	w.validators[0].down = false
	w.expect("the first is fed", 2*time.Second, func(s shape) bool { return s.unfed == 1 })
	w.run(time.Second - w.now%time.Second) // to its next heartbeat
	w.run(5 * nearby)
	if !allFed(w.shape()) {
		t.Error("the second is not fed")
	}
}

func TestBlocksFetchedJustAfterJoiningAreNotTheUpstreamsFault(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.expect("it is fed", time.Second, allFed)
	for _, c := range []struct {
		after time.Duration
		stays bool
	}{{0, true}, {100 * time.Millisecond, true}, {2 * time.Second, true}, {3 * time.Second, false}} {
		w.followers[0].seeker.Committed(false, w.clock().Add(c.after))
		if _, stays := w.followers[0].seeker.Upstream(); stays != c.stays {
			t.Fatalf("after a miss at %v, it stays: %t", c.after, stays)
		}
	}
}

func TestANodeFeedsNoAncestorAndNobodyWhileItIsUnfed(t *testing.T) {
	var children followtree.Children
	asker := wire.Contact{Key: chain.PublicKey{1}}
	for _, lineage := range [][]chain.PublicKey{nil, {{9}, asker.Key, {8}}} {
		if children.Request(asker, &wire.Follow{}, lineage).Accepted {
			t.Errorf("accepted with the lineage %v", lineage)
		}
	}
}

func TestAChildIsSentEachItemOnceUnlessItIsAheadOrFarBehind(t *testing.T) {
	var children followtree.Children
	for i, height := range []uint64{99, 100, 50} {
		children.Request(wire.Contact{Key: chain.PublicKey{byte(i)}}, &wire.Follow{Height: height}, []chain.PublicKey{{9}, {8}})
	}
	if first, again := children.Lacking(100, "seal", nil), children.Lacking(100, "seal", nil); !slices.Equal(first, []chain.PublicKey{{0}}) || len(again) > 0 {
		t.Errorf("it goes to %v, and then to %v", first, again)
	}
}

func TestTheUpstreamsNameComesFromItsHandshake(t *testing.T) {
	w := newWorld(t, 1, 1)
	n, route := w.followers[0], w.validators[0].Contact
	route.Name = "another"
	n.seeker = followtree.NewSeeker(n.Contact, []wire.Contact{route}, n, w.rand)
	w.expect("all are fed", 5*time.Second, allFed)
	if upstream, _ := n.seeker.Upstream(); upstream.Name != w.validators[0].Name {
		t.Errorf("the upstream is called %q", upstream.Name)
	}
}

// 39 validators lie, among them all of one region. Each answers a request to feed just in time.
func TestValidatorsThatMisleadKeepNoFollowerUnfed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, answer := range map[string]func(liar, asker *node){
		"they name themselves": func(liar, asker *node) {
			liar.Send(&wire.FollowReply{Others: slices.Repeat([]wire.Contact{liar.Contact}, 4)}, asker.Key)
		},
		"they name each other": func(liar, asker *node) {
			reply := &wire.FollowReply{}
			for len(reply.Others) < 4 {
				if v := liar.w.validators[liar.w.rand.IntN(120)]; v.mislead != nil {
					reply.Others = append(reply.Others, v.Contact)
				}
			}
			liar.Send(reply, asker.Key)
		},
		"they name nobody": func(liar, asker *node) { liar.Send(&wire.FollowReply{}, asker.Key) },
		"they say that they have just been fed": func(liar, asker *node) {
			liar.Send(&wire.FollowReply{}, asker.Key)
			liar.Send(&wire.Heartbeat{}, asker.Key)
			liar.Send(liar.heartbeat(), asker.Key)
		},
		"they accept, and say that the asker feeds them": func(liar, asker *node) {
			liar.Send(&wire.FollowReply{Accepted: true}, asker.Key)
			liar.Send(&wire.Heartbeat{Lineage: []chain.PublicKey{asker.Key}}, asker.Key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 120, 400)
			for i, v := range w.validators {
				if v.Region == "0" || i < 19 {
					v.mislead = func(asker *node) { w.after(700*time.Millisecond, func() { answer(v, asker) }) }
				}
			}
			w.expect("all are fed", time.Minute, allFed)
		})
	}
}

// A lookup takes 5 s for each name server that is down.
func TestFollowersConnectAndAreFedThoughEveryLookupIsSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, lookup := range []time.Duration{2 * time.Second, 5 * time.Second, 10 * time.Second} {
		w := newWorld(t, 120, 400)
		w.lookup = lookup
		w.expect("all can post", lookup+2*time.Second, allCanPost)
		w.expect("all are fed", 10*lookup, allFed)
	}
}

// withLargeBlocks gives the nodes the places, and the validators the crews, of a chain with large blocks.
func (w *world) withLargeBlocks() {
	var contacts []wire.Contact
	for _, v := range w.validators {
		contacts = append(contacts, v.Contact)
	}
	for _, v := range w.validators {
		mates, leads := followtree.CrewOf(v.Contact, contacts)
		v.children.Mates, v.children.Busy = mates, !leads
	}
	for _, n := range w.followers {
		n.children.LargeBlocks = true
	}
}

// roots returns how many followers a validator feeds as their upstream, and how many of those both of its mates feed too.
func (w *world) roots() (roots, shared int) {
	for _, n := range w.followers {
		if path, fed := n.path(); fed && len(path) == 1 {
			roots++
			if !slices.ContainsFunc(path[0].children.Mates, func(c wire.Contact) bool { return !w.byKey[c.Key].children.Has(n.Key) }) {
				shared++
			}
		}
	}
	return roots, shared
}

func lowAndLocal(s shape) bool { return allFed(s) && s.farFed == 0 && s.deepest() <= 6 }

// settledWithLargeBlocks has 400 followers, which makes ten for each crew.
func settledWithLargeBlocks(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 120, 400)
	w.withLargeBlocks()
	w.expect("all are fed", 5*time.Second, allFed)
	w.expect("three validators feed each tree", time.Minute, func(s shape) bool {
		roots, shared := w.roots()
		return lowAndLocal(s) && roots == 40 && shared == roots
	})
	return w
}

func TestEachValidatorIsInOneCrewOfItsRegion(t *testing.T) {
	for count, want := range map[int]string{1: "L0", 2: "L1 m1", 3: "L2 m2 m2", 5: "L2 m2 m2 m0 m0", 6: "L2 m2 m2 L2 m2 m2"} {
		contacts, got := []wire.Contact{{Key: chain.PublicKey{0, 1}, Region: "far"}}, []string(nil)
		for i := range count {
			contacts = append(contacts, wire.Contact{Key: chain.PublicKey{byte(i)}, Region: "near"})
		}
		for _, c := range contacts[1:] {
			mates, leads := followtree.CrewOf(c, contacts)
			got = append(got, fmt.Sprint(map[bool]string{true: "L", false: "m"}[leads], len(mates)))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%d validators form %v, not %s", count, got, want)
		}
	}
}

// feeds returns how many followers each node feeds.
func (w *world) feeds() map[*node]int {
	feeds := map[*node]int{}
	for _, n := range w.followers {
		if path, _ := n.path(); len(path) > 0 {
			feeds[path[0]]++
		}
	}
	return feeds
}

func TestWithLargeBlocksAFollowerFeedsTwoAndTheTreesStayShallow(t *testing.T) {
	w := settledWithLargeBlocks(t)
	w.misses, w.dials = 0, 0
	w.run(time.Minute)
	t.Logf("a minute later, after %d dials: %+v", w.dials, w.shape())
	if s := w.shape(); w.misses > 0 || !shallowAndLocal(s) {
		t.Errorf("%d blocks were missed, and the trees are %+v", w.misses, s)
	}
	for n, children := range w.feeds() {
		if children > 2 {
			t.Errorf("%s feeds %d followers", n.Name, children)
		}
	}
}

func TestWithLargeBlocksTreesRepairWhenAThirdOfTheParentsFail(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, fail := range map[string]func(*node){"dead": kill, "frozen": freeze, "withholding": withhold, "colluding": collude} {
		t.Run(name, func(t *testing.T) {
			w := settledWithLargeBlocks(t)
			for _, n := range slices.Concat(w.validators, w.followers) {
				if w.rand.IntN(3) == 0 {
					fail(n)
				}
			}
			w.expect("all can post", 3*time.Second, allCanPost)
			w.expect("all are fed", 30*time.Second, allFed)
		})
	}
}

func TestBusyFollowersLoseTheirChildrenAndNobodyMissesABlock(t *testing.T) {
	w := settledWithLargeBlocks(t)
	var busy []*node
	for _, n := range w.followers {
		if len(busy) < 10 && w.feeds()[n] == 2 {
			n.children.Busy, busy = true, append(busy, n)
		}
	}
	w.misses = 0
	w.expect("the busy feed nobody", 15*time.Second, func(s shape) bool {
		feeds := w.feeds()
		return allFed(s) && !slices.ContainsFunc(busy, func(n *node) bool { return feeds[n] > 0 })
	})
	if len(busy) < 10 || w.misses > 0 {
		t.Errorf("%d were busy, and %d blocks were missed", len(busy), w.misses)
	}
}

func TestBusyFollowersFeedThoseThatHaveNoOtherPlace(t *testing.T) {
	w := newWorld(t, 1, 6)
	for _, n := range w.followers {
		n.children.LargeBlocks, n.children.Busy = true, true
	}
	w.expect("all are fed", 5*time.Second, allFed)
	w.run(2 * time.Second)
	w.misses = 0
	if w.run(time.Minute); w.misses > 0 {
		t.Errorf("%d blocks were missed", w.misses)
	}
}

func TestABusyNodeTakesNoFollowerThatIsFedElsewhere(t *testing.T) {
	for _, lineage := range [][]chain.PublicKey{nil, {{7}, {1}}} {
		children, asker := followtree.Children{Busy: true}, wire.Contact{Key: chain.PublicKey{1}}
		children.Heard(asker, &wire.Heartbeat{Lineage: lineage})
		if accepted := children.Request(asker, &wire.Follow{}, []chain.PublicKey{{9}, {8}}).Accepted; accepted != (lineage == nil) {
			t.Errorf("a follower with the lineage %v is accepted: %t", lineage, accepted)
		}
	}
}
