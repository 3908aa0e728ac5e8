package followtree

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// unfedScript returns a Seeker with three standbys that has just lost its upstream.
func unfedScript(t *testing.T, contacts string) *script {
	s := fedScript(t, contacts, "")
	s.leave(s.upstream)
	s.log = nil
	return s
}

func TestASearchTriesTheStandbysAndThenGoesDownATree(t *testing.T) {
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
	s.does(timing.FollowReplyWait, "")
	s.does(instant, "leave a, ask b")
	s.wantOutlets("ba")
	s.accept('a')
	s.refuse('b', "")
	s.does(timing.PardonAfter-instant, "ask b")
	s.refuse('b', "a")
	s.does(instant, "ask a")

	s = unfedScript(t, "a")
	s.does(0, "ask a")
	s.does(timing.FollowReplyWait+instant, "leave a, ask a") // There is no other.
}

func TestASearchThatFailsIsRepeatedAfterAPauseWithAnotherStandby(t *testing.T) {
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
	for contacts, memory := range map[string]time.Duration{"abc": timing.ShunFor, "Abc": timing.StandbyDisfavour} {
		s := fedScript(t, contacts, "")
		s.shunned[keyOf('x')], s.shunned[keyOf('y')] = s.now.Add(-memory), s.now.Add(-memory-instant)
		s.leads, s.peeks = []lead{{link: s.links.newLink(contactOf('x'))}}, 1
		if s.beginSearch(s.now); len(s.shunned) != 1 || s.leadNames() != contacts || s.peeks != 0 {
			t.Errorf("with %s it shuns %d, and has %d peeks at %s", contacts, len(s.shunned), s.peeks, s.leadNames())
		}
	}
}

func TestAnAnswerAddsOnlySoManyLeads(t *testing.T) {
	for _, c := range []struct{ depth, held, want int }{{0, 0, fanOut}, {maxLineage - 1, 0, fanOut}, {maxLineage, 0, 0}, {0, maxLeads - 1, maxLeads}} {
		s := unfedScript(t, "a")
		s.step(0)
		s.asking.depth, s.leads = c.depth, make([]lead, c.held)
		if s.refuse('a', "pqrstu"); len(s.leads) != c.want {
			t.Errorf("%+v: it has %d leads", c, len(s.leads))
		}
	}
}

// waryScript returns a Seeker whose upstream x has just withheld its blocks.
func waryScript(t *testing.T, contacts string) *script {
	s := fedScript(t, contacts, "")
	s.join(s.links.dial(s.links.newLink(contactOf('x')), s.now), s.now)
	s.connect('x', "ax")
	s.starve()
	s.links.release(s.needs)
	s.log = nil
	return s
}

func TestAWaryFollowerJoinsANodeThatAnotherGetsItsBlocksThrough(t *testing.T) {
	s := waryScript(t, "a")
	s.does(0, "peek a")
	s.refuse('a', "p")
	s.does(0, "dial p")
	s.connect('p', "ap")
	s.does(0, "peek p")
	s.refuse('p', "q")
	s.does(0, "dial q") // p has room, so its link is kept.
	s.connect('q', "apq")
	s.does(0, "peek q")
	s.refuse('q', "rstu")
	if s.does(0, "hangup q, ask p"); s.peeks != maxPeeks-3 {
		t.Errorf("%d peeks are left", s.peeks)
	}
}

func TestAPeekVouchesOnlyForOthersThatHaveRoomAndFeedTheNode(t *testing.T) {
	s := waryScript(t, "a")
	for name, standing := range map[rune]standing{'o': unseen, 'p': unproven, 'q': unproven, 'r': unproven} {
		s.leads = append(s.leads, lead{link: s.links.newLink(contactOf(name)), standing: standing})
	}
	q := s.links.newLink(contactOf('q'))
	if s.peeked(request{to: q}, []wire.Contact{contactOf('s')}); s.leadNames() != "opqr" {
		t.Fatalf("a node that is not fed has left the leads %s", s.leadNames())
	}
	q.lineage = lineageOf("aopq")
	s.peeked(request{to: q}, nil)
	for _, l := range s.leads {
		if (l.standing == vouched) != (l.Key == keyOf('p')) {
			t.Errorf("%c has the standing %d", l.Key[0], l.standing)
		}
	}
}

