package consensus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// play runs commands of the transcripts on a new machine among four, for tests that then ask it something.
func play(commands ...string) *player {
	p := &player{}
	p.then("new 1 1 1 1")
	return p.then(commands...)
}

func (p *player) then(commands ...string) *player {
	for _, command := range commands {
		words := strings.Fields(command)
		p.apply(words[0], words[1:])
		p.drain()
	}
	return p
}

func setOf(validators ...int) (s chain.Set) {
	for _, v := range validators {
		s.Add(v)
	}
	return s
}

func TestWhichStatementsAreWorthASignatureCheck(t *testing.T) {
	p := play("open 5 - 1 2", "prevote 5 A 1", "prevote 9 - 3")
	a := p.header("A", 5).Hash()
	for _, c := range []struct {
		signer int
		at     chain.Position
		digest chain.Hash
		want   bool
	}{
		{2, at("5", "prevote"), a, true},
		{2, chain.Position{Height: 2, Round: 5, Step: chain.Prevote}, a, false},
		{1, at("5", "prevote"), a, false},
		{1, at("5", "prevote"), chain.Hash{}, true}, // evidence
		{1, at("1", "prevote"), a, true},            // the oldest round that is counted
		{1, at("0", "prevote"), a, false},
		{3, at("5", "open"), chain.Hash{}, false},
		{3, at("9", "prevote"), chain.Hash{}, false},
		{3, at("9", "precommit"), chain.Hash{}, true},
	} {
		if got := p.machine.Votes().Wants(chain.Statement{Position: c.at, Digest: c.digest, Signer: c.signer}); got != c.want {
			t.Errorf("%s by %d is wanted: %t", c.at, c.signer, got)
		}
	}
}

func TestALateVoteForAnotherBlockDoesNotUndoAQuorum(t *testing.T) {
	for _, late := range []string{"B", "-"} {
		p := play("prevote 0 A 0 1 2", "prevote 0 "+late+" 3")
		if !p.machine.LacksHeader() || p.then("propose A -1").machine.LacksHeader() || p.machine.Header(p.header("A", 0).Hash()) == nil {
			t.Errorf("a vote for %s hid the polka", late)
		}
	}
	if play("prevote 0 A 1 2").machine.LacksHeader() {
		t.Error("two prevotes are a polka")
	}
}

func TestNilVotesDoNotHideTheBestBlock(t *testing.T) {
	// Of seven, the block can still get five.
	p := &player{}
	if p.then("new 1 1 1 1 1 1 1", "precommit 0 A 1", "precommit 0 - 2 3").machine.Round() != 0 {
		t.Error("the round was given up")
	}
}

func TestVotesAreKeptForFourRoundsBack(t *testing.T) {
	for round, kept := range map[string]bool{"4": true, "5": false} {
		p := play("precommit 0 A 1 2", "open "+round+" - 1 2")
		held := slices.ContainsFunc(p.machine.Votes().Missing(0, nil, nil, nil), func(s chain.Statement) bool { return s.Round == 0 })
		if decided := p.then("precommit 0 A 3").machine.Decision() != nil; held != kept || decided != kept {
			t.Errorf("in round %s they are held: %t, and decide: %t", round, held, decided)
		}
	}
}

// They are too far ahead to be counted as they come, but each is its signer's latest statement.
func TestPrecommitsOfAFarRoundDecideOnceItIsNear(t *testing.T) {
	for _, near := range []string{"8", "9"} {
		p := &player{}
		p.then("new 1 1 1 1 1 1 1")
		for signer := 1; signer <= 5; signer++ {
			p.machine.Add(p.sign(signer, at("9", "precommit"), chain.Hash{1}))
		}
		if p.machine.Start(at(near, "open"), consensus.Unlocked); p.machine.Decision() == nil {
			t.Errorf("nothing is decided in round %s", near)
		}
	}
}

func TestTheFirstDecisionStandsAndEndsTheRounds(t *testing.T) {
	p := play()
	commit := func(round int) chain.Certified {
		h := p.header("A", 0)
		return must(p.net.Certify(chain.Proof{Header: h, Certificate: p.net.Certificate(h, round, chain.Precommit)}))
	}
	p.machine.Decide(commit(1))
	p.machine.Decide(commit(2))
	if p.then("open 3 - 1 2"); !slices.Equal(p.machine.Decision(), commit(1).Votes()) || p.machine.Round() != 0 {
		t.Errorf("in round %d the decision is %v", p.machine.Round(), p.machine.Decision())
	}
}

func TestAPeerIsSentExactlyWhatItLacks(t *testing.T) {
	p := &player{}
	p.then("new 1 1 1 1 1 1 1", "open 0 - 6", "open 1 - 1 2 3", "prevote 1 A 3 4", "precommit 1 A 4", "open 2 - 5")
	missing := func(round int, present, prevotes, precommits chain.Set) (names []string) {
		for _, s := range p.machine.Votes().Missing(round, present, prevotes, precommits) {
			names = append(names, fmt.Sprint(s.Position, " by ", s.Signer))
		}
		return names
	}
	for want, got := range map[string][]string{
		"1/1/prevote by 4, 1/1/precommit by 4, 1/1/open by 2, 1/2/open by 5":                missing(1, setOf(1), setOf(3), nil),
		"1/1/prevote by 3, 1/2/open by 5":                                                   missing(1, setOf(1, 2, 5), setOf(4), setOf(4)),
		"1/1/open by 1, 1/1/open by 2, 1/1/prevote by 3, 1/1/precommit by 4, 1/2/open by 5": missing(0, setOf(6), nil, nil),
		"": missing(2, nil, nil, nil),
	} {
		if strings.Join(got, ", ") != want {
			t.Errorf("it sends %q, not %q", got, want)
		}
	}
}

