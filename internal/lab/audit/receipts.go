package audit

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// lookingUp checks the answers by which a client settles a post that timed out.
func (j *judge) lookingUp() {
	for _, l := range j.lookups {
		n, places, r := j.nodes[l.what.Node], j.ledger.places[l.what.Commitment], l.what.Receipt
		if n.byzantine || l.what.Answer == Silent || l.what.Answer == Unavailable {
			continue
		}
		if slices.ContainsFunc(places, func(p place) bool { return p.committed.before(l.began) }) &&
			!j.holds(NeverDenied, l.what.Answer != NotFound) {
			j.breach(NeverDenied, "at %s, %s had no receipt for blob %s, which was saved before it was asked", l.ended, n.name, l.what.Commitment)
		}
		if l.what.Answer == Expired {
			j.refused(timed[Read]{l.span, Read{Node: n.name, Commitment: l.what.Commitment, Answer: Expired}}, places)
		}
		h := j.ledger.header(r.Height)
		if h == nil && l.what.Answer != Unclear {
			continue
		}
		tip := n.shown(l.span).height
		stale := slices.ContainsFunc(places, func(p place) bool { return r.Height < p.height && p.height <= tip })
		if !j.holds(TrueReceipts, h != nil && j.describes(r, h) && r.Commitment == l.what.Commitment && !stale) {
			j.breach(TrueReceipts, "at %s, %s gave as the newest receipt for blob %s: %q, %+v", l.ended, n.name, l.what.Commitment, l.what.Answer, r)
		}
	}
}

// listing checks that a list of receipts is all that the chain has, in order.
func (j *judge) listing() {
	for _, l := range j.listings {
		want, known := j.receiptsOf(l.Namespace, l.From, l.Through)
		if known && !j.nodes[l.Node].byzantine && !j.holds(TrueReceipts, slices.Equal(l.Receipts, want)) {
			j.breach(TrueReceipts, "%s listed %d receipts of %s in blocks %d to %d, which differ from the chain's %d",
				l.Node, len(l.Receipts), l.Namespace, l.From, l.Through, len(want))
		}
	}
}

func (j *judge) receiptsOf(ns chain.Namespace, from, through uint64) (receipts []chain.Receipt, known bool) {
	for height := from; height <= through; height++ {
		h := j.ledger.header(height)
		if h == nil {
			return nil, false
		}
		for i, ref := range h.Blobs {
			if ref.Namespace == ns {
				receipts = append(receipts, j.genesis.Receipt(h, i))
			}
		}
	}
	return receipts, true
}
