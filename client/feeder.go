package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// feedBlocks is how many blocks' worth of a payload wait at once: those that are being decided, and those that are on
	// their way to the validators. More would fill no more slots, and others would queue behind it.
	feedBlocks = 2
	// batchesPerBlock and maxBatch keep batches small. A batch must fit a block whole, so one of a block's size
	// could not share it with anybody. And each takes its own way to a proposer.
	batchesPerBlock, maxBatch = 3, 4
	// A record of up to shortRecord pieces travels as one ordinary batch, which every coming proposer is offered. That saves it a block's wait.
	shortRecord = 6
	// A batch that finds the queue full is sent again after feedPause, for at most feedPatience.
	feedPause, feedPatience = 250 * time.Millisecond, 30 * time.Second
	// manifestAfter is how long the last batch gets to be refused, before the manifest follows it.
	manifestAfter = 10 * time.Millisecond
	// feedPasses bounds how often a payload is posted anew because a piece expired or was given up meanwhile.
	feedPasses = 5
)

// Feeder posts the pieces of a payload at the pace at which the chain takes them, and its manifest
// with the last of them. A [Client] and a node both use one, so the same bytes get the same receipt through either.
type Feeder struct {
	Genesis *chain.Genesis
	// Namespace is where Send posts. Send must then keep the mark of a blob whose [chain.Blob.Ref] has one.
	// Without it the manifest is a plain blob of an older format, which follows the pieces a block later and names 8 MiB at most.
	Namespace chain.Namespace
	// Send posts one batch, and returns its receipts once it is committed. If it fails after
	// any of the batch has left, its error must be [ErrPending] or [ErrUnavailable].
	Send func(ctx context.Context, batch []chain.Blob) ([]chain.Receipt, error)
	// Share, if not zero, is how many blobs the sender may have waiting.
	Share int
	// Line, if not nil, is shared by all of the sender's Feeders.
	Line *Line

	// givenUp, if not nil, reports whether the operator has given blocks up since a receipt. It says so once.
	// A node needs none, since it is stopped for that.
	givenUp func() bool
	uplink  *uplink
}

// Post returns once a payload's pieces and their manifest are committed.
// If it fails after any piece has left, the error is [ErrPending] or [ErrUnavailable] and no other [Code].
func (f Feeder) Post(ctx context.Context, payload chain.Payload) (_ chain.PayloadReceipt, err error) {
	if f.Namespace == "" && payload.Size > chain.MaxPlacedSize {
		return chain.PayloadReceipt{}, fmt.Errorf("%w: a Feeder without a Namespace posts at most %d bytes", ErrTooLarge, chain.MaxPlacedSize)
	}
	leave, err := f.Line.enter(ctx, f.Namespace, payload.Size)
	defer func() { leave(err == nil) }()
	if err != nil {
		return chain.PayloadReceipt{}, err
	}
	run := &feeding{Feeder: f}
	receipt, err := run.post(ctx, payload)
	if err != nil && run.taken.Load() > 0 && !hasLeft(err) {
		err = fmt.Errorf("%w: a part of the payload has been posted, and then: %v", ErrPending, err)
	}
	return receipt, err
}

// PostRecord is [Feeder.Post] for a record, which may be a single blob. It returns the receipt of that blob or of the manifest too.
// [ErrFenced] and [ErrConflict] stand whatever has left. A record does not wait in the [Line], where later numbers could keep it out.
func (f Feeder) PostRecord(ctx context.Context, r CutRecord) (_ RecordReceipt, own chain.Receipt, _ error) {
	if !r.IsPayload() {
		receipts, err := f.Send(ctx, []chain.Blob{r.Blob})
		if err != nil {
			return RecordReceipt{}, own, err
		}
		return RecordReceipt(receipts[0]), receipts[0], nil
	}
	run := &feeding{Feeder: f, record: r.Blob.Ref(f.Namespace).Mark}
	receipt, err := run.post(ctx, r.Payload)
	if err != nil && run.taken.Load() > 0 && !hasLeft(err) && !isRuledOut(err) {
		err = fmt.Errorf("%w: a part of the record has been posted, and then: %v", ErrPending, err)
	}
	return NewRecordReceipt(run.own, receipt), run.own, err
}

type piecesKey struct{}

// AsPieces returns a context whose posts are pieces of a payload. On a chain with large blocks a follower
// uploads those once, where it uploads other posts three times. A faulty validator can then delay them for a few blocks.
func AsPieces(ctx context.Context) context.Context { return context.WithValue(ctx, piecesKey{}, true) }

// ArePieces reports whether a context comes from [AsPieces].
func ArePieces(ctx context.Context) bool { return ctx.Value(piecesKey{}) != nil }

func hasLeft(err error) bool {
	return err == nil || errors.Is(err, ErrPending) || errors.Is(err, ErrUnavailable)
}

