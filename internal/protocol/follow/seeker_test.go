package follow

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAFollowerClaimsToBeFedOnlyWhileBlocksComeFromItsUpstream(t *testing.T) {
	s := fedScript(t, "abc", "v")
	s.wantLineage("vaz")
	s.Committed(false, s.now)
	s.step(timing.LinkSilence - instant)
	s.wantLineage("")
	s.step(instant)
	s.wantLineage("vaz")
	s.Committed(false, s.now)
	s.Committed(true, s.now)
	s.wantLineage("vaz")
	s.beat('a', "")
	s.wantLineage("")
}

func TestAnUpstreamIsLeftIfItsLineageIsACycleOrLongEmpty(t *testing.T) {
	longest := strings.Repeat("v", maxLineage-2) + "a"
	for lineage, want := range map[string]string{"vza": "leave a", "v" + longest: "", longest: ""} {
		s := fedScript(t, "a", "")
		s.beat('a', lineage)
		if got := s.step(0); got != want {
			t.Errorf("with the lineage %s it did %q", lineage, got)
		}
	}
	s := fedScript(t, "abc", "")
	s.beat('a', "")
	s.beat('b', "azb") // It is neither left nor asked.
	s.beat('c', "vc")
	s.does(timing.LinkSilence, "")
	s.does(instant, "leave a, ask c")
}

// A peer bans whoever sends a lineage that is too long, so no claim may get one passed on.
func TestALineageThatIsTooLongIsNeverPassedOn(t *testing.T) {
	s := fedScript(t, "a", "")
	s.beat('a', "vza")
	s.does(0, "leave a")
	s.beat('a', "vbcdefghijklmnoa")
	s.does(timing.SearchEvery, "ask a")
	s.accept('a')
	s.wantLineage("vijklmnoaz")
}

func TestBlocksThatAreFetchedWhileCatchingUpAreNotTheUpstreamsFault(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.step(time.Minute)
	s.Committed(false, s.now)
	s.Excuse(s.now)
	s.step(timing.SearchEvery)
	s.Committed(false, s.now)
	s.step(instant)
	s.Committed(false, s.now)
	s.does(0, "")
	s.Committed(false, s.now)
	if _, fed := s.Upstream(); fed || s.shunned[keyOf('a')] != s.now {
		t.Error("it has not shunned its upstream")
	}
}

func TestAFollowerMovesOnlyToABetterUpstream(t *testing.T) {
	for _, c := range []struct{ contacts, above, want string }{{"abc", "", ""}, {"abc", "v", "ask b"}, {"Abc", "", "ask b"}} {
		s := fedScript(t, c.contacts[:1], c.above)
		s.links.known = append(s.links.known, s.links.linkTo(contactOf('b')))
		s.does(0, "dial b")
		s.connect('b', "b")
		if s.does(0, c.want); c.want != "" {
			s.accept('b')
			s.does(0, "leave "+c.contacts[:1])
			s.wantLineage("bz")
		}
	}
}

func TestAGatewayThatDoesNotAnswerInTimeIsShunnedForAWhile(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.disconnect('a')
	s.does(0, "leave a, ask b")
	s.does(timing.SearchEvery, "")
	s.does(instant, "leave b, ask c")
	s.refuse('c')
	s.does(0, "")
	s.does(timing.SearchEvery, "ask c")
}

func (s *script) names(by rune, names string) {
	m := &wire.Neighbours{}
	for _, name := range names {
		m.Contacts = append(m.Contacts, contactOf(name))
	}
	s.Neighbours.Meet(keyOf(by), m, s.now)
}

// lastAsked returns the gateway that has last been asked for neighbours.
func (s *script) lastAsked() rune { return rune(s.askedForNames[len(s.askedForNames)-1][0]) }

func TestOnlyAGatewayThatWasAskedNamesNeighboursAndOnlyHalfOfThem(t *testing.T) {
	s := fedScript(t, "abc", "")
	s.connect('x', "ax")
	s.names('x', "pq")
	first := s.lastAsked()
	s.names(first, "zapqr")
	s.names(first, "st")
	s.does(timing.SearchEvery, "dial p, dial q")
	if s.lastAsked() == first {
		t.Fatal("the gateways do not take turns")
	}
	s.names(s.lastAsked(), "pqrstu")
	s.does(0, "dial r, dial s")
}

func TestANeighbourThatIsDroppedIsReplacedByAnother(t *testing.T) {
	s := fedScript(t, "a", "")
	s.names('a', "pqrs")
	for _, name := range "pqrs" {
		s.connect(name, "a"+string(name))
	}
	s.step(timing.SearchEvery)
	s.Neighbours.Drop(keyOf('p'), s.now)
	s.does(0, "hangup p")
	s.names('a', "pqtu")
	s.does(0, "dial t")
}

func TestANeighbourIsTheLastResortForAnUpstream(t *testing.T) {
	s := fedScript(t, "a", "")
	s.names('a', "p")
	s.connect('p', "vp")
	s.does(0, "dial p")
	s.disconnect('a')
	s.does(0, "leave a, ask p")
}
