package adversary

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/sim"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

var large = flag.Bool("large", false, "TestSavedAttacksAmong120: run it, which is best done in the binary that lean.sh builds")

var bound = flag.Int("bound", 3, "TestSavedAttacks: fail if a height takes more honest rounds than this; 0 checks only safety")

func small(validators, heights int) Trial {
	return Trial{Validators: validators, Seed: 1, Heights: heights, Patience: time.Minute, MaxLost: 4}
}

func savedAttacks(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatal("no attacks are saved", err)
	}
	return paths
}

func nameOf(path string) string { return strings.TrimSuffix(filepath.Base(path), ".json") }

// Each file in testdata is an attack that the search once found. Those that still work wait in testdata/open.
func TestSavedAttacks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, path := range savedAttacks(t) {
		eager := trials(t, "4,7,13")
		for i := range eager {
			eager[i].Eager = true
		}
		for _, trial := range append(replays(t, load(t, path), "4,7,31"), eager...) {
			t.Run(fmt.Sprint(nameOf(path), "/", trial.Validators, when(trial.Eager, "-eager")), func(t *testing.T) {
				t.Parallel()
				trial.Heights, trial.Trace = max(trial.Heights, 3), io.Discard // Some attacks prepare one height during another.
				trial.MaxLost = *bound + 1
				if o := Play(load(t, path), trial); o.Err != nil || *bound > 0 && (o.Rounds > *bound || o.Halted) {
					t.Errorf("%s\n%s", o, strings.Join(o.Story, "\n"))
				}
			})
		}
	}
}

// Much that is harmless among 31 is not among 120, where one request from each liar fills a link.
func TestSavedAttacksAmong120(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	for _, path := range savedAttacks(t) {
		t.Run(nameOf(path), func(t *testing.T) {
			t.Parallel()
			trial := loaded(120, 20)
			trial.Flood, trial.FullBlobs = true, true
			expectNoHarm(t, Play(load(t, path), trial))
		})
	}
}

// loaded is a game in which sequencers with shares post until so many posts are saved.
func loaded(validators, posts int) Trial {
	trial := small(validators, 8)
	trial.Posts, trial.Registered, trial.Trace = posts, true, io.Discard
	return trial
}

// expectNoHarm allows the liars their own rounds, and five blocks in a hundred beyond their turns.
func expectNoHarm(t *testing.T, o Outcome) {
	t.Helper()
	const mostTraffic = 4 // blocks' worth in a round
	if t.Log(o); o.Err != nil || o.Halted || o.AllLost > 0 || o.Waits.Unsaved > 0 || o.Traffic > mostTraffic || o.OverBudget > 0 ||
		20*(o.LiarsBlocks-o.LiarsTurns) > o.Blocks {
		t.Errorf("the liars did harm:\n%s", strings.Join(o.Story, "\n"))
	}
}

func TestSilentLiarsCostNoHonestRoundAndBuildNothing(t *testing.T) {
	t.Parallel()
	trial := small(7, 1)
	trial.Posts = 30
	o := Play(Genome{Opening: "LL"}, trial)
	if o.Err != nil || o.Halted || o.Rounds != 1 || o.AllLost != 0 || o.LiarsBlocks != 0 {
		t.Error(o)
	}
	if w := o.Waits; w.Posts != 30 || w.Unsaved != 0 || w.P99 < w.Ideal || w.P99 > w.Ideal+2*time.Second {
		t.Errorf("%+v", w)
	}
}

// The scores can be other than zero: liars that propose get blocks, and delays lose rounds that are not counted.
func TestScoresCountWhatHappened(t *testing.T) {
	t.Parallel()
	if o := Play(Genome{Opening: "L", Rules: []Rule{{On: entered, Do: sendSeal}}}, small(4, 1)); o.LiarsBlocks != 1 {
		t.Errorf("a liar proposed first: %s", o)
	}
	trial := small(7, 1)
	trial.Trace = io.Discard
	o := Play(Genome{Timely: 1, Rules: []Rule{{On: entered, Do: delayStream}}}, trial)
	if len(o.Story) != 2 || o.Rounds != 1 || o.Lost != 0 {
		t.Errorf("the first stream was delayed: %s\n%s", o, strings.Join(o.Story, "\n"))
	}
}

func TestAProposerThatOverspendsIsGivenUpBeforeItsSeal(t *testing.T) {
	t.Parallel()
	genome := Genome{Opening: "L", Rules: []Rule{{Rounds: "0", On: entered, Do: sendOpen}, {Rounds: "0", On: due, Do: sendSeal}}}
	if o := Play(genome, small(7, 1)); o.Err != nil || o.LiarsBlocks != 1 {
		t.Errorf("within its budget: %s", o)
	}
	genome.Rules = append(genome.Rules, Rule{On: entered, Do: overspend})
	if o := Play(genome, small(7, 1)); o.Err != nil || o.LiarsBlocks != 0 || o.Rounds != 1 {
		t.Errorf("over its budget: %s", o)
	}
}