// feeding is one call of [Feeder.Post].
type feeding struct {
	Feeder
	taken   atomic.Int32 // batches that are being sent, or that may have left
	refused atomic.Int32 // batches that have been refused for lack of room, and are not yet committed
	ordered bool         // the operator has given blocks up during this pass

	record chain.Mark    // of the manifest; zero unless it is a record
	own    chain.Receipt // the manifest's, once it is committed
	// verdict is the answer to the record's early manifest, if a second try would get the same.
	verdict error
}

// blobOf returns a manifest as it is posted.
func (f *feeding) blobOf(m chain.Manifest) []chain.Blob {
	if f.record.IsRecord() {
		return []chain.Blob{m.Blob().AsRecord(f.record.Epoch, f.record.Number)}
	}
	return []chain.Blob{m.Blob()}
}

// post never returns the receipt of a payload that had expired when its manifest was committed.
// That can happen to a retry if the retention is no longer than the retry window: some pieces get their
// old receipts, and expire while the others are posted anew. In the next pass they are posted anew too.
// So are pieces whose blocks have been given up meanwhile.
func (f *feeding) post(ctx context.Context, payload chain.Payload) (chain.PayloadReceipt, error) {
	for range feedPasses {
		f.ordered = false
		m, own, pieces, err := f.pass(ctx, payload)
		if errors.Is(err, errPiecesAged) {
			continue
		} else if err != nil {
			return chain.PayloadReceipt{}, err
		}
		if f.sawOrder() {
			continue
		}
		isStale := func(piece chain.Receipt) bool {
			return f.dateOf(own) >= piece.WindowEnd()
		}
		if f.record.IsRecord() || !slices.ContainsFunc(pieces, isStale) { // A record is committed only once.
			f.own = own
			return m.Receipt(own, pieces), nil
		}
	}
	return chain.PayloadReceipt{}, fmt.Errorf("its first pieces are too old by the time that its last are committed: this chain allows %v between them", f.Genesis.CharterInForce().RetryWindow())
}

// errPiecesAged means that a piece may have left the retry window or the chain, so that the manifest would wait for it in vain.
var errPiecesAged = errors.New("the first pieces must be posted again")

// pass posts the pieces and the manifest once.
func (f *feeding) pass(ctx context.Context, payload chain.Payload) (m chain.Manifest, own chain.Receipt, pieces []chain.Receipt, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m, early := payload.ManifestIn(f.Namespace), make(chan chain.Receipt, 1)
	pieces, err = f.postPieces(ctx, payload.Pieces, func(wanted context.Context) { early <- f.sendEarly(ctx, wanted, m) })
	var watching sync.WaitGroup
	defer func() { cancel(nil); watching.Wait() }()
	patience := f.patienceAfter(pieces, err)
	watching.Go(func() {
		f.awaitAging(ctx, patience)
		cancel(errPiecesAged)
	})
	if own = <-early; err != nil {
		return m, own, nil, err
	} else if f.verdict != nil {
		return m, own, nil, f.verdict
	}
	if f.Namespace == "" {
		m = payload.Manifest(pieces)
	}
	last := slices.MaxFunc(pieces, byHeight)
	for own.Height < last.Height && !(f.record.IsRecord() && own.Height > 0) {
		if m.Salt != 0 {
			return m, own, nil, errPiecesAged
		} else if own.Height > 0 { // It is a repeat of an earlier try's, and means that try's pieces.
			m.Salt = chain.SaltAfter(last.BlockHash)
		}
		receipts, err := f.send(ctx, ctx, f.blobOf(m))
		if errors.Is(context.Cause(ctx), errPiecesAged) {
			return m, own, nil, errPiecesAged
		} else if errors.Is(refusalIn(err), ErrStale) && m.Salt == 0 { // An earlier try has salted it.
			m.Salt = chain.SaltAfter(last.BlockHash)
			receipts, err = f.send(ctx, ctx, f.blobOf(m))
		}
		if err != nil {
			return m, own, nil, err
		}
		own = receipts[0]
	}
	return m, own, pieces, nil
}

// awaitAging returns after some time, or once pieces may have been given up.
func (f *feeding) awaitAging(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ctx.Err() == nil && !f.sawOrder() {
		sleep(ctx, feedPause)
	}
}

func (f *feeding) sawOrder() bool {
	f.ordered = f.ordered || f.givenUp != nil && f.givenUp()
	return f.ordered
}

func byHeight(a, b chain.Receipt) int { return cmp.Compare(a.Height, b.Height) }

// sendEarly tries the manifest once beside the last pieces, unless some are waiting for room. If that fails, it returns a zero receipt.
func (f *feeding) sendEarly(ctx, wanted context.Context, m chain.Manifest) chain.Receipt {
	if sleep(wanted, manifestAfter); wanted.Err() != nil || f.Namespace == "" || f.refused.Load() > 0 {
		return chain.Receipt{}
	}
	f.taken.Add(1)
	receipts, err := f.Send(ctx, f.blobOf(m))
	if !hasLeft(err) {
		f.taken.Add(-1)
	}
	if p, ok := errors.AsType[*Problem](err); isRuledOut(err) || ok && p.Missing > 0 && wanted.Err() != nil {
		f.verdict = err
	}
	if err != nil {
		return chain.Receipt{}
	}
	return receipts[0]
}

