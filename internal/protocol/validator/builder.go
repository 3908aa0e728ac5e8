package validator

import (
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// builder makes rows of the posts that a proposer picks. It deals each row at once, and the shards travel while
// the disk makes it durable. Only then does it sign the row's part, so that a restart cannot lose what a stream has named.
type builder struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *blobs.Inventory
	voter     *voter.Voter
	spreader  *blobs.Spreader

	own   load             // of the current round
	ahead map[uint64]*load // dealt for round 0 of each height before that has opened
}

// load is the rows of one turn.
type load struct {
	rows   []*chain.Row
	refs   []chain.RowRef
	blobs  []chain.BlobRef
	signed int // how many of the rows have their parts
}

func (l *load) add(rows ...*chain.Row) {
	for _, row := range rows {
		l.rows, l.refs, l.blobs = append(l.rows, row), append(l.refs, row.Ref()), append(l.blobs, row.Refs()...)
	}
}

func (b *builder) beginRound() {
	b.own = load{}
	maps.DeleteFunc(b.ahead, func(height uint64, _ *load) bool { return height < b.heights.Current().Number() })
}

// resume takes up the stream that was signed before a restart, as far as the disk still has its rows.
func (b *builder) resume() {
	b.own = load{}
	b.own.add(b.inventory.Rows(b.voter.Parts())...)
	b.own.signed = len(b.own.rows)
}

// aheadOf returns what has been dealt for round 0 of a coming height.
func (b *builder) aheadOf(h *pending.Height) *load {
	if b.ahead[h.Number()] == nil {
		b.ahead[h.Number()] = &load{}
	}
	return b.ahead[h.Number()]
}

// dealAhead deals some posts for that round.
func (b *builder) dealAhead(h *pending.Height, picks []queue.Pick, rowBytes int) {
	b.deal(h, b.aheadOf(h), picks, rowBytes)
}

// add deals some posts for the current round, and has them made durable. Those that were dealt ahead keep their rows.
func (b *builder) add(picks []queue.Pick, rowBytes int) {
	h, isDealt := b.heights.Current(), func(pick queue.Pick) bool { return pick.IsSpread }
	if slices.ContainsFunc(picks, isDealt) {
		b.own.add(b.aheadOf(h).rows...)
		delete(b.ahead, h.Number())
	}
	b.deal(h, &b.own, slices.DeleteFunc(slices.Clone(picks), isDealt), rowBytes)
	b.inventory.Staging().Persist(b.own.rows[b.own.signed:])
}

// deal adds as many of some posts to a turn as it has room for. A plan counts only their blobs, so a turn
// of batches that were nearly all committed before can run out of room for their signatures.
func (b *builder) deal(h *pending.Height, turn *load, picks []queue.Pick, rowBytes int) {
	charter := b.env.Charter
	for ; len(picks) > 0; picks = picks[:len(picks)/2] {
		cargo, verified := make([]chain.Cargo, len(picks)), make([]chain.VerifiedPost, len(picks))
		for i, pick := range picks {
			cargo[i], verified[i] = chain.Cargo{Refs: pick.Refs, Blobs: pick.Blobs, Post: new(pick.Signed.Signed())}, pick.Signed
		}
		rows, grown := charter.CutRows(max(rowBytes, turn.leastRowBytes(charter, picks)), cargo...), *turn
		if grown.add(rows...); !charter.AllowsRows(grown.refs...) || !charter.Fits(grown.blobs) || chain.SignedBlobs(grown.rows) > charter.MaxSignedBlobs() {
			continue
		}
		*turn = grown
		for _, row := range rows {
			b.inventory.KeepOwn(row, verified[:len(row.Posts())])
			verified = verified[len(row.Posts()):]
			b.spreader.Deal(h, row)
		}
		return
	}
}

// signDurable signs the parts of the rows that have become durable, and reports whether every row has its part.
func (b *builder) signDurable() bool {
	first, end := b.own.signed, b.own.signed
	for end < len(b.own.refs) && b.inventory.Staging().IsDurable(b.own.refs[end]) {
		end++
	}
	if b.own.signed = end; end > first {
		b.env.Check(b.voter.AddParts(b.own.refs[first:end]))
	}
	return end == len(b.own.refs)
}

// leastRowBytes returns a size of rows with which some posts fit in those that a turn has left. A row may end up to a blob short of it.
func (l *load) leastRowBytes(charter *chain.Charter, picks []queue.Pick) int {
	return sizeOf(picks)/max(1, charter.MaxRows()-len(l.rows)) + chain.MaxBlobSize
}

func sizeOf(picks []queue.Pick) (size int) {
	for _, pick := range picks {
		size += chain.SizeOf(pick.Refs)
	}
	return size
}

// hasRowsToSpare reports whether a turn may deal a row that is not full, and still have enough for the rest of a block.
func (l *load) hasRowsToSpare(charter *chain.Charter) bool {
	return charter.MaxRows() == charter.MaxBlobs || len(l.rows) < charter.MaxRows()/3
}