func TestOnlyALaterPolkaIsTakenAsAReport(t *testing.T) {
	p := play("start 3 open 1 A", "report 1 2 B", "report 1 0 C", "report 2 2 B")
	for round, want := range map[int][2]bool{1: {false, false}, 2: {false, true}, 3: {true, true}} {
		if got := [2]bool{p.machine.WantsReport(1, round), p.machine.WantsReport(3, round)}; got != want {
			t.Errorf("a report of round %d is wanted from one that has reported, and from another: %v", round, got)
		}
	}
	if lock, ok := p.machine.Known(1); !ok || p.machine.Header(lock.Hash()) != p.blocks["A"] || p.machine.Header(chain.Hash{}) != nil {
		t.Error("its own lock's polka is not known")
	}
	reports := p.then("report 3 3 D").machine.Reports()
	if polkas := reports.Distinct(); len(polkas) != 2 || !slices.Equal(reports.Holders(polkas[1]), setOf(1, 2)) {
		t.Errorf("it has %d polkas", len(polkas))
	}
}

func TestAPolkaOfThisRoundIsKnownWithoutAReport(t *testing.T) {
	if _, ok := play("propose A -1", "prevote 0 A 1 2 3").machine.Known(0); !ok {
		t.Error("it would be verified again")
	}
}

func TestWhoseBlobsAreKeptAndFetched(t *testing.T) {
	reports := []string{"lack C", "report 1 1 A", "report 2 2 B", "report 3 3 C"}
	for _, c := range []struct {
		start []string
		want  string
	}{
		{[]string{"turn 5", "start 5 open"}, "keep [B] fetch [C]"},
		{[]string{"turn 5", "start 5 open 0 A"}, "keep [B] fetch [C]"},
		{[]string{"start 5 open 1 A bare"}, "keep [A] fetch [C]"},
		{[]string{"start 5 open 5 A bare"}, "keep [] fetch []"},
		{[]string{"start 5 open"}, "keep [] fetch []"},
		{[]string{"turn 5", "open 5 - 1 2"}, "keep [] fetch []"},
	} {
		if got := play("report 1 0 A").then(c.start...).then(reports...).needs(); got != c.want {
			t.Errorf("after %q: %s", c.start, got)
		}
	}
	if got := play("turn 5").then(reports...).then("start 5 open 3 C").needs(); got != "keep [] fetch []" {
		t.Errorf("with the latest lock itself: %s", got)
	}
}

func (p *player) needs() string {
	names := func(polkas []chain.Polka) (names []string) {
		for _, polka := range polkas {
			names = append(names, p.name(polka.Hash()))
		}
		return names
	}
	keep, fetch := p.machine.Needs(p)
	return fmt.Sprint("keep ", names(keep), " fetch ", names(fetch))
}

func TestAProposerSealsOnlyWhileVotingAndAfterItsOpen(t *testing.T) {
	unopened, stopped := play("turn 0"), play("turn 0", "start")
	unopened.machine.Start(chain.Position{}, consensus.Unlocked)
	stopped.machine.Stop()
	for _, p := range []*player{unopened, stopped} {
		if _, ok := p.machine.Turn(p); ok {
			t.Error("it may seal")
		}
	}
}

func TestNoStepIsAskedForTwiceEvenBeforeItsSignatureIsAdded(t *testing.T) {
	p := play("turn 0")
	p.machine.Start(chain.Position{}, consensus.Unlocked)
	p.machine.Next(p)
	if first, second := p.machine.Next(p), p.machine.Next(p); first == nil || second != nil {
		t.Errorf("it asked for %v, and then for %v", first, second)
	}
}

// Nobody would accept a seal whose polka is not from an earlier round.
func TestAPolkaIsNotProposedInItsOwnRound(t *testing.T) {
	p := play("turn 1", "start 1 open", "expire reports")
	p.machine.Report(1, p.polka("A", 1))
	if again, ok := p.machine.Turn(p); !ok || !again.IsZero() {
		t.Errorf("it may seal: %t, with the polka of round %d", ok, again.Round())
	}
}

func TestNothingIsRefusedOrAwaitedWithoutNeed(t *testing.T) {
	for name, c := range map[string]struct {
		commands []string
		want     string // in what the machine does; if it begins with !, the rest must not be
	}{
		"a lock's own block is prevoted with an older polka": {[]string{"report 1 0 A", "start 2 open 1 A", "propose A 0"}, "prevote A in round 2"},
		"a vote of an earlier round is no vote of this one":  {[]string{"start 1 open", "precommit 0 - 0", "propose A -1"}, "prevote A in round 1"},
		"a round that no block can win needs no timer":       {[]string{"start", "prevote 0 - 1 2"}, "prevote nil in round 0"},
		"the first proposer waits for no locks":              {[]string{"turn 0", "start", "open 0 - 1 2"}, "!start timer: reports"},
	} {
		want, forbidden := strings.CutPrefix(c.want, "!")
		if did := play(c.commands...).out.String(); strings.Contains(did, want) == forbidden {
			t.Errorf("%s, but it did:\n%s", name, did)
		}
	}
}

func TestTheFirstOfTwoVotesStandsAlsoInARoundThatIsNotYetCounted(t *testing.T) {
	p := play()
	for _, digest := range []chain.Hash{{1}, {2}} {
		p.machine.Add(p.sign(3, at("9", "prevote"), digest))
	}
	if held := p.machine.Votes().Missing(0, nil, nil, nil); len(held) != 1 || held[0].Digest != (chain.Hash{1}) {
		t.Errorf("it holds %v", held)
	}
}
