//go:build linux

package main

// These checks are about the ordered namespace: the log that the chain has, and what appenders and readers were told of it.

import (
	"fmt"
	"slices"
)

// position is how far the log has come.
type position struct{ epoch, last uint64 }

// hash is what a header says of it, where no other namespace is ordered.
func (p position) hash() string {
	if p.epoch == 0 {
		return ""
	}
	return sum(encode("barge/1/positions\x00", uint16(1), name(ordered), p.epoch, p.last))
}

// logged is a record or an opening of the chain.
type logged struct {
	place
	index int
	sent  *Line  // a try that has a record's bytes
	next  uint64 // the number that follows an opening
}

// logbook is the log as the blocks have it.
type logbook struct {
	*verdict
	after             []position        // by height
	records, openings map[uint64]logged // by number, and by epoch
}

func (v *verdict) log() {
	b := v.readLogbook()
	b.opens()
	for _, l := range v.of["append"] {
		b.appended(l)
	}
	for _, l := range v.of["record"] {
		b.read(l)
	}
	b.kept()
}

// readLogbook judges each blob of the namespace by the position before it.
func (v *verdict) readLogbook() *logbook {
	b := &logbook{v, []position{{}}, map[uint64]logged{}, map[uint64]logged{}}
	tries, pieces := map[string][]*Line{}, map[string]bool{}
	for _, l := range v.of["append"] {
		key := fmt.Sprint(l.Number, l.Key)
		tries[key] = append(tries[key], l)
		for _, piece := range l.Blobs {
			pieces[piece] = true
		}
	}
	for height, at := uint64(1), (position{}); height <= v.top(); height++ {
		block, served := v.chain[height], v.served[height]
		for i, ref := range block.Blobs {
			found := logged{place: place{ref, height}, index: i, next: at.last + 1}
			switch {
			case ref.Namespace != ordered:
				v.expect(ref.Mark == Mark{}, "O1", "a blob outside the ordered namespace has a mark", served)
			case ref.Piece:
				v.expect(pieces[ref.Commitment], "O1 P5", "a block has a piece that no appender sent", served)
			case ref.Epoch == 0:
				v.expect(false, "O1", "an ordered namespace has a plain blob", served)
			case ref.Number == 0:
				v.expect(ref.Replaces == at.epoch && ref.Epoch > at.epoch, "O3", "an opening does not replace the current epoch with a higher one", served)
				b.openings[ref.Epoch], at.epoch = found, ref.Epoch
			default:
				v.expect(ref.Number == at.last+1, "O1", "a record does not follow the number before it", served)
				v.expect(ref.Epoch == at.epoch && !b.isOrderedOut(ref.Epoch, height-1), "O1", "a block has a record of a fenced appender", served)
				all := tries[fmt.Sprint(ref.Number, ref.Commitment)]
				j := slices.IndexFunc(all, func(l *Line) bool {
					return l.Epoch == ref.Epoch && l.Bad == "" && l.T0 <= v.seen[height] && !l.refused() && l.Code != 409 && (l.CommitsBy.IsZero() || !block.Time.After(l.CommitsBy))
				})
				v.expect(j >= 0, "O1 P1 P4", "a block has a record that no appender sent in that epoch, or that was refused or was past its commits_by", append([]*Line{served}, all...)...)
				if len(all) > 0 {
					found.sent = all[0]
					v.expect(v.hasPieces(block, found.sent) && ref.Manifest == (found.sent.Blobs != nil), "O1 L1", "a large record lacks a piece", served, found.sent)
				}
				b.records[ref.Number], at.last = found, ref.Number
			}
		}
		b.after = append(b.after, at)
		v.expect(block.Positions == at.hash(), "O1", "a header does not commit to the position", served)
	}
	return b
}

// isOrderedOut reports whether an order has ended an epoch that the chain has, at a height or below.
func (b *logbook) isOrderedOut(epoch, height uint64) bool {
	return slices.ContainsFunc(b.of["order"], func(l *Line) bool { return b.openings[epoch].height <= l.Height && l.Height <= height })
}

