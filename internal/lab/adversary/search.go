package adversary

import (
	"cmp"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/internal/lab/sim"
)

// Goal scores an outcome for the liars. More is better.
type Goal func(Outcome) float64

// Goals are the harms that a search can climb on.
var Goals = map[string]Goal{
	"rounds": func(o Outcome) float64 {
		// A fraction rewards what may lead to one more: rounds lost at other heights, and locks that stay unknown.
		promise := o.ignorance + float64(o.AllLost-o.Lost)
		return float64(o.Lost) + math.Floor(20*promise/(promise+2))/20
	},
	"length":  func(o Outcome) float64 { return math.Round(o.Longest.Seconds()*10) / 10 },
	"traffic": func(o Outcome) float64 { return math.Round(o.Traffic*10) / 10 },
	// This one needs full blobs.
	"budget": func(o Outcome) float64 { return math.Round(math.Log1p(float64(o.OverBudget))*10+o.Traffic*5) / 10 },
	// This one needs a trial with posts.
	"wait": func(o Outcome) float64 {
		return math.Round((min(o.Waits.P99, drainTime)-min(o.Waits.Ideal, drainTime)).Seconds()*10) / 10
	},
	// This too: the liars' time for each turn that is theirs by lot. The wait follows from it, and it needs no luck with the traffic or the seating.
	"turns": func(o Outcome) float64 {
		return math.Round(100*o.Lying.Total.Seconds()/float64(max(o.LiarsTurns, o.Blocks/4, 1))) / 100
	},
	// A game that is given up after one block of the liars' says little about their share.
	"share": func(o Outcome) float64 { return float64(o.LiarsBlocks) / float64(max(o.Blocks, 20)) },
}

// Finding is a genome with its mean score over a search's trials.
type Finding struct {
	Genome     Genome
	Score      float64 // infinite if an honest validator broke a rule
	situations []situation
}

// Search climbs on one goal. Harm often needs several rules that do none by themselves, so it keeps
// not only the best genome but the best for each situation that any has brought about, and breeds from
// all of those. This is MAP-Elites, with cells that are found as a fuzzer finds coverage.
// Its course depends on its seed alone, not on the number of cores.
type Search struct {
	trials  []Trial
	goal    Goal
	breeder breeder
	cells   map[situation]int // indexes of elites
	elites  []*Finding
	spares  sim.Spares
	Games   int // played so far
}

// generation is how many genomes are tried side by side.
const generation = 128

// NewSearch starts from liars that do nothing. It never makes the moves that are ruled out,
// so that an attack that is known need not hide the others.
func NewSearch(seed uint64, goal Goal, trials []Trial, ruledOut ...Move) *Search {
	moves := slices.DeleteFunc(slices.Clone(allMoves), func(m Move) bool { return slices.Contains(ruledOut, m) })
	s := &Search{trials: trials, goal: goal, breeder: breeder{rand.New(rand.NewPCG(seed, 0)), moves}, cells: map[situation]int{}}
	var silent []Genome
	for _, opening := range []string{"", "L", "LL", "HL"} {
		for _, cycle := range cycles {
			silent = append(silent, Genome{Opening: opening, Cycle: cycle})
		}
	}
	s.Try(silent...)
	return s
}

// Close frees what the games have left.
func (s *Search) Close() error { return s.spares.Close() }

// Step breeds and tries one generation.
func (s *Search) Step() {
	ranked, children := s.ranked(), make([]Genome, generation)
	for i := range children {
		children[i] = s.breeder.child(s.parent(ranked), s.parent(ranked))
	}
	s.Try(children...)
}

// parent picks from any cell half of the time, and otherwise favours the best.
func (s *Search) parent(ranked []*Finding) Genome {
	if s.breeder.IntN(2) == 0 {
		return pick(s.breeder, s.elites).Genome
	}
	return ranked[int(math.Pow(s.breeder.Float64(), 4)*float64(len(ranked)))].Genome
}

// Try plays genomes, and keeps each in the cells where it is the best. Of two that are as good it keeps
// the newer unless that has more rules, so that genes which do not matter yet are free to drift.
func (s *Search) Try(genomes ...Genome) {
	for _, f := range s.judge(genomes) {
		for _, at := range f.situations {
			i, known := s.cells[at]
			if !known {
				s.cells[at], s.elites = len(s.elites), append(s.elites, f)
			} else if compare(f, s.elites[i]) <= 0 {
				s.elites[i] = f
			}
		}
	}
}

// compare puts the better finding first. Posts count as a rule, since they make a game slow.
func compare(a, b *Finding) int {
	weight := func(g Genome) int {
		if g.Posts {
			return len(g.Rules) + 1
		}
		return len(g.Rules)
	}
	return cmp.Or(cmp.Compare(b.Score, a.Score), weight(a.Genome)-weight(b.Genome))
}

func (s *Search) judge(genomes []Genome) []*Finding {
	findings := make([]*Finding, len(genomes))
	var players errgroup.Group
	players.SetLimit(runtime.GOMAXPROCS(0))
	for i, genome := range genomes {
		players.Go(func() error {
			f, used := &Finding{Genome: genome}, make([]bool, len(genome.Rules))
			for _, trial := range s.trials {
				trial.spares = &s.spares
				o := Play(genome, trial)
				if f.Score += s.goal(o) / float64(len(s.trials)); o.Err != nil {
					f.Score = math.Inf(1)
				}
				f.situations = append(f.situations, o.situations...)
				for rule := range used {
					used[rule] = used[rule] || o.used[rule]
				}
			}
			// Rules that did nothing would only draw mutations away from those that matter.
			f.Genome.Rules = nil
			for i, rule := range genome.Rules {
				if used[i] {
					f.Genome.Rules = append(f.Genome.Rules, rule)
				}
			}
			findings[i] = f
			return nil
		})
	}
	_ = players.Wait() // None returns an error.
	s.Games += len(genomes) * len(s.trials)
	return findings
}

// ranked returns the distinct elites, the best first.
func (s *Search) ranked() (ranked []*Finding) {
	seen := map[*Finding]bool{}
	for _, f := range s.elites {
		if !seen[f] {
			seen[f], ranked = true, append(ranked, f)
		}
	}
	slices.SortStableFunc(ranked, compare)
	return ranked
}

// Situations returns how many different pairs of rounds the search has seen.
func (s *Search) Situations() int { return len(s.cells) }

// Best returns the best finding of each of the best few families of attack, as they were bred.
func (s *Search) Best(families int) (best []Finding) {
	seen := map[string]bool{}
	for _, f := range s.ranked() {
		if family := f.Genome.moves(); !seen[family] && len(best) < families {
			seen[family], best = true, append(best, *f)
		}
	}
	return best
}

// Shrink drops rules and genes from a finding for as long as its score holds.
func (s *Search) Shrink(f Finding) Finding {
	for next, progress := 0, false; ; {
		simpler := simplifications(f.Genome)
		if next >= len(simpler) {
			if !progress {
				return f
			}
			next, progress = 0, false
			continue
		}
		const batch = 8
		tried := s.judge(simpler[next:min(next+batch, len(simpler))])
		if i := slices.IndexFunc(tried, func(t *Finding) bool { return t.Score >= f.Score }); i >= 0 {
			f, next, progress = *tried[i], next+i, true
		} else {
			next += batch
		}
	}
}
