package proxy

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// recordBackend is the [records.Backend] of one namespace.
type recordBackend struct {
	backend
	empty *emptyRuns
	seen  *seenNumbers
	usher *records.Usher
}

func (b backend) recordRoutes() connector.Routes {
	return records.Routes(b.host(), recordBackend{b, new(emptyRuns), new(seenNumbers), new(records.Usher)})
}

// HasExpired finds the payloads that this proxy has begun too late for. Any other that it lacks is damage, which a repair may mend.
func (b recordBackend) HasExpired(ctx context.Context, f connector.Frame) bool {
	return b.lacksEarlierPiece(ctx, f, func(err error) bool { return errors.Is(err, client.ErrExpired) })
}

// BeginsEarlier needs no node's word once the archive's own headers prove that the blocks before its first have left the window.
func (b recordBackend) BeginsEarlier(ctx context.Context, f connector.Frame) bool {
	if !b.archive.StartsAfterExpired(ctx) {
		return b.HasExpired(ctx, f)
	}
	return b.lacksEarlierPiece(ctx, f, func(err error) bool { return err != nil })
}

// lacksEarlierPiece reports whether a piece is from before the archive's first block, and its read at the nodes fails in some way.
func (b recordBackend) lacksEarlierPiece(ctx context.Context, f connector.Frame, isFinal func(error) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	isGone := func(i int) (bool, error) {
		precedes, err := b.archive.Precedes(ctx, f.LastsWith, f.Blobs[i].Commitment)
		if precedes {
			_, err = b.fromNodesOnce(ctx, f.Blobs[i].Commitment)
		}
		return precedes && isFinal(err), err
	}
	for isGone, err := range flow.Ahead(len(f.Blobs), firstReads, isGone) {
		if isGone || err != nil {
			return isGone
		}
	}
	return false
}

func (b recordBackend) Open(_ http.ResponseWriter, r *http.Request, ns chain.Namespace) (client.Position, error) {
	if err := b.authorize(r); err != nil {
		return client.Position{}, err
	} else if err := records.DropBody(r.Body); err != nil {
		return client.Position{}, err
	}
	ctx, cancel := b.whilePosting(r.Context(), 1)
	defer cancel()
	opened, err := b.client.OpenEpoch(ctx, ns)
	if err != nil {
		return opened, b.recordFailure(err)
	}
	return opened, nil
}

func (b recordBackend) Append(w http.ResponseWriter, r *http.Request, u connector.Upload, place chain.Mark) (none client.ProvenRecord, _ error) {
	seated, seat := b.usher.Enter(r.Context(), b.namespace, place)
	defer seat.Leave()
	pieces, release, err := b.receive(w, r, u, seat)
	if err != nil {
		return none, err
	}
	defer release()
	ctx, cancel := b.whilePosting(seated, len(pieces))
	defer cancel()
	record, era := client.NewCutRecord(b.namespace, place.Epoch, place.Number, pieces), b.client.Era()
	receipt, err := b.client.PostCutRecord(ctx, b.namespace, record)
	if errors.Is(err, client.ErrTooLarge) && record.IsPayload() && b.client.Genesis().CharterInForce().CheckCarries(record.Payload) != nil {
		return none, errNeverCarried
	} else if err != nil && seated.Err() != nil {
		return none, records.ErrSentAway
	} else if err != nil {
		return none, b.recordFailure(err)
	}
	b.watch.noteCommitted(receipt.Height)
	blobs := record.Payload.Pieces
	if !record.IsPayload() {
		blobs = []chain.Blob{record.Blob}
	}
	return client.ProvenRecord{RecordReceipt: receipt}, b.secure(r.Context(), archive.Post{Era: era, Height: receipt.Height, Commitment: receipt.Commitment, Blobs: blobs})
}

// recordFailure passes on only a refusal that the client has proved, and so has in its own words.
func (b recordBackend) recordFailure(err error) error {
	if p, ok := errors.AsType[*client.Problem](err); ok && p.IsProved() {
		return p
	}
	return b.postFailure(b.namespace, err)
}

func (b recordBackend) Position(ctx context.Context, ns chain.Namespace) (client.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	position, err := b.client.Position(ctx, ns)
	if p, ok := errors.AsType[*client.Problem](err); ok && p.IsProved() {
		return position, p
	} else if err != nil {
		b.warn("cannot get a position", err)
		return position, reply.Refuse(client.ErrUnavailable, "No node has shown this proxy a quorum's word of the position. Ask again.")
	}
	return position, nil
}

// located is an answer of [records.Backend.Locate], or the proof that the namespace is not ordered.
type located struct {
	height  uint64
	isSaved bool
	refusal error
}

func (b recordBackend) Locate(ctx context.Context, ns chain.Namespace, number uint64) (uint64, bool, error) {
	if err := b.Vouch(ctx); err != nil {
		return 0, false, err
	}
	if connector.TakesStale(ctx) {
		ctx = client.Unvouched(ctx)
	}
	stored := b.archive.Stored()
	found, err := read(ctx, b.backend, b.archive.Report().Through, chain.BlobRef{},
		func(ctx context.Context) (located, error) {
			receipt, found, err := b.searchArchive(ctx, stored, number)
			if err == nil && !found {
				err = archive.ErrLacks
			}
			return located{height: receipt.Height, isSaved: true}, err
		},
		func(ctx context.Context) (found located, err error) {
			if found.height, found.isSaved, err = b.client.LocateRecord(ctx, ns, number); errors.Is(err, client.ErrInvalid) {
				if _, found.refusal = b.Position(ctx, ns); errors.Is(found.refusal, client.ErrInvalid) {
					err = nil
				}
			}
			return found, err
		})
	if err != nil {
		return 0, false, reply.Refuse(client.ErrUnavailable, "Neither the nodes nor this proxy's archive have shown where record %d is. GET /v1/archive lists the archive's gaps. Ask again, or ask another proxy.", number)
	}
	return found.height, found.isSaved, found.refusal
}

