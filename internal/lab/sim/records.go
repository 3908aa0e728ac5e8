package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/store"
)

// logLedger is what the appenders have sent and been told. It judges that, and the chain, with no rule of package chain's.
type logLedger struct {
	world  *world
	blocks func(height uint64) (*chain.Header, chain.Era) // nil for one that the run has not seen

	eras     map[chain.BlobRef]chain.Era     // of each opening, that in which it was made
	sent     map[chain.BlobRef]chain.BlobRef // each record's appender, by its opening
	openings []confirmedOpening
	saved    []chain.Receipt
	fenced   []chain.BlobRef
}

type confirmedOpening struct {
	chain.Receipt
	next uint64
}

func newLogLedger(w *world) *logLedger {
	return &logLedger{
		world: w, eras: map[chain.BlobRef]chain.Era{}, sent: map[chain.BlobRef]chain.BlobRef{},
		blocks: func(height uint64) (*chain.Header, chain.Era) { return w.witness.headers[height], 0 },
	}
}

func (l *logLedger) opened(r chain.Receipt, next uint64) {
	for _, other := range l.openings {
		if other.Epoch == r.Epoch {
			l.world.fail("two appenders have epoch %d", r.Epoch)
		}
	}
	l.openings = append(l.openings, confirmedOpening{r, next})
}

// answered takes the final answer to an appender's record.
func (l *logLedger) answered(entry *process, ref chain.BlobRef, r chain.Receipt, err error) {
	w := l.world
	switch {
	case err == nil && (r.Commitment != ref.Commitment || r.Number != ref.Number || r.Manifest != ref.Manifest):
		w.fail("%s answered %+v with the receipt of %+v", entry.node, ref, r.BlobRef)
	case err == nil:
		w.note("record saved", "%d of epoch %d, at %s", r.Number, r.Epoch, entry.node)
		l.saved = append(l.saved, r)
	case errors.Is(err, pool.ErrFenced):
		w.coverage["appender fenced"]++
		l.fenced = append(l.fenced, ref)
	case errors.Is(err, pool.ErrConflict) && !w.witness.isAway: // A node that an order has not reached knows other records.
		w.fail("%s says that number %d has other bytes, to the only appender of epoch %d", entry.node, ref.Number, ref.Epoch)
	case errors.Is(err, pool.ErrExpired) && w.retention >= time.Minute:
		w.fail("%s says that record %d has expired", entry.node, ref.Number)
	}
}

// repeated takes the answer to the repeat of a saved record.
func (l *logLedger) repeated(entry *process, first, r chain.Receipt, err error) {
	switch w := l.world; {
	case w.witness.isAway:
	case err == nil && r != first:
		w.fail("%s answered a repeat with %+v, and the first receipt was %+v", entry.node, r, first)
	case err == nil:
		w.coverage["record repeated"]++
	case errors.Is(err, pool.ErrConflict) || w.retention >= time.Hour/5 && (errors.Is(err, pool.ErrFenced) || errors.Is(err, pool.ErrExpired)):
		w.fail("%s refused the repeat of record %d: %v", entry.node, first.Number, err)
	}
}

// logState is the log as far as the judge has read it.
type logState struct {
	opening chain.BlobRef
	records []chain.Entry // by number, from 1
	heights []uint64      // of those
	nexts   map[chain.BlobRef]uint64
}

// hash encodes the positions by hand.
func (s *logState) hash() chain.Hash {
	if s.opening.Epoch == 0 {
		return chain.Hash{}
	}
	b := binary.BigEndian.AppendUint64([]byte("barge/1/positions\x00\x00\x01\x03log"), uint64(s.opening.Epoch))
	return chain.Sum(binary.BigEndian.AppendUint64(b, uint64(len(s.records))))
}

// judge reads the chain from its start, and then holds the answers and the nodes to it.
func (l *logLedger) judge() {
	w, s := l.world, &logState{nexts: map[chain.BlobRef]uint64{}}
	var tip uint64
	var era chain.Era
	for ; tip < w.witness.height && len(w.failures) == 0; tip++ {
		h, itsEra := l.blocks(tip + 1)
		if h == nil {
			w.coverage["log not judged to its end"]++ // A lone validator's crash has hidden a commit.
			break
		}
		era = itsEra
		l.read(s, h, era)
	}
	isOnChain := func(r chain.Receipt) bool {
		h, _ := l.blocks(r.Height)
		if h != nil && h.Hash() == r.BlockHash && (r.Index >= len(h.Blobs) || h.Blobs[r.Index] != r.BlobRef) {
			w.fail("block %d does not bear out %+v", r.Height, r)
		} else if h != nil && h.Hash() != r.BlockHash && l.eras[l.openingOf(r.BlobRef)] >= era {
			w.fail("the chain lacks the block of %+v, which no order has given up", r)
		}
		return r.Height <= tip && h.Hash() == r.BlockHash
	}
	for _, r := range l.saved {
		if !isOnChain(r) && r.Height <= tip {
			w.coverage["record rolled back"]++
		}
	}
	for _, o := range l.openings {
		if isOnChain(o.Receipt) && o.next != s.nexts[o.BlobRef] {
			w.fail("the appender of epoch %d was told to go on with %d, and not with %d", o.Epoch, o.next, s.nexts[o.BlobRef])
		}
	}
	for _, ref := range l.fenced {
		if ref.Number <= uint64(len(s.records)) && s.records[ref.Number-1].BlobRef == ref && w.retention >= time.Hour/5 {
			w.fail("record %d of epoch %d was called fenced, and is in block %d", ref.Number, ref.Epoch, s.heights[ref.Number-1])
		}
	}
	for _, n := range w.running() {
		if len(w.failures) == 0 && n.tip() <= tip && !n.process.rebuilding() {
			l.checkLookups(n.process, s)
		}
	}
}

