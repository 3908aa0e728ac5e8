package adversary

import (
	"fmt"
	"time"
)

// Turns sums up some rounds, each from when the first honest validator entered it until the first left it.
type Turns struct {
	Count, Blobs   int
	Total, Longest time.Duration
}

// Mean returns how long one took.
func (t Turns) Mean() time.Duration { return t.Total / time.Duration(max(1, t.Count)) }

func (t Turns) String() string {
	return fmt.Sprintf("%d of %.2f s and %.1f blobs on average, and %.2f s at most", t.Count, t.Mean().Seconds(), float64(t.Blobs)/float64(max(1, t.Count)), t.Longest.Seconds())
}

// endTurn counts the round that was the latest until now.
func (g *game) endTurn(blobs int) {
	if g.turn == nil {
		return
	}
	t, took := &g.outcome.Honest, g.arena.Now()-g.turnBegan
	if g.lying.Has(g.turn.proposer()) {
		t = &g.outcome.Lying
	}
	g.logBriefly("turn %d/%d%s took %d ms, for %d blobs of %d", g.turn.number, g.turn.index, when(t == &g.outcome.Lying, " of a liar"), took.Milliseconds(), blobs, len(g.clients.posted)-g.clients.saved)
	t.Count, t.Blobs, t.Total, t.Longest = t.Count+1, t.Blobs+blobs, t.Total+took, max(t.Longest, took)
	g.turn = nil
}