// searchArchive goes on from what earlier searches have seen, since at a distant store one can outlast a read.
func (b recordBackend) searchArchive(ctx context.Context, stored archive.Stored, number uint64) (_ chain.Receipt, found bool, _ error) {
	era := b.client.Era()
	low, high := b.seen.around(era, number, stored.Through)
	return searchRecord(number, low, high, high == stored.Through, func(from, to uint64) ([]chain.Receipt, error) {
		receipts, err := b.nextStored(ctx, stored.Gaps, from, to)
		if err == nil {
			b.seen.add(era, receipts)
		}
		return receipts, err
	})
}

// nextStored returns the receipts of the first block in a range that has any, among those that the archive can prove.
func (b recordBackend) nextStored(ctx context.Context, gaps []archive.Range, from, to uint64) ([]chain.Receipt, error) {
	era := b.client.Era()
	for from <= to {
		skips, end := append(b.empty.in(era), gaps...), min(to, from+storedRun)
		if i := slices.IndexFunc(skips, func(r archive.Range) bool { return r.From <= from && from <= r.To }); i >= 0 {
			from = skips[i].To + 1
			continue
		}
		for _, r := range skips {
			if r.From > from {
				end = min(end, r.From-1)
			}
		}
		first, empty := from, from
		for block, err := range flow.Ahead(int(end-first+1), blocksAhead, func(i int) (archive.Block, error) { return b.archivedBlock(ctx, first+uint64(i)) }) {
			if err = errors.Join(err, ctx.Err()); err != nil || len(block.Proof.Blobs) > 0 && block.HasProof() {
				b.empty.add(era, empty, from)
				return b.receiptsOf(block), err
			} else if !block.ListsAll(b.namespace) { // It is about to be found a gap, and may be mended.
				b.empty.add(era, empty, from)
				empty = from + 1
			}
			from++
		}
		b.empty.add(era, empty, from)
	}
	return nil, nil
}

func (b backend) receiptsOf(block archive.Block) []chain.Receipt {
	if len(block.Proof.Blobs) == 0 {
		return nil
	}
	return b.client.Genesis().ReceiptsOf(block.Header(), block.Proof.Blobs...)
}

// emptyRuns are long runs of blocks in which a search has found nothing. So one that is cut short in a namespace's idle spell is not begun anew.
type emptyRuns struct {
	mu   sync.Mutex
	era  chain.Era
	runs []archive.Range
}

const shortestRun, mostRuns = 32, 1024

func (e *emptyRuns) in(era chain.Era) []archive.Range {
	e.mu.Lock()
	defer e.mu.Unlock()
	if era != e.era {
		return nil
	}
	return slices.Clone(e.runs)
}

// add takes the heights from one up to another.
func (e *emptyRuns) add(era chain.Era, from, below uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if era != e.era {
		e.era, e.runs = era, nil
	}
	if i := slices.IndexFunc(e.runs, func(r archive.Range) bool { return r.To+1 == from }); i >= 0 {
		e.runs[i].To = below - 1
	} else if below-from >= shortestRun {
		e.runs = append(e.runs[max(0, len(e.runs)+1-mostRuns):], archive.Range{From: from, To: below - 1})
	}
}

// markedBlock asks the nodes for a block of which the archive has only traces, since those do not say what each blob is.
func (b backend) markedBlock(ctx context.Context, height uint64) (archive.Block, error) {
	block, err := b.block(ctx, height)
	if err == nil && !block.ListsAll(b.namespace) {
		if block, err = b.provable(ctx, height); err != nil {
			err = b.readFailure(height) // A copy of another archive may yet bring it, so it is not called expired.
		}
	}
	return block, err
}

func (b recordBackend) ReceiptsAt(ctx context.Context, _ chain.Namespace, height uint64) ([]chain.Receipt, error) {
	block, err := b.markedBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	return b.receiptsOf(block), nil
}

func (b recordBackend) Era() chain.Era { return b.client.Era() }

func (b recordBackend) Receipts(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[records.Batch, error] {
	return func(yield func(records.Batch, error) bool) {
		err := b.Vouch(ctx)
		if err == nil && from == 0 {
			from, err = b.earliest(ctx)
		}
		if err != nil {
			yield(records.Batch{}, err)
			return
		}
		for block, err := range b.follow(ctx, from, b.markedBlock) {
			var batch records.Batch
			if block != nil {
				batch = records.Batch{Receipts: b.receiptsOf(*block), Through: chain.Ancestor{Height: block.Header().Height, Hash: block.Hash()}}
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

// earliest returns the first height that the archive or the nodes have. A caller that takes stale answers can do without the nodes.
func (b recordBackend) earliest(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	height, err := b.archive.Earliest(ctx, connector.TakesStale(ctx))
	if err != nil {
		b.warn("cannot tell the earliest height", err)
		return 0, reply.Refuse(client.ErrUnavailable, "This proxy cannot tell now which is the earliest height. Ask again, or give a height.")
	}
	return height, nil
}
