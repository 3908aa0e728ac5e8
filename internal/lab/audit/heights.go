package audit

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// wholeBlocks checks that a node held every blob at the moment that it committed.
func (j *judge) wholeBlocks() {
	for _, c := range j.commits {
		if j.nodes[c.Node].byzantine {
			continue
		}
		for i, ref := range c.Header.Blobs {
			if !j.holds(WholeBlocks, slices.Contains(c.Held, ref.Commitment)) {
				j.breach(WholeBlocks, "%s committed block %d without blob %d", c.Node, c.Header.Height, i)
			}
		}
	}
}

// contiguity checks that on each disk both ends of the range only move forward,
// that it skips nothing but expired blocks or those below a new node's base, and that it has no hole.
func (j *judge) contiguity() {
	for _, n := range j.honestNodes() {
		for _, m := range n.marks {
			switch m.kind {
			case stated:
				j.statedRange(n, m)
			case stepped:
				j.step(n, m)
			}
		}
	}
	for _, r := range j.blockReads {
		n := j.nodes[r.what.Node]
		switch {
		case n.byzantine || r.what.Answer == Silent:
		case r.what.Answer == Unclear || r.what.Answer == NotFound:
			j.holds(ExactBytes, false)
			j.breach(ExactBytes, "at %s, %s answered %q for block %d", r.ended, n.name, r.what.Answer, r.what.Height)
		case j.owes(n, r.what.Height, r.span) && !j.holds(Contiguity, r.what.Answer == OK):
			j.breach(Contiguity, "%s had passed block %d, but at %s its answer for it was %q", n.name, r.what.Height, r.ended, r.what.Answer)
		}
	}
}

func (j *judge) statedRange(n *node, m mark) {
	was := n.shown(m.span)
	if !j.holds(Contiguity, m.height >= was.height && m.earliest >= was.earliest) {
		j.breach(Contiguity, "%s went back from [%d, %d] to [%d, %d] at %s", n.name, was.earliest, was.height, m.earliest, m.height, m.ended)
	}
	if m.earliest > max(1, was.earliest) && !j.holds(Contiguity, !j.ledger.live(m.earliest-1, m.ended)) {
		j.breach(Contiguity, "at %s the range of %s began at %d, but block %d had not expired", m.ended, n.name, m.earliest, m.earliest-1)
	}
}

func (j *judge) step(n *node, m mark) {
	was := n.shown(m.span).height
	fastForwarded := m.height > was+1 && (!j.ledger.live(m.height-1, m.ended) || j.isNew(n, was, m.ended))
	if !j.holds(Contiguity, m.height == was+1 || fastForwarded) {
		j.breach(Contiguity, "%s committed block %d after block %d, at %s", n.name, m.height, was, m.ended)
	}
}

// isNew reports whether a node with some tip may take a base: it has no unexpired block, or had none when it started.
func (j *judge) isNew(n *node, tip uint64, at moment) bool {
	if starts := n.startsIn(moment{}, at); len(starts) > 0 {
		tip = min(tip, n.nextStated(starts[len(starts)-1].at).height)
	}
	return tip == 0 || !j.ledger.live(tip, at)
}

// owes reports whether n had to hold a block throughout s: its undamaged disk
// had passed and filled in the block, whose promised time had not run out.
func (j *judge) owes(n *node, height uint64, s span) bool {
	h := j.ledger.header(height)
	return h != nil && height <= n.shown(s).height && !n.damaged(s.ended) && !n.mayLack(height, s) &&
		j.beforeExpiry(h, s.ended) && j.ledger.live(height, s.ended)
}

// beforeExpiry reports whether no honest clock had reached the expires_at of h's receipts.
func (j *judge) beforeExpiry(h *chain.Header, at moment) bool {
	return at.clock().Add(j.genesis.ClockBound.Duration) < h.Time.Add(j.genesis.CharterAt(h.Height).Retention.Duration)
}
