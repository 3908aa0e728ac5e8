package audit

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// posting checks receipts, refusals, the retry window and batches.
func (j *judge) posting() {
	j.singleSlots()
	mixed := j.postedInDifferentCompany()
	for _, p := range j.posts {
		n := j.nodes[p.what.Node]
		switch {
		case n.byzantine || p.what.Answer == Silent || p.what.Answer == Unavailable:
		case p.what.Answer == Refused:
			j.refusal(n, p.span, p.what)
		case !j.holds(TrueReceipts, p.what.Answer == OK && len(p.what.Receipts) == len(p.what.Blobs)):
			j.breach(TrueReceipts, "at %s, %s answered a post of %d blobs with %q and %d receipts",
				p.ended, n.name, len(p.what.Blobs), p.what.Answer, len(p.what.Receipts))
		default:
			for i, r := range p.what.Receipts {
				j.receipt(n, p.span, p.what.Blobs[i], r)
				j.retryWindow(n, p.span, p.what.WrongClock, r)
			}
			j.batch(p.what, mixed)
		}
	}
}

// refusal checks that a refused post is in no block. Only one that was sent once
// can show that, since a retry may commit the same blobs.
func (j *judge) refusal(n *node, s span, p Post) {
	if !p.Once {
		return
	}
	for _, ref := range p.Blobs {
		if places := j.ledger.places[ref.Commitment]; !j.holds(FinalRefusals, len(places) == 0) {
			j.breach(FinalRefusals, "at %s, %s refused the only post of blob %s, and yet it is in block %d", s.ended, n.name, ref.Commitment, places[0].height)
		}
	}
}

func (j *judge) receipt(n *node, s span, posted chain.BlobRef, r chain.Receipt) {
	h := j.ledger.header(r.Height)
	if h == nil {
		return
	}
	if !j.holds(TrueReceipts, j.describes(r, h) && r.BlobRef == posted && r.Height <= j.ledger.highestBy(s.ended)) {
		j.breach(TrueReceipts, "at %s, %s answered a post of %s with a receipt that the chain does not bear out: %+v",
			s.ended, n.name, posted.Commitment, r)
	}
}

// retryWindow checks that a post got no receipt whose window had ended, by the
// node's own chain or by any honest clock. The chain of a node that lags is no measure.
func (j *judge) retryWindow(n *node, s span, wrongClock bool, r chain.Receipt) {
	h := j.ledger.header(r.Height)
	if h == nil {
		return
	}
	var age time.Duration
	if !wrongClock {
		age = s.began.clock().Add(-j.genesis.ClockBound.Duration).Sub(h.Time)
	}
	if tip := j.ledger.header(n.shown(s).height); tip != nil {
		age = max(age, tip.Elapsed-h.Elapsed)
	}
	if !j.holds(TrueReceipts, age <= j.genesis.CharterAt(h.Height).RetryWindow()) {
		j.breach(TrueReceipts, "at %s, %s answered a post of %s with a receipt from before the retry window: block %d was at least %s old",
			s.ended, n.name, r.Commitment, r.Height, age)
	}
}

func (j *judge) describes(r chain.Receipt, h *chain.Header) bool {
	return r.Index >= 0 && r.Index < len(h.Blobs) && r == j.genesis.Receipt(h, r.Index)
}

// singleSlots checks that the chain repeats no post within the retry window.
func (j *judge) singleSlots() {
	last := map[chain.BlobRef]*chain.Header{}
	for _, e := range j.ledger.ordered {
		if e.header == nil {
			continue
		}
		for _, ref := range e.header.Blobs {
			before := last[ref]
			if !j.holds(SingleSlot, before == nil || e.header.Elapsed-before.Elapsed >= j.genesis.CharterAt(before.Height).RetryWindow()) {
				j.breach(SingleSlot, "blob %s of %s is in blocks %d and %d, only %s apart",
					ref.Commitment, ref.Namespace, before.Height, e.height, e.header.Elapsed-before.Elapsed)
			}
			last[ref] = e.header
		}
	}
}

// postedInDifferentCompany returns the blobs that were part of unequal posts,
// and so may have been committed apart from a batch that names them.
func (j *judge) postedInDifferentCompany() map[chain.BlobRef]bool {
	company, mixed := map[chain.BlobRef]string{}, map[chain.BlobRef]bool{}
	for _, p := range j.posts {
		var all []byte
		for _, ref := range p.what.Blobs {
			all = ref.Append(all)
		}
		for _, ref := range p.what.Blobs {
			if first, seen := company[ref]; !seen {
				company[ref] = string(all)
			} else if first != string(all) {
				mixed[ref] = true
			}
		}
	}
	return mixed
}

func (j *judge) batch(p Post, mixed map[chain.BlobRef]bool) {
	var previous *chain.Receipt
	for i, r := range p.Receipts {
		if mixed[p.Blobs[i]] {
			continue
		}
		if previous != nil && !j.holds(Batches, r.Height == previous.Height && r.Index > previous.Index) {
			j.breach(Batches, "a batch posted to %s has a blob at %d/%d, and the next at %d/%d",
				p.Node, previous.Height, previous.Index, r.Height, r.Index)
		}
		previous = &r
	}
}