// told is known, with the openings that appenders had been told of.
func (b *logbook) told(t float64) uint64 {
	height := b.known(t)
	for _, l := range b.of["open"] {
		if l.T1 <= t && l.Code == 200 && l.Tag == "" {
			height = max(height, b.openings[l.Epoch].height)
		}
	}
	return height
}

// isUndecided reports whether a line is from so near the end that the record may lack the blocks by which to judge it.
func (b *logbook) isUndecided(l *Line) bool { return b.possible(l.T1) == b.top() && l.Tag != "final" }

// isPassing reports whether a post's answer only says to try again, or that the node wanted a token.
func (b *logbook) isPassing(l *Line) bool {
	return slices.Contains([]int{0, 429, 503, 504}, l.Code) || b.wantedToken(l) || l.Code == 403 && b.revoking(l)
}

func (b *logbook) opens() {
	first := map[uint64]*Line{}
	for _, l := range b.of["open"] {
		if b.form(l); l.Code != 200 {
			b.answer(b.isPassing(l), "O3", "an opening was refused for good", l)
			continue
		}
		isStaged := l.Tag == "givenup" && covering(b.of["fork"], l.T0, l.T1) != nil // Both branches of a fork are in one era, until its order.
		b.answer(first[l.Epoch] == nil || isStaged, "O3", "two appenders got one epoch", l, first[l.Epoch])
		if first[l.Epoch] = l; l.Tag == "givenup" {
			continue
		}
		o, ok := b.openings[l.Epoch]
		b.answer(ok && b.known(l.T0) < o.height && o.height <= b.possible(l.T1), "O3", "an appender got an epoch that was not opened during its request", l, b.served[o.height])
		b.answer(!ok || l.Next == o.next, "O3", "an appender was told the wrong next number", l, b.served[o.height])
	}
}

// bearsOut reports whether a receipt is that of the record with a number, and came no sooner than its block.
func (b *logbook) bearsOut(number uint64, r Receipt, l *Line) bool {
	saved := b.records[number]
	if saved.sent == nil || saved.height > b.possible(l.T1) {
		return false
	}
	block, oldest := b.chain[saved.height], min(saved.height, b.oldestPieceBy(saved.sent, saved.height))
	ref := r.ref()
	ref.Size = saved.Size // A large record's is that of all its bytes.
	lasts := b.at(r.ExpiresAt) > b.windowEnd(oldest)-0.002 || b.chain[oldest].Doubt.Left > 0 && b.misdated(oldest) > 0
	return ref == saved.Ref && r.Size == saved.sent.Size && r.Height == saved.height && r.Index == saved.index && r.BlockHash == block.Hash &&
		lasts && (r.Path == nil || block.proves(ref, r.Index, *r.Path))
}

// mayHaveExpired reports whether a node may refuse a record by the end of a request. The proxy never may.
func (b *logbook) mayHaveExpired(saved logged, l *Line) bool {
	if saved.sent == nil {
		return false
	}
	from := min(saved.height, b.oldestPieceBy(saved.sent, saved.height))
	return (b.expired(from, b.possible(l.T1)) || b.possible(l.T1) == b.top()) && l.T1 >= b.windowEnd(from)
}

