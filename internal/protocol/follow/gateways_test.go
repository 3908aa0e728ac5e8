package follow

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAFollowerDialsThreeNearContactsAndAsksTheFirstThatConnects(t *testing.T) {
	s := newScript(t, "Aabcd")
	s.does(0, "dial a, dial b, dial c")
	s.wantOutlets("")
	s.Connected(contactOf('x'), s.now) // It dialed us.
	s.Connected(contactOf('b'), s.now)
	s.does(0, "ask b")
	s.wantOutlets("b")
	s.accept('b')
	s.connect('a', "a")
	s.does(0, "")
}

func TestALinkThatFallsSilentIsFirstNotReliedOnAndThenGivenUp(t *testing.T) {
	s := fedScript(t, "abcd", "")
	delete(s.beating, 'a')
	s.does(timing.HeartbeatOverdue, "")
	s.wantOutlets("abc")
	s.does(instant, "dial d")
	s.wantOutlets("bc")
	s.does(timing.LinkSilence-timing.HeartbeatOverdue-instant, "")
	s.does(instant, "leave a, hangup a, ask b")
}

func TestAGatewayWhoseSessionEndsIsReplacedAndTriedLast(t *testing.T) {
	s := fedScript(t, "abcd", "")
	s.disconnect('a')
	s.wantOutlets("bc")
	s.does(0, "leave a, hangup a, dial d, ask b")
	if a := s.links.known[0]; a.failed != s.now || a.gateway {
		t.Errorf("a is %+v", a)
	}
}

func TestAContactThatCannotBeReachedIsNotBlamed(t *testing.T) {
	s := fedScript(t, "abcde", "")
	s.disconnect('c')
	s.does(0, "hangup c, dial d")
	s.Disconnected(keyOf('d'), s.now) // An older session ends while it dials.
	s.does(timing.LinkSilence/2, "")
	s.links.scouted = s.now
	if s.does(timing.LinkSilence/2+instant, "hangup d, dial e"); !s.links.known[3].failed.IsZero() {
		t.Error("d is blamed")
	}
}

func TestAFollowerWithFewContactsKeepsThemAll(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.disconnect('b')
	s.does(0, "")
	s.wantOutlets("ac")
	s.Connected(contactOf('b'), s.now)
	s.wantOutlets("acb")

	pointedTo := s.links.dial(s.links.linkTo(contactOf('x')), s.now)
	if s.links.giveUp(pointedTo, s.now); pointedTo.gateway {
		t.Error("a follower that is no contact has become a gateway")
	}
}

func TestALinkAnswersAtOnceOnlyIfItsSessionIsOpen(t *testing.T) {
	s := fedScript(t, "abcde", "")
	s.Connected(contactOf('d'), s.now)
	s.Connected(contactOf('e'), s.now)
	s.disconnect('e')
	s.disconnect('b')
	s.disconnect('c')
	s.step(0)
	s.wantOutlets("ad")
}

func TestWhileTooFewGatewaysAnswerANearAndAFarContactAreTriedToo(t *testing.T) {
	s := newScript(t, "abcdeAB")
	s.does(0, "dial a, dial b, dial c")
	s.does(timing.ScoutEvery(0), "")
	s.does(instant, "dial d, dial A")
	s.does(timing.ScoutEvery(0), "")
	s.does(instant, "dial e, dial B")

	s = fedScript(t, "abcdeA", "")
	s.does(time.Hour, "")
	s.disconnect('c')
	s.does(0, "hangup c, dial d") // The wait begins when a gateway is lost.
}

func TestAFarGatewayIsGivenUpOnceANearOneAnswers(t *testing.T) {
	s := fedScript(t, "abAc", "")
	s.wantOutlets("abA")
	s.connect('c', "c")
	s.does(0, "")
	s.wantOutlets("abc")
	s.does(0, "hangup A")
}

func TestADistrustSwapsTheOldestGatewayButNotOften(t *testing.T) {
	s := fedScript(t, "abcde", "")
	s.links.known[1].dialed = s.now.Add(-time.Hour)
	s.Distrust(s.now)
	s.wantOutlets("acb")
	s.does(0, "dial d")
	s.connect('d', "d")
	s.does(0, "")
	s.does(timing.RoamEvery, "hangup b")
	s.Distrust(s.now)
	s.wantOutlets("acd")
	s.does(instant, "")
	s.Distrust(s.now)
	s.wantOutlets("cda")
	s.does(0, "dial e")
}

