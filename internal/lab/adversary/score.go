package adversary

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Outcome is what a game cost the honest validators.
type Outcome struct {
	// Err says which rule an honest validator broke, if any did.
	Err error
	// Halted is set if the game was given up. The figures are then lower bounds.
	Halted bool

	// Rounds is the most honest proposers' rounds that one height took: those that began on a timely
	// network before any honest validator had decided. Lost is the most that also ended before then.
	Rounds, Lost int
	AllLost      int // at all heights together
	// Longest is the longest time from a height's start, or from when the network turned
	// timely, until every honest validator had committed it.
	Longest time.Duration

	Blocks, LiarsBlocks int
	byLiars             []bool // for each block
	// LiarsTurns is how many blocks the liars would have built by lot alone, or by delaying messages. Unlike
	// their share of the power, it is a fair measure for their blocks in a short game too.
	LiarsTurns    int
	Waits         Waits
	Honest, Lying Turns // by their proposers
	// Traffic is the most bytes of blobs that honest validators sent one of them, in full blocks for each round that was begun.
	Traffic float64
	// OverBudget counts the messages of honest validators that another would not have read at once. It needs [Trial.FullBlobs].
	OverBudget int

	// Story has a line for each round of the height that lost the most.
	Story []string
	// situations are the pairs of successive rounds that came about.
	situations []situation
	// ignorance adds up the share of honest validators that ended each round unaware of the highest lock.
	ignorance float64
	used      []bool // by rule, whether it did anything
}

// Share returns the liars' share of the blocks.
func (o Outcome) Share() float64 { return float64(o.LiarsBlocks) / float64(max(o.Blocks, 1)) }

func (o Outcome) String() string {
	text := fmt.Sprintf("%d honest rounds in one height, %d of them lost (%d in all); longest height %.1f s; liars built %d of %d blocks, with %d turns; traffic %.1f",
		o.Rounds, o.Lost, o.AllLost, o.Longest.Seconds(), o.LiarsBlocks, o.Blocks, o.LiarsTurns, o.Traffic) +
		when(o.OverBudget > 0, fmt.Sprintf("; %d honest messages over their budget", o.OverBudget)) + when(o.Halted, "; given up")
	if w := o.Waits; w.Posts > 0 {
		text += fmt.Sprintf("; %d of %d posts unsaved, p99 %.1f s, ideal %.1f s", w.Unsaved, w.Posts, w.P99.Seconds(), w.Ideal.Seconds())
	}
	if o.Err != nil {
		text += "; BROKEN: " + o.Err.Error()
	}
	return text
}

// sketch is a round in outline, with each number of validators reduced to which thresholds it passes.
type sketch struct {
	lying, timely, reproposed           bool
	forBlock, informed, locked, unaware int8
	polkas                              int8
}

// situation is a round and the one before it. The search keeps the best genome for each.
type situation [2]sketch

func (g *game) noteLength(h *height) {
	if g.delays.ended {
		g.outcome.Longest = max(g.outcome.Longest, g.arena.Now()-max(h.began, g.delays.endedAt))
	}
}

// honestRounds returns how many honest proposers' rounds began on a timely network, and how many of those have ended.
func (g *game) honestRounds(h *height) (begun, lost int) {
	for _, r := range h.rounds {
		if r.begun {
			if lost = begun; r.timely && !g.lying.Has(r.proposer()) {
				begun++
			}
		}
	}
	return begun, lost
}

func (g *game) score() {
	o, worst := &g.outcome, g.heights[0]
	rounds := 0
	for _, h := range g.heights {
		for _, r := range h.rounds {
			if r.begun {
				rounds++
			}
		}
		begun, lost := g.honestRounds(h)
		if lost > o.Lost {
			worst = h
		}
		o.Rounds, o.Lost, o.AllLost = max(o.Rounds, begun), max(o.Lost, lost), o.AllLost+lost
	}
	g.noteRoundOver(worst)
	if g.trial.Trace != nil {
		o.Story = g.story(worst)
	}
	o.Traffic = float64(slices.Max(g.received)) / float64(max(1, rounds)*g.MaxBlockBytes())
	o.Waits, o.byLiars = g.clients.waits(), g.clients.byLiars
}

// noteRoundOver sketches a height's latest round, as the next begins.
func (g *game) noteRoundOver(h *height) {
	var r *round
	for _, candidate := range h.rounds {
		if candidate.begun {
			r = candidate
		}
	}
	if r == nil {
		return
	}
	_, forBlock := r.cast[0].leader()
	_, locks := r.cast[1].leader()
	unaware := g.unaware(h)
	now := sketch{
		lying: g.lying.Has(r.proposer()), timely: r.timely, reproposed: r.reproposed, polkas: int8(min(len(h.polkas), 2)),
		forBlock: max(g.class(forBlock), 2), informed: g.class(r.informed.Len()), locked: min(g.class(locks), 2), unaware: g.class(unaware),
	}
	g.outcome.situations, h.last = append(g.outcome.situations, situation{h.last, now}), now
	if g.delays.ended && !h.decided {
		g.outcome.ignorance += float64(unaware) / float64(len(g.honest))
	}
}

// unaware counts the honest validators that could not propose what the highest lock would accept, for lack
// of a polka that is as recent, with its header. Tendermint's proof of progress needs a round to end with none.
func (g *game) unaware(h *height) (count int) {
	if len(h.locks) == 0 {
		return 0
	}
	for _, v := range g.honest {
		usable := func(c *chain.Certificate) bool {
			return c.Round >= h.lockRound && h.round(c.Round).informed.Has(v) && h.shown[c.Digest].Has(v)
		}
		if !slices.ContainsFunc(h.polkas, usable) {
			count++
		}
	}
	return count
}

// class says whether some honest validators are none, one, too few for a quorum with the liars, enough, or all.
func (g *game) class(count int) int8 {
	switch {
	case count < 2:
		return int8(count)
	case count < g.enough():
		return 2
	case count < len(g.honest):
		return 3
	}
	return 4
}

func (g *game) story(h *height) (lines []string) {
	for _, r := range h.rounds {
		if !r.begun {
			continue
		}
		proposal := "nothing"
		if r.sealed != nil {
			proposal = fmt.Sprintf("%.6s of round %d, %d blobs", r.sealed.Hash(), r.sealed.Round, len(r.sealed.Blobs))
		}
		lines = append(lines, fmt.Sprintf("%d/%d%s: %s%s seals %s; prevotes%s; %d were sent a polka; precommits%s",
			h.number, r.index, when(!r.timely, " (delays)"), when(g.lying.Has(r.proposer()), "LIAR "), g.Validators[r.proposer()].Name,
			proposal, &r.cast[0], r.informed.Len(), &r.cast[1]))
	}
	return lines
}

func (t *tally) String() (text string) {
	for _, digest := range t.digests {
		name := "nil"
		if !digest.IsZero() {
			name = digest.String()[:6]
		}
		text += fmt.Sprintf(" %d×%s", len(t.votes[digest]), name)
	}
	return text
}