func TestSeatingGivesTheLiarsTheirTurns(t *testing.T) {
	for want, genome := range map[string]Genome{
		"HHHHHHHLLL": {}, "LLHHHHHHHL": {Opening: "LL"}, "HLHLHLHHHH": {Opening: "H", Cycle: "LH"}, "LLLHHHHHHH": {Opening: "LLLL"},
	} {
		c, got := newCast(genome, small(10, 1)), ""
		for _, v := range proposers.New(c.Charter).Order(1) {
			got += map[bool]string{true: "L", false: "H"}[c.lying.Has(v)]
		}
		if got != want {
			t.Errorf("%s: the turns are %s, not %s", genome, got, want)
		}
	}
}

// A liar that is banned is harmless, so a message that forge.go gets wrong would make every search come up empty.
func TestEveryMoveIsMadeAndNoneGetsALiarBanned(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	b := breeder{rand.New(rand.NewPCG(1, 1)), allMoves}
	for _, move := range slices.Compact(slices.Clone(allMoves)) {
		made := false
		for try := 0; try < 4 || !made && try < 100; try++ {
			// The first rule keeps the round from ending before its seal.
			// The second has the honest validators split their prevotes and want blobs, which leaves polkas about.
			genome := Genome{Opening: "LHL", Timely: 1, Posts: try%2 == 1, Miscodes: try%3 == 2, Rules: []Rule{
				{Rounds: "0", On: entered, Do: sendOpen},
				{Rounds: "0", On: due, Do: sendSeal, Block: blockA, Else: fullBlock, To: Audience{Count: enough}},
			}}
			for range maxRules - 2 {
				rule := b.plainRule()
				if rule.Do = move; rule.Lure == squat { // A false signature does get its liar banned.
					rule.Lure = ""
				}
				genome.Rules = append(genome.Rules, rule)
			}
			var trace strings.Builder
			trial := small(7, 1)
			trial.Trace = &trace
			if o := Play(genome, trial); o.Err != nil || strings.Contains(trace.String(), " bans ") {
				t.Fatalf("%s\n%s\n%s", genome, o, &trace)
			}
			made = made || strings.Count(trace.String(), " rule ") > strings.Count(trace.String(), " rule 1:")+strings.Count(trace.String(), " rule 2:") ||
				strings.Contains(trace.String(), string(move)+" of")
		}
		if !made {
			t.Errorf("no rule ever made the move %q", move)
		}
	}
}

func TestAGameIsTheSameOnStoresThatOthersHaveLeft(t *testing.T) {
	t.Parallel()
	b, spares := breeder{rand.New(rand.NewPCG(2, 2)), allMoves}, &sim.Spares{}
	defer spares.Close()
	genome := Genome{Cycle: "LH", Timely: 1}
	for i := range 12 {
		genome = b.child(genome, genome)
		genome.Posts = i%3 == 0
		var fresh, reused strings.Builder
		trial := small(7, 0)
		trial.Trace = &fresh
		Play(genome, trial)
		trial.Trace, trial.spares = &reused, spares
		if Play(genome, trial); fresh.String() != reused.String() {
			t.Fatalf("two games of one genome differ: %s", genome)
		}
	}
}

func TestTheSearchClimbsAndItsFindingReplays(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	trial, goal := small(7, 0), Goals["length"]
	s := NewSearch(1, goal, []Trial{trial})
	defer s.Close()
	silent := s.Best(1)[0].Score
	for range 4 {
		s.Step()
	}
	found := s.Shrink(s.Best(1)[0])
	if found.Score <= silent {
		t.Fatalf("silent liars hold a height for %.1f s, and the best that was found for %.1f s", silent, found.Score)
	}
	path := filepath.Join(t.TempDir(), "found.json")
	if err := found.Genome.Save(path); err != nil {
		t.Fatal(err)
	}
	read := load(t, path)
	if again := goal(Play(read, trial)); !reflect.DeepEqual(read, found.Genome) || again != found.Score {
		t.Errorf("%s\nscored %.1f, and was loaded as %s\nwhich scores %.1f", found.Genome, found.Score, read, again)
	}
}

func TestTheIdealQueueSkipsTheLiarsBlocks(t *testing.T) {
	const s = time.Second
	got := idealWaits([]time.Duration{0, s / 2, s / 2, 3 * s}, []bool{false, true}, s, 2)
	if want := []time.Duration{s, s / 2, 5 * s / 2, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestALiarsBlockIsCommittedOnlyIfItsSkipsHaveReasons(t *testing.T) {
	t.Parallel()
	for block, want := range map[Block]int{repeats: 1, falseSkip: 0} {
		genome := Genome{Opening: "L"}
		for _, move := range []Move{sendOpen, sendParts, sendSeal, sendBlobs, sendPrevote, sendPrecommit} {
			genome.Rules = append(genome.Rules, Rule{Rounds: "0", On: tick, Do: move, Block: block})
		}
		if o := Play(genome, small(7, 1)); o.Err != nil || o.LiarsBlocks != want || o.AllLost > 0 {
			t.Errorf("%s: %s", block, o)
		}
	}
}