func TestAReplacedGatewayIsGivenTimeToSendTheBlocksThatItOwes(t *testing.T) {
	for _, answers := range []bool{true, false} {
		s, owes := fedScript(t, "abcde", ""), true
		s.Owes = func(chain.PublicKey) bool { return owes }
		s.links.known[1].dialed = s.now.Add(-time.Hour)
		s.Distrust(s.now)
		s.does(0, "dial d")
		s.connect('d', "d")
		s.does(0, "")
		s.does(timing.GatewayDisfavour-instant, "")
		s.wantOutlets("acd")
		if owes = !answers; answers {
			s.does(0, "hangup b")
		} else {
			s.does(instant, "hangup b")
		}
	}
}

// All the validators of one region may be liars.
func TestADistrustOfNearGatewaysBringsAFarOneThatStaysForAWhile(t *testing.T) {
	s := fedScript(t, "abcdeAB", "")
	s.links.known[1].dialed = s.now.Add(-time.Hour)
	s.Distrust(s.now)
	s.does(0, "dial A")
	s.connect('A', "A")
	s.does(0, "")
	s.wantOutlets("acA")
	s.does(0, "hangup b")
	s.does(timing.ShunFor, "")
	s.does(instant, "dial d")
	s.connect('d', "d")
	s.does(0, "")
	s.wantOutlets("acd")
}

func TestAFurtherDistrustSwapsANearGatewayAndKeepsTheFarOne(t *testing.T) {
	s := fedScript(t, "abcdeAB", "")
	s.links.known[1].dialed, s.links.known[2].dialed = s.now.Add(-time.Hour), s.now.Add(-time.Minute)
	s.Distrust(s.now)
	s.connect('A', "A")
	s.step(0)
	s.step(timing.RoamEvery + instant)
	s.Distrust(s.now)
	s.does(0, "dial d")
	s.connect('d', "d")
	s.step(0)
	s.wantOutlets("adA")
}

func TestOnlyGatewaysThatAreNearAndInFavourCountAsNear(t *testing.T) {
	s := fedScript(t, "abA", "")
	for _, want := range []int{2, 1} {
		if _, near := s.Outlets(s.now); near != want {
			t.Errorf("%d count as near, not %d", near, want)
		}
		s.Distrust(s.now)
	}
}

func TestADistrustIsForgotten(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.Distrust(s.now)
	s.step(timing.GatewayDisfavour - instant)
	s.wantOutlets("bca")
	s.step(instant)
	s.wantOutlets("abc")
}

func TestAFollowerThatGetsNowhereDropsItsOldestGatewayButNotOften(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.links.known[1].dialed, s.links.roamed = s.now.Add(-time.Hour), s.now
	s.step(timing.RoamEvery)
	s.Roam(s.now)
	s.wantOutlets("abc")
	s.step(instant)
	s.Roam(s.now)
	s.wantOutlets("acb")
}

func TestAGatewayThatCommitsLateFallsOutOfFavour(t *testing.T) {
	s := fedScript(t, "abc", "")
	late := func() { s.Heartbeat(keyOf('a'), &wire.Heartbeat{Height: 4, Lineage: lineageOf("a")}, s.now) }
	s.tip = 5
	s.step(timing.GatewayDelay)
	s.step(timing.GatewayDelay - instant)
	late()
	s.wantOutlets("abc")
	s.step(instant)
	s.beat('b', "b")
	late()
	s.wantOutlets("bca")
}

func TestPostsGoToTheUpstreamOnlyIfNoGatewayAnswers(t *testing.T) {
	s := fedScript(t, "a", "")
	s.join(s.links.dial(s.links.linkTo(contactOf('x')), s.now), s.now)
	s.connect('x', "ax")
	s.wantOutlets("a")
	s.disconnect('a')
	s.wantOutlets("x")
	delete(s.beating, 'x')
	s.step(timing.HeartbeatOverdue + instant)
	s.wantOutlets("")
}

func TestAGatewayThatTheChainDoesNotHearFallsOutOfFavour(t *testing.T) {
	s := fedScript(t, "abc", "")
	isSilent := func(key chain.PublicKey) bool { return key == keyOf('a') }
	s.Replacer.Disfavour(isSilent, s.now.Add(timing.RoamEvery))
	s.wantOutlets("abc")
	s.Replacer.Disfavour(isSilent, s.now.Add(timing.RoamEvery+instant))
	s.wantOutlets("bca")
}

