package sim

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
)

// plot is what the liars share. They hear every message the moment it is sent.
type plot struct {
	world *world
	dice
	liars []*liar
	camps []bool // by node; liars tell each camp a different story

	overheard []wire.Message // a sample, to replay
	polkas    []chain.Proof
	signed    map[claim]chain.Statement
}

// claim is a statement that is yet to be signed.
type claim struct {
	signer int
	at     chain.Position
	digest chain.Hash
}

func newPlot(w *world) *plot {
	p := &plot{world: w, dice: w.diceFor(3), signed: map[claim]chain.Statement{}}
	p.regroup()
	return p
}

// regroup splits the nodes into two new camps, as even as can be among the honest validators.
func (p *plot) regroup() []bool {
	w := p.world
	p.camps = make([]bool, len(w.powers)+w.followers)
	next := p.chance(0.5)
	for _, id := range p.Perm(len(p.camps)) {
		if p.camps[id] = next; id < len(w.powers) && w.liars[id] == nil {
			next = !next
		}
	}
	return p.camps
}

func (p *plot) enlist(n *node, names []string) {
	n.liar = &liar{plot: p, node: n, tactics: names, forged: map[wire.Message]wire.Message{}, recasts: map[wire.Message]wire.Message{}, held: map[chain.Hash]chain.Blob{}, rows: map[chain.RowRef]*chain.Row{}}
	p.liars = append(p.liars, n.liar)
	p.world.witness.audit.Observe(audit.Byzantine{Node: n.String()})
	for _, name := range names {
		if act := tactics[name].act; act != nil {
			p.world.every(p.dice, p.world.interval, func() bool {
				if n.up() {
					p.world.coverage["lie: "+name]++
					act(n.liar)
				}
				return true
			})
		}
	}
}

func (p *plot) members() (s chain.Set) {
	for _, l := range p.liars {
		s.Add(l.node.id)
	}
	return s
}

func (p *plot) overhear(from *node, m wire.Message) {
	if len(p.liars) == 0 {
		return
	}
	if len(p.overheard) < 200 {
		p.overheard = append(p.overheard, m)
	} else {
		p.overheard[p.IntN(len(p.overheard))] = m
	}
	switch m := m.(type) {
	case *wire.Seal:
		if m.Polka != nil {
			p.polkas = append(p.polkas, chain.Proof{Header: m.Header, Certificate: m.Polka})
		}
	case *wire.Quorum:
		if m.Proof.Certificate.Step == chain.Prevote {
			p.polkas = append(p.polkas, m.Proof)
		}
	case *wire.RecoveryResponse:
		if m.Polka != nil {
			p.polkas = append(p.polkas, *m.Polka)
		}
	case *wire.Votes:
		if from.liar == nil && len(m.Votes) == 1 && m.Votes[0].Signer == from.id {
			p.flatter(from, m.Votes[0])
		}
	}
}

// polkasAt returns the polkas of a height that the liars have overheard.
func (p *plot) polkasAt(height uint64) []chain.Proof {
	return slices.DeleteFunc(slices.Clone(p.polkas), func(polka chain.Proof) bool { return polka.Header.Height != height })
}

// flatter has liars tell a validator that they vote as it does. That is the
// most that they can do to bring two camps to two decisions.
func (p *plot) flatter(n *node, vote chain.Statement) {
	for _, l := range p.liars {
		if l.uses("flattery") && l.node.up() {
			l.send(n, &wire.Votes{Votes: []chain.Statement{l.sign(vote.Position, vote.Digest)}})
		}
	}
}

// certify returns a certificate with the signatures of all the liars, and no others.
func (p *plot) certify(h *chain.Header, step chain.Step) *chain.Certificate {
	c := &chain.Certificate{Position: chain.Position{Height: h.Height, Round: h.Round, Step: step}, Digest: h.Hash()}
	for _, l := range p.liars {
		if l.node.validates() {
			c.Signers.Add(l.node.id)
			c.Signatures = append(c.Signatures, l.sign(c.Position, c.Digest).Signature)
		}
	}
	return c
}

// counterfeit returns a proof for a block that nobody committed.
func (p *plot) counterfeit(parent chain.Anchor) chain.Proof {
	if i := slices.IndexFunc(p.polkas, func(polka chain.Proof) bool { return polka.Header.Parent == parent.Hash }); i >= 0 {
		promoted := *p.polkas[i].Certificate
		promoted.Step = oneOf(p.dice, chain.Prevote, chain.Precommit)
		return chain.Proof{Header: p.polkas[i].Header, Certificate: &promoted}
	}
	h := p.world.chain.Header(parent, "")
	c := p.certify(h, oneOf(p.dice, chain.Prevote, chain.Precommit, chain.Precommit))
	if len(c.Signatures) == 0 || p.chance(0.5) { // Make up the quorum with junk.
		genuine := c.Votes()
		c.Signers, c.Signatures = h.Heard, make([]chain.Signature, h.Heard.Len())
		for _, vote := range genuine {
			c.Signatures[vote.Signer] = vote.Signature
		}
	}
	return chain.Proof{Header: h, Certificate: c}
}
