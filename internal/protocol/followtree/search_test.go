package followtree

import (
	"cmp"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// unfedScript returns a Seeker with three gateways that has just lost its upstream.
func unfedScript(t *testing.T, contacts string) *script {
	s := fedScript(t, contacts, "")
	s.leave(s.upstream)
	s.log = nil
	return s
}

func TestASearchTriesTheGatewaysAndThenGoesDownATree(t *testing.T) {
	s := unfedScript(t, "abc")
	s.does(0, "ask a")
	s.accept('b') // It was not asked.
	s.refuse('a', "pz")
	s.does(0, "ask b")
	s.refuse('b', "Q")
	s.does(0, "ask c")
	s.refuse('c', "")
	s.does(0, "dial p")
	s.accept('p') // It has not been asked yet.
	s.Connected(contactOf('p'), s.now)
	s.does(0, "ask p")
	s.refuse('p', "r")
	s.does(0, "hangup p, dial r")
	s.connect('r', "apr")
	s.does(0, "ask r")
	s.accept('r')
	s.does(0, "")
	s.wantLineage("aprz")
}

func TestALeadThatDoesNotAnswerInTimeIsShunnedForAWhile(t *testing.T) {
	s := unfedScript(t, "ab")
	s.does(0, "ask a")
	s.does(timing.SearchEvery, "")
	s.does(instant, "leave a, ask b")
	s.wantOutlets("ba")
	s.accept('a')
	s.refuse('b', "")
	s.does(timing.RepairWithin-instant, "ask b")
	s.refuse('b', "a")
	s.does(instant, "ask a")

	s = unfedScript(t, "a")
	s.does(0, "ask a")
	s.does(timing.SearchEvery+instant, "leave a, ask a") // There is no other.
}

func TestASearchThatFailsIsRepeatedAfterAPauseWithAnotherGateway(t *testing.T) {
	s := unfedScript(t, "abcd")
	s.links.roamed = s.now
	for _, name := range "abc" {
		s.does(0, "ask "+string(name))
		s.refuse(name, "")
	}
	s.does(timing.SearchEvery, "")
	s.does(instant, "ask b")
	s.does(0, "dial d")
}

func TestASearchThatTakesLongIsNotBegunAgain(t *testing.T) {
	s := unfedScript(t, "ab")
	s.does(0, "ask a")
	s.refuse('a', "")
	s.does(timing.SearchEvery+instant, "ask b")
	s.does(0, "")
	if s.wantOutlets("ab"); len(s.leads) > 0 {
		t.Errorf("it has the leads %s", s.leadNames())
	}
}

func TestAShunnedNodeIsForgottenSoonerByAFollowerThatIsFedFromAfar(t *testing.T) {
	for contacts, memory := range map[string]time.Duration{"abc": timing.ShunFor, "Abc": timing.GatewayDisfavour} {
		s := fedScript(t, contacts, "")
		s.shunned[keyOf('x')], s.shunned[keyOf('y')] = s.now.Add(-memory), s.now.Add(-memory-instant)
		s.leads = []lead{{link: s.links.linkTo(contactOf('x'))}}
		if s.beginSearch(s.now); len(s.shunned) != 1 || s.leadNames() != contacts {
			t.Errorf("with %s it shuns %d, and has the leads %s", contacts, len(s.shunned), s.leadNames())
		}
	}
}

func TestAnAnswerAddsOnlySoManyLeads(t *testing.T) {
	for _, c := range []struct{ depth, held, want int }{{0, 0, fanOut}, {maxLineage - 1, 0, fanOut}, {maxLineage, 0, fanOut}, {0, maxLeads - 1, maxLeads}} {
		s := unfedScript(t, "a")
		s.step(0)
		s.asking.depth, s.leads = c.depth, make([]lead, c.held)
		if s.refuse('a', "pqrstu"); len(s.leads) != c.want {
			t.Errorf("%+v: it has %d leads", c, len(s.leads))
		}
	}
}

// introduce has a node that was asked refuse, and name its children and a sample.
func (s *script) introduce(name rune, children, sample string) {
	reply := &wire.FollowReply{}
	for _, child := range children {
		reply.Others = append(reply.Others, contactOf(child))
	}
	for _, other := range sample {
		reply.Sample = append(reply.Sample, contactOf(other))
	}
	s.Reply(keyOf(name), reply, s.now)
}

// neighbourlyScript returns a Seeker that has the gateway a and the neighbours p, q and r, and is fed by x.
func neighbourlyScript(t *testing.T) *script {
	s := unfedScript(t, "ab")
	s.does(0, "ask a")
	s.introduce('a', "x", "zpqrs")
	s.does(0, "dial p, dial q, dial r, ask b")
	s.introduce('b', "", "st")
	s.does(0, "dial x")
	for _, name := range "pqrx" {
		s.connect(name, "a"+string(name))
	}
	s.does(0, "ask x")
	s.accept('x')
	return s
}

func TestAStarvedFollowerAsksTheNeighbourThatDeliveredAndNoChildOfAnybody(t *testing.T) {
	s := neighbourlyScript(t)
	s.Delivered(keyOf('r'))
	s.starve()
	s.does(0, "leave x, hangup x, ask r")
	s.refuse('r', "y")
	for _, want := range []string{"hangup r, ask p", "hangup p, ask q", "hangup q, ask a", "ask b"} {
		s.does(0, want)
		s.refuse(rune(want[len(want)-1]), "y")
	}
	s.does(0, "")
}

// Liars can call everybody, and be the quickest to deliver.
func TestAFollowerThatCalledUsIsNotAskedForHavingDelivered(t *testing.T) {
	s := neighbourlyScript(t)
	s.connect('y', "ay")
	s.Delivered(keyOf('y'))
	s.starve()
	if s.does(0, "leave x, hangup x, ask p"); s.leadNames() != "abqr" {
		t.Errorf("the leads are %s", s.leadNames())
	}
}

func TestAStarvedFollowerReplacesTheNeighboursThatAreUnfedOrHaveFailedIt(t *testing.T) {
	s := neighbourlyScript(t)
	s.beat('p', "")
	s.Delivered(keyOf('q'))
	s.starve()
	s.does(0, "leave x, hangup x, ask q")
	s.accept('q')
	s.does(0, "hangup p")
	s.starve()
	s.does(0, "leave q, hangup q, ask r")
	s.refuse('r', "")
	s.does(0, "hangup r, ask a")
	s.introduce('a', "", "xqstuv")
	s.does(0, "dial s, dial t, dial u, ask b")
	s.connect('s', "")
	s.connect('t', "at")
	s.refuse('b', "")
	s.does(0, "ask t")
}

func TestTheNeighboursThatALiarHasNamedGoWithIt(t *testing.T) {
	s := unfedScript(t, "ab")
	s.does(0, "ask a")
	s.Reply(keyOf('a'), &wire.FollowReply{Accepted: true, Sample: []wire.Contact{contactOf('p')}}, s.now)
	s.connect('p', "ap")
	s.Delivered(keyOf('p'))
	s.starve()
	s.does(0, "dial p, leave a, hangup p, ask b")
}

func TestAFollowerThatWasStarvedClimbsAgainOnceANodeAboveItHas(t *testing.T) {
	for lineage, climbs := range map[string]bool{"vwxyb": false, "": false, "uwxb": true} {
		s := fedScript(t, "abc", "vwx")
		s.starve()
		s.join(s.links.known[1], s.now)
		s.Committed(true, s.now.Add(instant))
		s.beat('b', lineage)
		if s.beat('b', cmp.Or(lineage, "uwxb")); s.mayClimb(s.now) != climbs {
			t.Errorf("after the lineage %q it climbs: %t", lineage, !climbs)
		}
	}
}

func TestOnlyAGatewayIntroducesNeighbours(t *testing.T) {
	s := unfedScript(t, "a")
	s.does(0, "ask a")
	s.refuse('a', "x")
	s.does(0, "dial x")
	s.connect('x', "ax")
	s.does(0, "ask x")
	s.introduce('x', "", "pqr")
	s.does(0, "hangup x")
}

func TestTheOrderInWhichLeadsAreTaken(t *testing.T) {
	type offer struct {
		name  rune // b is a gateway, d has delivered, and s is shunned
		depth int
	}
	for name, c := range map[string]struct {
		fed   bool // if it is, its upstream a is 3 hops from a validator
		leads []offer
		want  string
	}{
		"unfed: the deliverer, gateways, then the deepest, then the far, then the shunned": {
			false, []offer{{'s', 9}, {'P', 9}, {'p', 1}, {'q', 2}, {'b', 0}, {'d', 1}}, "dbqpPs",
		},
		"climbing: only better places, the highest first": {
			true, []offer{{'q', 2}, {'r', 3}, {'P', 0}, {'s', 0}, {'a', 0}, {'p', 1}}, "pq",
		},
	} {
		s := fedScript(t, "abc", "vwx")
		if s.deliverer, s.shunned[keyOf('s')] = keyOf('d'), s.now.Add(-timing.RepairWithin); !c.fed {
			s.upstream = nil
		}
		for _, o := range c.leads {
			s.leads = append(s.leads, lead{link: s.links.linkTo(contactOf(o.name)), depth: o.depth})
		}
		got := ""
		for s.dialLead(s.now); s.asking.to != nil; s.dialLead(s.now) {
			got, s.asking = got+string(rune(s.asking.to.Key[0])), request{}
		}
		if got != c.want || len(s.leads) > 0 {
			t.Errorf("%s: it took %s, and left %s", name, got, s.leadNames())
		}
	}
}