func TestAProbedContactIsDialedBesideTheGateways(t *testing.T) {
	s := fedScript(t, "abcdE", "")
	s.Probe(lineageOf("aE"), s.now)
	s.does(0, "dial E")
	s.connect('E', "E")
	s.does(time.Second, "")
	s.wantOutlets("abc")
	s.Probe(nil, s.now)
	s.does(0, "hangup E")
}

// standIn makes a follower a gateway in the place of a full contact.
func (s *script) standIn(name, contact rune) {
	l := s.links.linkTo(contactOf(name))
	l.standsFor, s.links.standIns = find(s.links.known, keyOf(contact)), append(s.links.standIns, l)
	l.standsFor.failed = s.now
	s.links.dial(l, s.now).gateway = true
	s.connect(name, "v"+string(name))
}

func TestAStandInThatIsCutOffFallsOutOfFavour(t *testing.T) {
	s := newScript(t, "ab")
	s.standIn('p', 'a')
	s.standIn('q', 'b')
	s.Heartbeat(keyOf('p'), &wire.Heartbeat{CutOff: true}, s.now)
	s.wantOutlets("qp")
}

func TestPostsAreNotLeftToStandInsAlone(t *testing.T) {
	s := newScript(t, "abcd")
	s.links.dial(s.links.known[3], s.now).gateway = true
	s.connect('d', "vd")
	s.join(s.links.dial(s.links.linkTo(contactOf('x')), s.now), s.now)
	s.connect('x', "vx")
	s.standIn('p', 'a')
	s.standIn('q', 'b')
	s.step(0)
	s.wantOutlets("dpq")

	s.links.known[3].failed = s.now
	s.standIn('r', 'c')
	s.does(0, "dial r")
	s.does(0, "")
	s.wantOutlets("pqrdx")

	s.disconnect('d')
	s.does(0, "leave d, hangup d, ask p")
	s.wantOutlets("pqrx")
}

func TestAllGatewaysAreRedrawnAtOnceButSeldom(t *testing.T) {
	s := fedScript(t, "abcdefghijklmno", "")
	redraw := func(want string) {
		t.Helper()
		s.Replacer.Redraw(s.now)
		for _, name := range want {
			s.connect(name, string(name))
		}
		s.step(instant)
		s.wantOutlets(want)
	}
	for _, want := range []string{"def", "ghi", "jkl"} {
		redraw(want)
	}
	s.step(2*timing.GatewayDisfavour - time.Second)
	s.log = nil
	s.Replacer.Redraw(s.now)
	s.does(time.Second, "")
	redraw("mno")
}

func TestGatewaysThatAreAllSilentAreReplacedAtOnceByOnesThatAreHeard(t *testing.T) {
	s := fedScript(t, "abcdefgh", "")
	avoid := func(names string) {
		s.Replacer.Avoid(func(key chain.PublicKey) bool { return slices.Contains(lineageOf(names), key) }, s.now)
	}
	avoid("abdf")
	s.does(0, "")
	avoid("abcdf")
	s.does(0, "dial e, dial g, dial h")
	avoid("abcdf")
	s.does(0, "")
}

func TestOnlyDisfavourFromAStallIsPardoned(t *testing.T) {
	s := fedScript(t, "abcA", "")
	s.links.known[2].failed = s.now
	s.now = s.now.Add(timing.RoamEvery + instant)
	began := s.now
	s.Distrust(s.now)
	s.wantOutlets("bca")
	s.Pardon(began)
	if outlets, near := s.Outlets(s.now); namesOf(outlets) != "abc" || near != 2 || !s.links.distrusted.IsZero() {
		t.Errorf("the outlets are %s, of which %d are in favour; it fears the near ones since %v", namesOf(outlets), near, s.links.distrusted)
	}
}

func TestGatewaysThatFallSilentTogetherArePardonedOnlyIfNobodyElseAnswers(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		s := fedScript(t, "abcdA", "")
		s.step(timing.HeartbeatEvery)
		clear(s.beating)
		s.step(timing.LinkSilence + instant)
		if !isCutOff {
			s.connect('d', "d")
		}
		s.step(timing.LinkSilence)
		if isPardoned := s.links.known[1].failed.IsZero(); isPardoned != isCutOff {
			t.Errorf("it is cut off: %t; its gateway is pardoned: %t", isCutOff, isPardoned)
		}
	}
}