// patienceAfter returns how long the manifest is waited for, once the pieces have been committed or have failed.
func (f *feeding) patienceAfter(pieces []chain.Receipt, err error) time.Duration {
	least := 2 * f.Genesis.BlockInterval.Duration
	switch {
	case err == nil:
		first := slices.MinFunc(pieces, byHeight)
		spread := f.dateOf(slices.MaxFunc(pieces, byHeight)).Sub(f.dateOf(first))
		return max(least, min(f.Genesis.CharterAt(first.Height).RetryWindow()-spread, postTimeout))
	case hasLeft(err):
		return 0
	}
	return least // Their refusal stands only if the manifest is refused too.
}

// postPieces returns a receipt for each piece. Pieces with the same bytes are posted once. When none is left to send,
// it starts lastSent, whose context ends when all are committed or one has failed.
func (f *feeding) postPieces(ctx context.Context, pieces []chain.Blob, lastSent func(context.Context)) ([]chain.Receipt, error) {
	var distinct []chain.Blob
	indexes := map[chain.Hash]int{}
	for _, piece := range pieces {
		if _, seen := indexes[piece.Commitment()]; !seen {
			indexes[piece.Commitment()], distinct = len(distinct), append(distinct, piece)
		}
	}
	perBlock := max(1, f.Genesis.CharterInForce().MaxBlockBytes()/chain.MaxBlobSize)
	waiting := feedBlocks * perBlock
	if f.Share > 0 {
		waiting = min(waiting, f.Share)
	}
	largest := max(1, min(perBlock, waiting)/batchesPerBlock)
	size, sending := min(largest, maxBatch), AsPieces(ctx)
	if f.record.IsRecord() && len(distinct) <= min(largest, shortRecord) {
		size, sending = len(distinct), ctx
	}

	committed := make([]chain.Receipt, len(distinct))
	var batches sync.WaitGroup
	wanted, stop := context.WithCancel(ctx)
	defer stop()
	var failure atomic.Pointer[error]
	underWay, ended := 0, make(chan struct{}, len(distinct))
	for i, batch := range slices.Collect(slices.Chunk(distinct, size)) {
		for underWay += size; underWay > f.uplink.limit(waiting); underWay -= size {
			<-ended
		}
		beside, began := min(f.uplink.limit(waiting), len(distinct)), time.Now()
		batches.Go(func() {
			defer func() { ended <- struct{}{} }()
			receipts, err := f.sendPieces(sending, wanted, batch)
			if copy(committed[i*size:], receipts); err == nil {
				f.uplink.note(beside, time.Since(began), f.Genesis.BlockInterval.Duration)
			} else {
				failure.CompareAndSwap(nil, &err)
				stop()
			}
		})
	}
	go lastSent(wanted)
	if batches.Wait(); failure.Load() != nil {
		return nil, *failure.Load()
	}
	receipts := make([]chain.Receipt, len(pieces))
	for i, piece := range pieces {
		receipts[i] = committed[indexes[piece.Commitment()]]
	}
	return receipts, nil
}

// sendPieces sends a batch, in halves if it is too large. A client does not know its token's share, which bounds a batch.
func (f *feeding) sendPieces(ctx, wanted context.Context, batch []chain.Blob) ([]chain.Receipt, error) {
	receipts, err := f.send(ctx, wanted, batch)
	if len(batch) == 1 || !errors.Is(refusalIn(err), ErrTooLarge) {
		return receipts, err
	}
	first, err := f.sendPieces(ctx, wanted, batch[:len(batch)/2])
	if err != nil {
		return nil, err
	}
	second, err := f.sendPieces(ctx, wanted, batch[len(batch)/2:])
	return append(first, second...), err
}

// refusalIn returns what most nodes have said, even if one may have taken the post.
func refusalIn(err error) error {
	if most, ok := errors.AsType[*outvoted](err); ok {
		return most.refusal
	}
	return err
}

// send waits for room in the queue once the payload has begun to leave. Until then a refusal stands.
// When wanted ends it begins no new try, but sees the current one through: only its answer tells whether the batch has left.
func (f *feeding) send(ctx, wanted context.Context, batch []chain.Blob) ([]chain.Receipt, error) {
	for deadline, isFirst := time.Now().Add(feedPatience), true; wanted.Err() == nil; isFirst = false {
		f.taken.Add(1)
		receipts, err := f.Send(ctx, batch)
		if hasLeft(err) || f.taken.Add(-1) == 0 || !errors.Is(err, ErrOverloaded) || time.Now().After(deadline) {
			return receipts, err
		}
		if isFirst {
			f.refused.Add(1)
			defer f.refused.Add(-1)
		}
		sleep(wanted, feedPause)
		awaitEarlier(wanted)
	}
	return nil, wanted.Err()
}

// dateOf returns that of a receipt's block. The ends of two windows cannot be compared, since a charter may have changed the retention between them.
func (f *feeding) dateOf(r chain.Receipt) chain.Time {
	return r.WindowEnd().Add(-f.Genesis.CharterAt(r.Height).Retention.Duration)
}
