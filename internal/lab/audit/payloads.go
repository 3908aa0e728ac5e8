package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// payloadRecord is the part of a [Checker] that concerns payloads.
type payloadRecord struct {
	payloadPosts []timed[PayloadPost]
	payloadReads []timed[PayloadRead]
}

func (o PayloadPost) addTo(c *Checker) {
	c.node(o.Node)
	c.payloadPosts = append(c.payloadPosts, timed[PayloadPost]{c.span(o.Began, o.Ended), o})
}

func (o PayloadRead) addTo(c *Checker) {
	c.node(o.Node)
	c.payloadReads = append(c.payloadReads, timed[PayloadRead]{c.span(o.Began, o.Ended), o})
}

// savedPayload is what the record shows of a payload that got a receipt.
type savedPayload struct {
	sum   chain.Hash
	since moment // when its first receipt had arrived
	// The checker does not read manifests. If a piece has several copies, the oldest piece lies between these heights.
	oldestFrom, oldestTo uint64
	again                []payloadCopy
}

// payloadCopy is a later commit of a marked manifest, which has a window of its own.
type payloadCopy struct {
	manifest place
	oldest   uint64 // the height of its oldest piece
}

// copiesAfter returns the copies of a payload that follow its receipt. Each means the newest copies of the pieces up to its block.
func (j *judge) copiesAfter(p PayloadPost) (copies []payloadCopy) {
	for _, at := range j.ledger.places[p.Receipt.Commitment] {
		if !at.ref.Manifest || at.ref.Namespace != p.Receipt.Namespace || at.height <= p.Receipt.Height {
			continue
		}
		oldest := at.height
		for _, piece := range p.Pieces {
			var newest uint64
			for _, other := range j.ledger.places[piece.Commitment] {
				if other.ref == piece && other.height <= at.height {
					newest = max(newest, other.height)
				}
			}
			oldest = min(oldest, newest)
		}
		copies = append(copies, payloadCopy{at, oldest})
	}
	return copies
}

// payloads checks their receipts, their retries and every read of one.
func (j *judge) payloads() {
	firstPosted := map[chain.BlobRef]moment{}
	for _, p := range j.payloadPosts {
		for _, piece := range p.what.Pieces {
			if first, seen := firstPosted[piece]; !seen || p.began.before(first) {
				firstPosted[piece] = p.began
			}
		}
	}
	saved, named := map[chain.Hash]savedPayload{}, map[string]chain.Hash{}
	for _, p := range j.payloadPosts {
		n, r := j.nodes[p.what.Node], p.what.Receipt
		switch {
		case n.byzantine || p.what.Answer == Silent || p.what.Answer == Unavailable:
			continue
		case p.what.Answer == Refused:
			j.refusal(n, p.span, Post{Blobs: p.what.Pieces, Once: p.what.Once})
			continue
		case p.what.Answer == OK && !j.showsPieces(p.what, firstPosted):
			continue
		}
		payload, single, ok := j.bearsOut(p)
		if !j.holds(Payloads, ok) {
			j.breach(Payloads, "at %s, %s answered a payload of %d pieces with %q and a receipt that the chain does not bear out: %+v",
				p.ended, n.name, len(p.what.Pieces), p.what.Answer, r)
			continue
		}
		if first, seen := saved[r.Commitment]; !seen || p.ended.before(first.since) {
			saved[r.Commitment] = payload
		}
		// A retry may get another commitment only if a piece was committed anew, after its retry window.
		pieces := fmt.Sprint(p.what.Pieces)
		if named[pieces] = cmp.Or(named[pieces], r.Commitment); single && !j.holds(Payloads, named[pieces] == r.Commitment) {
			j.breach(Payloads, "at %s, %s called a payload %s, which another answer called %s", p.ended, n.name, r.Commitment, named[pieces])
		}
	}
	for _, r := range j.payloadReads {
		if n := j.nodes[r.what.Node]; !n.byzantine && r.what.Answer != Silent && r.what.Answer != Unavailable {
			j.payloadRead(n, r, saved)
		}
	}
}

