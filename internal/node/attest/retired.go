package attest

import (
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
)

// Once a charter has ended, its members may be followers, whom no collector reaches. So the collector of one of its blocks
// also asks the new validators, and each asks the retired members among its own peers. For those that are further
// away, any node that is asked for a copy and has none answers with the signatures that it has, so that they meet somewhere.

// isOverdue reports whether the charter of a height has ended.
func (a *Attester) isOverdue(height uint64) bool {
	return a.Genesis.CharterAt(height).Number < a.inForce().Number
}

// isStuck reports whether the collectors of an overdue block have failed. Until then it would be waste for every asker to verify signatures.
func (a *Attester) isStuck(w *want) bool {
	return a.isOverdue(w.height) && w.ticks > 2*usualSteps*ticksPerStep
}

// gatherFor has a validator get a collector the signatures of its retired peers.
func (a *Attester) gatherFor(collector *peer, height uint64) {
	if !a.isOverdue(height) || !a.isValidator() || a.inForce().IndexOf(collector.key) < 0 {
		return
	}
	then, now := a.Genesis.CharterAt(height), a.inForce()
	retired := slices.DeleteFunc(slices.Clone(a.peers), func(p *peer) bool {
		return p.hasLied || now.IndexOf(p.key) >= 0 || a.indexIn(then, p.key) < 0
	})
	if len(retired) == 0 {
		return
	}
	w := a.want(height, forCollector)
	w.collectors = including(w.collectors, collector)
	if s := a.sumOf(w); s != nil {
		a.relay(s.terms, collector)
		retired = slices.DeleteFunc(retired, func(p *peer) bool { return s.signers().Has(a.indexIn(then, p.key)) })
	}
	if a.now.Sub(w.gatheredAt) >= ticksPerStep*tick { // Their answers come out of a follower's budget.
		w.gatheredAt = a.now
		a.send(&wire.AttestationQuery{Need: wire.NeedSignature, Height: height}, retired...)
	}
}

// relaySignatures passes on all that this node has for an overdue block, with its own.
func (a *Attester) relaySignatures(w *want, to *peer) {
	if s := a.sumOf(w); s != nil {
		a.sign(s)
		a.relay(s.terms, to)
	}
}

func (a *Attester) relay(terms []term, to ...*peer) {
	m := &wire.Attestations{Need: wire.NeedSignature}
	for _, t := range terms {
		if t.isSound && len(m.List) < wire.PageOfAttestations {
			m.List = append(m.List, t.single)
		}
	}
	if len(m.List) > 0 {
		a.send(m, to...)
	}
}
