package adversary

import (
	"math/rand/v2"
	"slices"
	"strings"
)

const maxRules = 10

// breeder makes new genomes from old ones.
type breeder struct {
	*rand.Rand
	moves []Move // that it may use
}

func pick[T any](b breeder, values []T) T { return values[b.IntN(len(values))] }

// Edges are found by small steps from a timeout, and races by larger ones.
var (
	someMillis = []int{0, 0, 0, 0, 0, 0, -1, -3, -10, -30, -100, -200, 10, 30, 100, 150, 200, 300, 500}
	someLasts  = []int{0, 0, 50, 200, 500, 1000, 3000}
	somePlus   = []int{0, 0, 0, 0, -1, 1}
	cycles     = []string{"", "LH", "HL", "LHH", "LLH"}
)

// rule draws every gene at random.
func (b breeder) rule() Rule {
	return Rule{
		Rounds: pick(b, allRounds), Turn: pick(b, allTurns), On: pick(b, allTriggers), By: pick(b, allSubjects),
		Wait: pick(b, allWaits), Millis: pick(b, someMillis), Do: pick(b, b.moves), Block: pick(b, allBlocks),
		Else: pick(b, allBlocks), Shift: pick(b, allShifts), From: pick(b, allSenders), To: b.audience(), Lasts: pick(b, someLasts),
		Lure: pick(b, allLures), Boast: pick(b, allBoasts), Form: pick(b, allForms),
	}
}

// plainRule leaves most genes at their plainest, since a rule with many conditions seldom does anything.
func (b breeder) plainRule() Rule {
	full := b.rule()
	r := Rule{On: full.On, Do: full.Do, Block: full.Block, Lure: full.Lure, Form: full.Form, To: full.To}
	for _, gene := range genes {
		if b.IntN(3) == 0 {
			gene(&r, full)
		}
	}
	return r.tidy()
}

// tidy clears the genes that r's move ignores.
func (r Rule) tidy() Rule {
	if r.Do != sendOffer && r.Do != sendPost {
		r.Lure, r.Boast = "", ""
	}
	if r.Do != sendWant {
		r.Form = ""
	}
	switch r.Do {
	case sendPost:
	case delayStream, delayPrevotes, delayPrecommits, delayAll, delayOwn:
		r.Block, r.Else, r.Shift, r.From = "", "", "", ""
	case hangUp, overspend:
		r.Block, r.Else, r.Shift = "", "", ""
	case sendOpen, sendOpens, sendProgress, sendHurry, sendCommit, sendAnswer, sendEarlyShards, sendStripes, sendPieces:
		r.Block, r.Else, r.Lasts = "", "", 0
	default:
		r.Lasts = 0
	}
	return r
}

func (b breeder) audience() Audience {
	if b.IntN(4) == 0 {
		return Audience{}
	}
	return Audience{pick(b, allRoles), pick(b, allOrders), pick(b, allCounts), pick(b, somePlus), b.IntN(5) == 0}
}

// child returns a genome that differs from its parent in one place or a few. It may take rules from a mate.
func (b breeder) child(parent, mate Genome) Genome {
	g := parent.clone()
	for more := true; more; more = b.IntN(2) == 0 {
		choice := b.IntN(20)
		if len(g.Rules) == 0 {
			choice = 0
		}
		i := b.IntN(max(len(g.Rules), 1))
		switch {
		case choice < 4:
			g.Rules = append(g.Rules, b.plainRule())
		case choice < 6:
			g.Rules = append(g.Rules, b.change(b.change(g.Rules[i])))
		case choice < 8 && len(mate.Rules) > 0:
			g.Rules = append(g.Rules, pick(b, mate.Rules))
		case choice < 10:
			g.Rules = slices.Delete(g.Rules, i, i+1)
		case choice < 12:
			b.changeSetting(&g)
		default:
			g.Rules[i] = b.change(g.Rules[i])
		}
	}
	for len(g.Rules) > maxRules {
		i := b.IntN(len(g.Rules))
		g.Rules = slices.Delete(g.Rules, i, i+1)
	}
	return g
}

