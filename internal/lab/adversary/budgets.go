package adversary

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/sim"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// budgets keeps each honest validator's budgets for its peers, to see whether liars can push an honest one over.
// It holds no message up, so the liars get more through than a node would read. A nil one does nothing.
type budgets struct {
	game   *game
	of     []*budget.Budgets
	frames map[wire.Message]frame // of the current height
}

type frame struct {
	kind wire.Kind
	size int
}

func newBudgets(g *game) *budgets {
	b := &budgets{game: g, of: make([]*budget.Budgets, len(g.Validators)), frames: map[wire.Message]frame{}}
	for _, v := range g.honest {
		b.of[v] = budget.New(g.Charter)
	}
	return b
}

func (b *budgets) frameOf(m wire.Message) frame {
	f, ok := b.frames[m]
	if !ok {
		f.kind, f.size, _ = wire.Peek(wire.Encode(m)) // An encoding is well formed.
		b.frames[m] = f
	}
	return f
}

func (b *budgets) sent(from int, m wire.Message, to []chain.PublicKey) {
	if b != nil {
		b.of[from].Sent(b.game.now(), m, b.frameOf(m).size, to...)
	}
}

func (b *budgets) arrived(from, to int, m wire.Message) {
	if b == nil {
		return
	}
	g, f := b.game, b.frameOf(m)
	now, key := g.now(), g.Validators[from].Key
	b.of[to].Charge(now, key, f.kind, f.size)
	if b.of[to].Wait(now, key) > 0 && !g.lying.Has(from) {
		g.outcome.OverBudget++
		g.arena.Log("%s is over its budget at %s with %s", g.Validators[from].Name, g.Validators[to].Name, sim.Describe(m))
	}
	b.of[to].Decoded(now, key, m)
}

func (b *budgets) noticed(validator int, e replica.Event) {
	if b != nil && e.Kind == replica.RoundEntered {
		if b.of[validator].Reached(e.Height-1, e.Round); validator == b.game.honest[0] {
			clear(b.frames)
		}
	}
}