func TestAWaryFollowerWithNoUpstreamSettlesOnceItsTimeIsUp(t *testing.T) {
	s := waryScript(t, "abcd")
	s.does(0, "peek a")
	s.refuse('a', "")
	s.does(0, "peek b")
	s.refuse('b', "p")
	s.does(timing.SearchEvery+instant, "ask c")
	s.refuse('c', "")
	s.does(0, "dial p")
	if s.leadNames() != "a" {
		t.Errorf("the leads are %s, though a contact that is no standby is only for a peek", s.leadNames())
	}
}

func TestOnlyTheFirstWarySearchLooksIntoOtherNearTrees(t *testing.T) {
	for contacts, want := range map[string]int{"abcdeABC": 5, "abcdefghijklmnop": waryRoots} {
		s := waryScript(t, contacts)
		if s.beginSearch(s.now); len(s.leads) != want || strings.ContainsAny(s.leadNames(), "ABC") {
			t.Errorf("of %s it looks into %s", contacts, s.leadNames())
		}
		s.nextSearch = s.now
		if s.beginSearch(s.now); s.leadNames() != "abc" {
			t.Errorf("its second search looks into %s", s.leadNames())
		}
		s.upstream, s.nextSearch = s.links.known[0], time.Time{}
		if s.beginSearch(s.now); s.leadNames() != "abc" || s.peeks != maxPeeks {
			t.Errorf("its climb looks into %s", s.leadNames())
		}
	}
}

func TestTheOrderInWhichLeadsAreTaken(t *testing.T) {
	type offer struct {
		name     rune // b and c are standbys, and s is shunned
		depth    int
		standing standing
		canVouch bool
	}
	for name, c := range map[string]struct {
		fed, wary bool // if it is fed, its upstream a is 3 hops from a validator
		peeks     int
		leads     []offer
		want      string
	}{
		"unfed: standbys, then the deepest, then the far, then the shunned": {
			false, false, 0, []offer{{'s', 9, unseen, false}, {'P', 9, unseen, false}, {'p', 1, unseen, false}, {'q', 2, unseen, false}, {'b', 0, unseen, false}}, "bqpPs",
		},
		"unfed and peeking: the vouched first and the unproven last": {
			false, true, 1, []offer{{'c', 9, unproven, false}, {'q', 2, unseen, false}, {'b', 0, unseen, false}, {'r', 0, vouched, false}}, "rbqc",
		},
		"unfed with no peek left: the unproven like any other": {
			false, true, 0, []offer{{'q', 2, unseen, false}, {'p', 3, unproven, false}}, "pq",
		},
		"climbing: only better places, the highest first": {
			true, false, 0, []offer{{'q', 2, unseen, false}, {'r', 3, unseen, false}, {'P', 0, unseen, false}, {'s', 0, unseen, false}, {'a', 0, unseen, false}, {'p', 1, unseen, false}}, "pq",
		},
		"climbing warily: down the tree, and never to the unproven": {
			true, true, 1, []offer{{'o', 2, unproven, false}, {'p', 1, unseen, false}, {'q', 3, unseen, true}, {'t', 4, unseen, true}, {'r', 1, vouched, false}, {'u', 1, unproven, false}}, "rqp",
		},
		"climbing warily with no peek left: only to the vouched": {
			true, true, 0, []offer{{'p', 1, unseen, false}, {'r', 1, vouched, false}}, "r",
		},
	} {
		s := fedScript(t, "abc", "vwx")
		if s.peeks, s.shunned[keyOf('s')] = c.peeks, s.now.Add(-timing.PardonAfter); !c.fed {
			s.upstream = nil
		}
		if c.wary {
			s.delivery.starvedAt, s.delivery.withheld = s.now, true
		}
		for _, o := range c.leads {
			l := &link{Contact: contactOf(o.name), far: o.name == 'P', standby: o.name == 'b' || o.name == 'c'}
			s.leads = append(s.leads, lead{link: l, depth: o.depth, standing: o.standing, canVouch: o.canVouch})
		}
		got := ""
		for next, ok := s.takeLead(s.now); ok; next, ok = s.takeLead(s.now) {
			got += string(rune(next.Key[0]))
		}
		if got != c.want || len(s.leads) > 0 {
			t.Errorf("%s: it took %s, and left %s", name, got, s.leadNames())
		}
	}
}
