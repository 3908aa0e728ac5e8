package adversary

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// These are commands rather than tests. README.md shows how to run them.

var (
	searchFor  = flag.Duration("search", 0, "TestSearch: how long to search")
	goalName   = flag.String("goal", "rounds", "TestSearch: what to climb on: rounds, length, share, traffic, budget, wait or turns")
	without    = flag.String("without", "", "TestSearch: moves to rule out, separated by commas; 'delay' and 'cargo' name groups")
	resume     = flag.String("resume", "", "TestSearch: a pattern of files with genomes to go on from")
	saveTo     = flag.String("save", "", "TestSearch: a folder to save the findings in")
	maxLost    = flag.Int("max-lost", 10, "give a game up when one height has lost so many honest rounds")
	quiet      = flag.Int("quiet", 0, "the round from which the liars do nothing; 0 is never")
	genomeFile = flag.String("genome", "", "TestReplay and TestMeasure: the file of the genome to play")
	sizes      = flag.String("validators", "", "the sizes of the networks, separated by commas")
	heights    = flag.Int("heights", 0, "how many heights a game lasts; 0 ends it at the first decision")
	seed       = flag.Uint64("seed", 1, "the seed of the search, and the first of the games")
	seeds      = flag.Int("seeds", 1, "how many games of each size")
	trace      = flag.Bool("trace", false, "TestReplay: print all that happens")
	brief      = flag.Bool("brief", false, "TestMeasure: print each turn, and each post's wait")
	posts      = flag.Int("posts", 1000, "TestMeasure: how many posts to measure")
	registered = flag.Bool("registered", false, "the sequencers sign their posts, in namespaces with shares")
	flooding   = flag.Bool("flood", false, "all the liars also post, offer, litter and ask in every round")
	eager      = flag.Bool("eager", false, "the chain has the eager pace")
	fullBlobs  = flag.Bool("full-blobs", false, "blobs have their real size")
)

func trials(t *testing.T, defaultSizes string) (all []Trial) {
	if *sizes != "" {
		defaultSizes = *sizes
	}
	for size := range strings.SplitSeq(defaultSizes, ",") {
		n, err := strconv.Atoi(size)
		if err != nil || n < 4 {
			t.Fatalf("-validators: %q is not a number from 4 up", size)
		}
		for i := range uint64(*seeds) {
			all = append(all, Trial{
				Validators: n, Seed: *seed + i, Heights: *heights, Patience: 5 * time.Minute, MaxLost: *maxLost, Quiet: *quiet,
				Registered: *registered, Flood: *flooding, FullBlobs: *fullBlobs, Eager: *eager,
			})
		}
	}
	return all
}

func load(t *testing.T, path string) Genome {
	t.Helper()
	genome, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return genome
}

func ruledOut() (moves []Move) {
	for name := range strings.SplitSeq(*without, ",") {
		switch name {
		case "delay":
			moves = append(moves, delayStream, delayPrevotes, delayPrecommits, delayAll, delayOwn)
		case "cargo":
			moves = append(moves, cargoMoves...)
		default:
			moves = append(moves, Move(name))
		}
	}
	return moves
}

func TestSearch(t *testing.T) {
	if *searchFor == 0 {
		t.Skip("needs -search")
	}
	goal := Goals[*goalName]
	if goal == nil {
		t.Fatalf("there is no goal %q", *goalName)
	}
	games, began := trials(t, "7"), time.Now()
	for i := range games {
		switch *goalName {
		case "wait":
			games[i].Heights, games[i].Posts = max(*heights, 1), postRate*max(*heights, 1)
		case "turns":
			games[i].Heights, games[i].Posts = max(*heights, 1), 1
		}
	}
	s := NewSearch(*seed, goal, games, ruledOut()...)
	defer s.Close()
	earlier, err := filepath.Glob(*resume)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range earlier {
		genome := load(t, path)
		if !slices.ContainsFunc(genome.Rules, func(r Rule) bool { return slices.Contains(ruledOut(), r.Do) }) {
			s.Try(genome)
		}
	}
	for best := -1.0; time.Since(began) < *searchFor; s.Step() {
		if f := s.Best(1)[0]; f.Score > best {
			best = f.Score
			fmt.Printf("%4.0f s, %d games, %d situations: %.2f by %s\n", time.Since(began).Seconds(), s.Games, s.Situations(), best, f.Genome.moves())
		}
	}
	fmt.Printf("%d games in %s; %d situations\n", s.Games, *searchFor, s.Situations())
	shown := map[string]bool{}
	for i, f := range s.Best(4) {
		if f = s.Shrink(f); shown[f.Genome.moves()] {
			continue
		}
		shown[f.Genome.moves()] = true
		fmt.Printf("\nFinding %d scores %.2f: %s\n", i+1, f.Score, f.Genome)
		last := games[len(games)-1]
		if f.Genome.Found = (Origin{last.Validators, last.Seed, last.Heights, last.Quiet, last.Eager}); *saveTo != "" {
			if err := f.Genome.Save(filepath.Join(*saveTo, fmt.Sprintf("%s-%d-%d.json", *goalName, *seed, i+1))); err != nil {
				t.Error(err)
			}
		}
		tell(t, f.Genome, last, io.Discard)
	}
}

