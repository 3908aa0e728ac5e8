package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/follow"
)

func allFed(s shape) bool     { return s.unfed == 0 }
func allCanPost(s shape) bool { return s.noOutlet == 0 }

func directAndLocal(s shape) bool {
	return allFed(s) && allCanPost(s) && s.deepest() == 1 && s.farFed == 0 && s.farOutlets == 0
}

func settled(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 120, 1880)
	w.expect("all are fed", 5*time.Second, allFed)
	w.expect("all are fed by near validators", time.Minute, directAndLocal)
	return w
}

func TestFollowersSettleWithNearGatewaysAndNeighboursAndMissNoBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := settled(t)
	w.misses, w.dials = 0, 0
	w.run(time.Minute)
	t.Logf("a minute later, after %d dials: %+v", w.dials, w.shape())
	if s := w.shape(); w.misses > 0 || !directAndLocal(s) {
		t.Errorf("%d blocks were missed, and the shape is %+v", w.misses, s)
	}
	for _, n := range slices.Concat(w.validators, w.followers) {
		if len(n.sessions) > 96 || n.seeker != nil && len(n.seeker.Neighbours.Keys()) != 4 {
			t.Errorf("%s has %d sessions, or lacks neighbours", n.Name, len(n.sessions))
		}
	}
}

func TestFollowersAreFedAgainWhenAThirdOfAllNodesFail(t *testing.T) {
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
			w.expect("all are fed by near validators", 2*time.Minute, directAndLocal)
		})
	}
}

func TestFollowersStayWithNearValidatorsThroughRollingRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := settled(t)
	for _, n := range w.validators {
		kill(n)
		w.run(250 * time.Millisecond)
		n.down = false
	}
	w.expect("all are fed by near validators", 2*time.Minute, directAndLocal)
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
	second.seeker, w.validators[0].down = follow.NewSeeker(second.Contact, []wire.Contact{first.Contact}, second, w.rand), true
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

func TestTheUpstreamsNameComesFromItsHandshake(t *testing.T) {
	w := newWorld(t, 1, 1)
	n, route := w.followers[0], w.validators[0].Contact
	route.Name = "another"
	n.seeker = follow.NewSeeker(n.Contact, []wire.Contact{route}, n, w.rand)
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
		"they refuse": func(liar, asker *node) { liar.Send(&wire.FollowReply{}, asker.Key) },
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