// showsPieces reports whether the record has every header from the first post of any of a payload's pieces
// to its manifest. A record that begins on a running chain lacks the earlier ones, and its pieces are new to that chain.
func (j *judge) showsPieces(p PayloadPost, firstPosted map[chain.BlobRef]moment) bool {
	from := p.Receipt.Height
	for _, piece := range p.Pieces {
		from = min(from, j.ledger.heightBy(firstPosted[piece])+1)
	}
	_, known := j.receiptsOf(p.Receipt.Namespace, max(1, from), p.Receipt.Height)
	return known
}

// bearsOut reports whether the manifest is where a receipt says, and each piece is at or before it
// and stays for as long as the receipt says. single says that no piece has a second copy in its namespace.
func (j *judge) bearsOut(p timed[PayloadPost]) (payload savedPayload, single, ok bool) {
	r, exact := p.what.Receipt, false
	payload, single = savedPayload{p.what.Sum, p.ended, math.MaxUint64, math.MaxUint64, j.copiesAfter(p.what)}, true
	for _, piece := range p.what.Pieces {
		var copies, lasting []uint64
		for _, at := range j.ledger.places[piece.Commitment] {
			if at.ref != piece {
				continue
			}
			copies = append(copies, at.height)
			if expires := j.genesis.Receipt(at.header, 0).ExpiresAt; at.height <= r.Height && expires >= r.ExpiresAt {
				lasting, exact = append(lasting, at.height), exact || expires == r.ExpiresAt
			}
		}
		if len(lasting) == 0 || piece.Namespace != r.Namespace {
			return payload, false, false
		}
		payload.oldestFrom, payload.oldestTo = min(payload.oldestFrom, lasting[0]), min(payload.oldestTo, lasting[len(lasting)-1])
		single = single && len(copies) == 1
	}
	for _, at := range j.ledger.places[r.Commitment] {
		if at.height == r.Height && at.ref.Namespace == r.Namespace {
			// After block time was set back, the manifest can have the earliest date.
			exact = exact || j.genesis.Receipt(at.header, 0).ExpiresAt == r.ExpiresAt
			ok = p.what.Answer == OK && exact && p.what.Size == r.Size && r.Height <= j.ledger.highestBy(p.ended)
		}
	}
	return payload, single, ok
}

func (j *judge) payloadRead(n *node, r timed[PayloadRead], saved map[chain.Hash]savedPayload) {
	payload, known := saved[r.what.Commitment]
	hasPassed := func(height uint64) bool {
		expired, _ := j.ledger.window(height, n.shown(r.span).height)
		return expired
	}
	mayServe := func(c payloadCopy) bool {
		return c.manifest.height <= j.ledger.highestBy(r.ended) && !hasPassed(c.oldest)
	}
	mustServe := func(c payloadCopy) bool {
		return c.manifest.committed.before(r.began) && j.ledger.live(c.oldest, r.ended)
	}
	var wrong string
	switch answer := r.what.Answer; {
	case answer == Unclear:
		wrong = "which is no clear refusal"
	case r.what.Forged && answer == OK:
		wrong = "though its manifest is false"
	case r.what.Forged:
	case !known:
		return
	case answer == OK && r.what.Got != payload.sum:
		wrong = "with other bytes than were posted"
	case answer == OK:
		if hasPassed(payload.oldestTo) && !n.archive && !slices.ContainsFunc(payload.again, mayServe) {
			wrong = "though by its own chain the window of the oldest piece had passed"
		}
	case answer == NotFound && payload.since.before(r.began):
		wrong = "though it was saved before the read began"
	case answer == Expired && (j.ledger.live(payload.oldestFrom, r.ended) || slices.ContainsFunc(payload.again, mustServe)):
		wrong = "though the window of its oldest piece had not passed"
	}
	if !j.holds(Payloads, wrong == "") {
		j.breach(Payloads, "at %s, %s answered %q for payload %s, %s", r.ended, n.name, r.what.Answer, r.what.Commitment, wrong)
	}
}