// replays returns the game in which a genome was found, if that is known, and then games of some sizes.
func replays(t *testing.T, genome Genome, defaultSizes string) []Trial {
	all := trials(t, defaultSizes)
	if o := genome.Found; o.Validators > 0 {
		found := all[0]
		found.Validators, found.Seed, found.Heights, found.Quiet, found.Eager = o.Validators, o.Seed, o.Heights, o.Quiet, o.Eager
		return append([]Trial{found}, all...)
	}
	return all
}

// tell plays a game and prints its worst height.
func tell(t *testing.T, genome Genome, trial Trial, trace io.Writer) {
	trial.Trace = trace
	o := Play(genome, trial)
	fmt.Printf("%d validators, seed %d: %s\n    %s\n", trial.Validators, trial.Seed, o, strings.Join(o.Story, "\n    "))
	if o.Err != nil {
		t.Error(o.Err)
	}
}

func TestReplay(t *testing.T) {
	if *genomeFile == "" {
		t.Skip("needs -genome")
	}
	genome, out := load(t, *genomeFile), io.Discard
	if fmt.Println(genome); *trace {
		out = os.Stdout
	}
	for _, trial := range replays(t, genome, "4,7,31,120") {
		tell(t, genome, trial, out)
	}
}

// TestMeasure reports what a genome costs the rollups. The seating only chooses the first height's turns.
func TestMeasure(t *testing.T) {
	if *genomeFile == "" {
		t.Skip("needs -genome")
	}
	genome := load(t, *genomeFile)
	fmt.Println(genome)
	for _, trial := range trials(t, "120") {
		trial.Heights, trial.Posts, trial.MaxLost = max(*heights, 1), *posts, 0
		if *trace || *brief {
			trial.Trace, trial.Brief = os.Stdout, *brief
		}
		o, n := Play(genome, trial), trial.Validators
		seconds := func(d time.Duration) string {
			if d == Forever {
				return "for ever"
			}
			return fmt.Sprintf("%.2f s", d.Seconds())
		}
		fmt.Printf("%d validators, %d liars, seed %d%s\n", n, (n-1)/3, trial.Seed, when(o.Halted, ": GIVEN UP at a height that did not end"))
		fmt.Printf("  most honest rounds in a height  %d (the longest took %s)\n", o.Rounds, seconds(o.Longest))
		fmt.Printf("  liars' share of blocks          %.1f%% of %d, with %.1f%% of the power\n", 100*o.Share(), o.Blocks, 100*float64((n-1)/3)/float64(n))
		fmt.Printf("  p99 wait                        %s, ideal %s (p50 %s; %d posts, %d over 2 s, %d unsaved)\n",
			seconds(o.Waits.P99), seconds(o.Waits.Ideal), seconds(o.Waits.P50), o.Waits.Posts, o.Waits.Slow, o.Waits.Unsaved)
		fmt.Printf("  honest turns                    %s\n  liars' turns                    %s\n", o.Honest, o.Lying)
		fmt.Printf("  honest rounds lost              %d\n  traffic                         %.1f blocks a round, and %d honest messages over their budget\n",
			o.AllLost, o.Traffic, o.OverBudget)
		if o.Err != nil {
			t.Error(o.Err)
		}
	}
}