func (l *logLedger) openingOf(ref chain.BlobRef) chain.BlobRef {
	if ref.Number == 0 {
		return ref
	}
	return l.sent[ref]
}

func (l *logLedger) read(s *logState, h *chain.Header, era chain.Era) {
	w, records := l.world, 0
	for i, ref := range h.Blobs {
		switch madeIn, isOpening := l.eras[ref]; {
		case ref.Namespace != logNamespace && ref.Mark != chain.Mark{}:
			w.fail("block %d has a mark in %s", h.Height, ref.Namespace)
		case ref.Namespace != logNamespace || ref.Piece:
		case isOpening && (ref.Replaces != s.opening.Epoch || ref.Epoch <= ref.Replaces || madeIn != era):
			w.fail("block %d of era %d has %+v of era %d, after epoch %d", h.Height, era, ref.Mark, madeIn, s.opening.Epoch)
		case isOpening:
			s.opening, s.nexts[ref] = ref, uint64(len(s.records))+1
		case s.opening.Epoch == 0 || l.sent[ref] != s.opening || l.eras[s.opening] != era:
			w.fail("block %d of era %d has %+v, which the appender of epoch %d has not sent in that era", h.Height, era, ref, s.opening.Epoch)
		case ref.Number != uint64(len(s.records))+1:
			w.fail("block %d has record %d after record %d", h.Height, ref.Number, len(s.records))
		default:
			if n := len(s.heights); n > 0 && w.chain.Expired(l.anchor(s.heights[n-1]+1), l.anchor(h.Height-1)) {
				w.coverage["record after its predecessor has expired"]++
			}
			s.records, s.heights, records = append(s.records, chain.Entry{Index: i, BlobRef: ref}), append(s.heights, h.Height), records+1
		}
	}
	if records > 1 {
		w.coverage["records share a block"]++
	}
	if h.Positions != s.hash() {
		w.fail("block %d misstates the positions", h.Height)
	}
}

func (l *logLedger) anchor(height uint64) chain.Anchor {
	if h, _ := l.blocks(height); h != nil {
		return h.Anchor()
	}
	return chain.Anchor{}
}

// checkLookups asks a node's store for every number.
func (l *logLedger) checkLookups(p *process, s *logState) {
	bounds := p.store.Bounds()
	if l.anchor(bounds.Tip.Height).Hash != bounds.Tip.Hash {
		return
	}
	for i := range len(s.records) + 1 {
		place, err := p.store.FindRecord(logNamespace, uint64(i)+1)
		isRight := false
		switch {
		case errors.Is(err, store.ErrNotFound):
			isRight = i == len(s.records) || s.heights[i] > bounds.Tip.Height
		case store.IsUnfetched(err): // Whole is Earliest unless the node is filling.
			isRight = i < len(s.records) && s.heights[i] < bounds.Whole()
		case errors.Is(err, store.ErrPruned):
			isRight = i < len(s.records) && s.heights[i] < bounds.Oldest()
		case err != nil:
			isRight = true // It does not know.
		default:
			isRight = i < len(s.records) && place.Height == s.heights[i] && place.Index == s.records[i].Index
			l.world.coverage["record found by number"]++
		}
		if !isRight {
			l.world.fail("%s, with blocks %d to %d, finds record %d at %+v: %v", p.node, bounds.Earliest, bounds.Tip.Height, i+1, place, err)
		}
	}
}

// someRecord returns a record or an opening that the owner has signed, most often lately. It may be saved, fenced or ahead of its turn.
func (l *liar) someRecord() (_ signedPost, found bool) {
	signed := l.world.appenders.signed
	if len(signed) == 0 {
		return signedPost{}, false
	}
	return oneOf(l.dice, signed[max(0, len(signed)-oneOf(l.dice, 4, 12, len(signed))):]...), true
}

// replayRecord hands such a post to every peer.
func (l *liar) replayRecord() {
	if post, found := l.someRecord(); found {
		l.broadcast(&wire.Post{Signed: post.SignedPost, Blobs: post.blobs})
	}
}

// proposeRecords proposes a few such posts in any order, with the positions that would follow. Or it keeps
// its replica's rows, and has the header alone give a record another number, or misstate the positions.
func (l *liar) proposeRecords(_ *node, m wire.Message) wire.Message {
	return l.reseal(m, func(h *chain.Header) {
		positions, err := l.node.process.store.Positions(h.Height - 1)
		if i := slices.IndexFunc(h.Blobs, chain.BlobRef.IsRecord); i >= 0 && l.chance(0.6) {
			h.Blobs = slices.Clone(h.Blobs)
			if h.Blobs[i].Number += 100; l.chance(0.5) {
				h.Positions = positions.After(h.Blobs).Hash()
			} else {
				l.world.note("record renumbered", "%s changes nothing else in the header of height %d", l.node, h.Height)
			}
			return
		}
		var rows []*chain.Row
		for range 1 + l.IntN(min(3, l.world.maxBlobs)) {
			if post, found := l.someRecord(); found {
				rows = append(rows, chain.NewRow(post.Refs, post.blobs, []chain.SignedPost{post.SignedPost}))
			}
		}
		if err != nil || len(rows) == 0 || l.chance(0.2) {
			h.Positions[0]++
			return
		}
		l.carry(h, nil, rows...)
		h.Positions = positions.After(h.Blobs).Hash()
	})
}