func (b breeder) changeSetting(g *Genome) {
	switch b.IntN(12) {
	case 0, 1, 2:
		g.Opening = ""
		for range b.IntN(5) {
			g.Opening += pick(b, []string{"L", "L", "H"})
		}
	case 3, 4:
		g.Cycle = pick(b, cycles)
	case 5, 6:
		if slices.Contains(b.moves, delayAll) {
			g.Timely = b.IntN(4)
		}
	case 7:
		g.Mute = !g.Mute
	case 8:
		g.Posts, g.Relays = !g.Posts, b.IntN(2) == 0
	case 9:
		g.Deaf = !g.Deaf
	case 10:
		g.Miscodes = !g.Miscodes
	case 11:
		g.Region = pick(b, allRegions)
	}
}

// genes copy one gene, or a few that belong together, from one rule to another.
var genes = []func(to *Rule, from Rule){
	func(r *Rule, o Rule) { r.Rounds = o.Rounds },
	func(r *Rule, o Rule) { r.Turn = o.Turn },
	func(r *Rule, o Rule) { r.On = o.On },
	func(r *Rule, o Rule) { r.By = o.By },
	func(r *Rule, o Rule) { r.Wait = o.Wait },
	func(r *Rule, o Rule) { r.Millis = o.Millis },
	func(r *Rule, o Rule) { r.Do = o.Do },
	func(r *Rule, o Rule) { r.Block = o.Block },
	func(r *Rule, o Rule) { r.Else = o.Else },
	func(r *Rule, o Rule) { r.Shift = o.Shift },
	func(r *Rule, o Rule) { r.Lure = o.Lure },
	func(r *Rule, o Rule) { r.Boast = o.Boast },
	func(r *Rule, o Rule) { r.Form = o.Form },
	func(r *Rule, o Rule) { r.From = o.From },
	func(r *Rule, o Rule) { r.Lasts = o.Lasts },
	func(r *Rule, o Rule) { r.To = o.To },
	func(r *Rule, o Rule) { r.To.Role = o.To.Role },
	func(r *Rule, o Rule) { r.To.Order = o.To.Order },
	func(r *Rule, o Rule) { r.To.Count = o.To.Count },
	func(r *Rule, o Rule) { r.To.Plus = o.To.Plus },
	func(r *Rule, o Rule) { r.To.Invert = o.To.Invert },
}

func (b breeder) change(r Rule) Rule {
	if b.IntN(10) == 0 {
		r.Millis += int(b.NormFloat64() * pick(b, []float64{3, 20, 100}))
		return r
	}
	for before := r; r == before; {
		pick(b, genes)(&r, b.rule())
		r = r.tidy()
	}
	return r
}

// simplifications returns the genomes that lack one rule of g, or have one gene at its plainest.
func simplifications(g Genome) (simpler []Genome) {
	try := func(change func(*Genome)) {
		s := g.clone()
		if change(&s); s.size() < g.size() {
			simpler = append(simpler, s)
		}
	}
	for i := range g.Rules {
		try(func(s *Genome) { s.Rules = slices.Delete(s.Rules, i, i+1) })
	}
	try(func(s *Genome) { s.Timely = 0 })
	try(func(s *Genome) { s.Cycle = "" })
	try(func(s *Genome) { s.Opening = s.Opening[:max(len(s.Opening)-1, 0)] })
	try(func(s *Genome) { s.Posts = false })
	try(func(s *Genome) { s.Mute = false })
	try(func(s *Genome) { s.Relays = false })
	try(func(s *Genome) { s.Deaf = false })
	try(func(s *Genome) { s.Miscodes = false })
	try(func(s *Genome) { s.Region = "" })
	for i, r := range g.Rules {
		for _, gene := range genes {
			try(func(s *Genome) { gene(&s.Rules[i], Rule{On: r.On, Do: r.Do}) })
		}
	}
	return simpler
}

// size measures how much a genome says: each rule, and each gene that is not at its plainest.
func (g Genome) size() int {
	size := len(g.Opening) + strings.Count(g.Cycle, "L") + g.Timely
	for _, set := range []bool{g.Posts, g.Mute, g.Relays, g.Deaf, g.Miscodes, g.Region != ""} {
		if set {
			size++
		}
	}
	for _, r := range g.Rules {
		size += len(genes)
		for _, gene := range genes {
			plain := r
			if gene(&plain, Rule{On: r.On, Do: r.Do}); plain != r {
				size++
			}
		}
	}
	return size
}