func (b *logbook) appended(l *Line) {
	b.form(l)
	saved, exists := b.records[l.Number]
	isSame := exists && saved.Commitment == l.Key
	now := b.possible(l.T1)
	switch {
	case l.Code == 504 && l.Missing > 0:
		b.answer(l.Missing < l.Number, "O4", "a record waits for a number that is not before it", l)
	case b.isPassing(l):
	case l.Code == 200:
		ok := l.Bad == "" && isSame && len(l.Receipts) == 1 && b.bearsOut(l.Number, l.Receipts[0], l)
		b.answer(ok, "O2 B2 U3", "a record's receipt is not borne out by the chain", l, b.served[saved.height])
	case b.isUndecided(l):
	case l.Problem == "fenced":
		b.answer(l.Bad == "givenup" || l.Epoch < b.after[now].epoch || b.isOrderedOut(l.Epoch, now), "O4", "an appender was told that it is fenced, and was not", l)
		isSaved := isSame && (saved.Epoch == l.Epoch || saved.height <= b.known(l.T0))
		b.answer(!isSaved || b.mayHaveExpired(saved, l), "O4", "a record that is saved got fenced in place of its receipt", l, b.served[saved.height])
	case l.Problem == "conflict":
		b.answer(exists && !isSame && saved.height <= now, "O4", "a record got conflict, and its number had no other bytes", l, b.served[saved.height])
	case l.Code == 410:
		b.answer(b.mayHaveExpired(saved, l), "O4 W2", "a record's post got 410, and its number had not expired", l, b.served[saved.height])
	default:
		b.answer(l.Code == 400 && l.Bad != "" && l.Bad != "givenup", "O4 P6", "a record got a final refusal that does not fit it", l)
	}
}

func (b *logbook) read(l *Line) {
	if b.form(l); l.Code == 0 || l.Code == 429 || l.Code == 503 || b.isUndecided(l) {
		return
	}
	saved, exists := b.records[l.Number]
	served := b.served[saved.height]
	switch {
	case l.Tag == "givenup":
		b.answer(l.Code == 409 || l.Code == 200 && l.Events == nil, "O6", "a stream went on after a record that was given up", l)
	case l.Code == 404 && l.What != "position" && l.What != "stream":
		b.answer(!exists || saved.height > b.told(l.T0), "O5 W1", "404 for a record that was saved before the read began", l, served)
	case l.Code == 410:
		b.answer(b.mayHaveExpired(saved, l) && l.Node != proxy, "O5 W2", "410 for a record that has not expired, or from the proxy", l, served)
	case l.Code != 200:
		b.answer(false, "O5 W13", "a read of the log got a status that does not fit it", l)
	case l.What == "position":
		to := b.possible(l.T1)
		b.answer(slices.Contains(b.after[min(b.told(l.T0), to):to+1], position{l.Epoch, l.Next - 1}), "O5", "a position is false or out of date", l)
	case l.What == "bytes":
		b.answer(saved.sent != nil && saved.sent.Sum == l.Got && saved.height <= b.possible(l.T1), "O5 B5", "a read gave bytes that are not the record's", l, served)
	case l.What == "receipt":
		b.answer(len(l.Receipts) == 1 && b.bearsOut(l.Number, l.Receipts[0], l), "O5", "a record's receipt that was looked up is false", l, served)
	case l.What == "stream":
		for i, e := range l.Events {
			b.answer(e.Number == l.Number+uint64(i), "O6", "a stream of records has a gap or a repeat", l)
			b.answer(b.bearsOut(e.Number, e.Receipt, l) && e.Sum == b.records[e.Number].sent.Sum, "O6 B5", "an event is not the record of its number", l)
		}
	}
}

// kept wants every confirmed record in the last stream of the proxy, and of each node unless it has expired.
func (b *logbook) kept() {
	got := map[string]bool{}
	for _, l := range filter(b.of["record"], func(l *Line) bool { return l.Tag == "final" }) {
		for _, e := range l.Events {
			got[fmt.Sprint(l.Node, " ", e.Number, e.Sum)] = true
		}
	}
	for _, l := range filter(b.of["append"], func(l *Line) bool { return len(l.Receipts) == 1 }) {
		for _, node := range append([]string{proxy}, b.Nodes...) {
			if node == proxy || b.at(l.Receipts[0].ExpiresAt) > b.end.T1 {
				b.expect(got[fmt.Sprint(node, " ", l.Number, l.Sum)], "O2 U3", "at the end "+node+" does not stream a record that was confirmed", l)
			}
		}
	}
}
