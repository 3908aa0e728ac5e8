package followtree

import (
	"strings"
	"testing"
	"time"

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
	for lineage, want := range map[string]string{"vza": "leave a, ask a", "v" + longest: "", longest: ""} {
		s := fedScript(t, "a", "")
		s.beat('a', lineage)
		if got := s.step(0); got != want {
			t.Errorf("with the lineage %s it did %q", lineage, got)
		}
	}
	s := fedScript(t, "abc", "")
	s.beat('a', "")
	s.beat('b', "azb") // Only the upstream's lineage counts.
	s.does(timing.LinkSilence, "")
	s.does(instant, "leave a, ask b")
}

// A peer bans whoever sends a lineage that is too long, so no claim may get one passed on.
func TestALineageThatIsTooLongIsNeverPassedOn(t *testing.T) {
	s := fedScript(t, "a", "")
	s.beat('a', "vza")
	s.does(0, "leave a, ask a")
	s.beat('a', "vbcdefghijklmnoa")
	s.accept('a')
	s.wantLineage("vijklmnoaz")
}

func TestALeadThatIsFurtherThanALineageShowsIsAskedLast(t *testing.T) {
	s := fedScript(t, "abc", "v")
	s.beat('b', "vijklmnopb")
	s.disconnect('a')
	if did := s.step(0); !strings.HasSuffix(did, "ask c") {
		t.Fatalf("it did %q", did)
	}
	s.refuse('c', "")
	s.does(0, "ask b")
}

// starve has the upstream leave two blocks to be fetched.
func (s *script) starve() {
	s.now = s.now.Add(timing.SearchEvery + instant)
	for range maxMisses {
		s.Committed(false, s.now)
	}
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

func TestOnlyAnUpstreamThatIsAliveStarvesAFollower(t *testing.T) {
	for name, c := range map[string]struct {
		before   func(*script)
		starving bool
	}{
		"it withheld":       {func(*script) {}, true},
		"it once sent one":  {func(s *script) { s.Committed(true, s.now.Add(instant)) }, true},
		"it was not fed":    {func(s *script) { s.beat('a', "") }, true},
		"it had gone quiet": {func(s *script) { s.upstream.lose() }, false},
	} {
		s := fedScript(t, "abc", "")
		c.before(s)
		if s.starve(); s.starving() != c.starving {
			t.Errorf("%s: %+v", name, s.delivery)
		}
	}
}

func TestAfterBeingStarvedAFollowerGivesTheNextUpstreamOneBlockAndClimbsOnlyFromAfar(t *testing.T) {
	s := fedScript(t, "abC", "vwx")
	s.starve()
	starved := s.now
	s.join(s.links.known[1], s.now)
	if s.mayClimb(starved.Add(timing.ShunFor-instant)) || !s.mayClimb(starved.Add(timing.ShunFor)) {
		t.Error("it does not stay put for as long as it shuns")
	}
	s.Committed(false, s.now.Add(timing.SearchEvery+instant))
	if _, fed := s.Upstream(); fed {
		t.Error("it has kept the second upstream")
	}
	if s.join(s.links.known[2], s.now); !s.mayClimb(s.now) {
		t.Error("it stays put although every block comes from afar")
	}
}

func TestOnlyAFollowerThatIsFedFromAfarOrTooDeepClimbs(t *testing.T) {
	for _, c := range []struct {
		contacts, above string
		want            string
	}{{"abc", "vw", ""}, {"abc", "vwx", "ask b"}, {"Abc", "", "ask b"}} {
		s := fedScript(t, c.contacts, c.above)
		s.beat('b', "b")
		s.Committed(true, s.now.Add(2*timing.SearchEvery/2-instant))
		s.does(0, "")
		s.step(2 * timing.SearchEvery * 3 / 2)
		s.Committed(true, s.now)
		if s.does(0, c.want); c.want != "" {
			s.accept('b')
			s.does(0, "leave "+c.contacts[:1])
			s.wantLineage("bz")
		}
	}
}

func TestClimbsThatFindNothingGrowRarer(t *testing.T) {
	s := fedScript(t, "abc", "vwx")
	for mean := 2 * timing.SearchEvery; mean < 4*2*timing.GatewayDisfavour; mean *= 2 {
		if wait, mean := s.nextSearch.Sub(s.now), min(mean, 2*timing.GatewayDisfavour); wait < mean/2 || wait > mean*3/2 {
			t.Fatalf("it waits %s, not about %s", wait, mean)
		}
		s.now = s.nextSearch.Add(instant)
		s.Committed(true, s.now)
		s.does(0, "")
	}
}

func TestAGatewayThatBecomesFedIsALeadOnlyForAFollowerThatNeedsOne(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*script, *link)
		leads  int
	}{
		"it needs one":      {func(*script, *link) {}, 1},
		"it was fed before": {func(_ *script, b *link) { b.lineage = lineageOf("b") }, 0},
		"it is no gateway":  {func(_ *script, b *link) { b.gateway = false }, 0},
		"it is being asked": {func(s *script, b *link) { s.asking.to = b }, 0},
		"it has too many":   {func(s *script, _ *link) { s.leads = make([]lead, maxLeads) }, maxLeads},
	} {
		s := newScript(t, "b")
		s.step(0)
		s.beat('b', "")
		c.change(s, s.links.known[0])
		if s.beat('b', "vwb"); len(s.leads) != c.leads || c.leads == 1 && s.leads[0].depth != 2 {
			t.Errorf("%s: the leads are %+v", name, s.leads)
		}
	}
}

func TestAStarvedFollowerExcusesItsNextUpstreamForHalfTheUsualTime(t *testing.T) {
	for after, kept := range map[time.Duration]bool{timing.SearchEvery / 2: true, timing.SearchEvery/2 + instant: false} {
		s := fedScript(t, "abc", "")
		s.starve()
		s.join(s.links.known[1], s.now)
		s.Committed(false, s.now.Add(after))
		if _, fed := s.Upstream(); fed != kept {
			t.Errorf("it keeps an upstream that has missed a block after %v: %t", after, fed)
		}
	}
}
