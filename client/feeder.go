package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

const (
	// feedBlocks is how many blocks' worth of a payload wait at once: one that is being decided, and one
	// that is on its way to the validators. More would fill no more slots, and others would queue behind it.
	feedBlocks = 2
	// batchesPerBlock keeps batches small. A batch must fit a block whole, so one of a block's size
	// could not share it with anybody, and the other posts' blocks would go out nearly empty.
	batchesPerBlock = 3
	// A batch that finds the queue full is sent again after feedPause, for at most feedPatience.
	feedPause, feedPatience = 250 * time.Millisecond, 30 * time.Second
	// feedPasses bounds how often a payload is posted anew because a piece expired or was given up meanwhile.
	feedPasses = 5
)

// Feeder posts the pieces of a payload at the pace at which the chain takes them, and then its
// manifest. A [Client] and a node both use one, so the same bytes get the same receipt through either.
type Feeder struct {
	Genesis *chain.Genesis
	// Send posts one batch, and returns its receipts once it is committed. If it fails after
	// any of the batch has left, its error must be [ErrPending] or [ErrUnavailable].
	Send func(ctx context.Context, batch []chain.Blob) ([]chain.Receipt, error)
	// Share, if not zero, is how many blobs the sender may have waiting.
	Share int

	// spansEras, if not nil, reports whether the operator has given blocks up between the receipts since it was last called.
	// A node needs none, since it is stopped for that.
	spansEras func() bool
}

// Post returns once a payload's pieces and their manifest are committed.
// If it fails after any piece has left, the error is [ErrPending] or [ErrUnavailable] and no other [Code].
func (f Feeder) Post(ctx context.Context, payload chain.Payload) (chain.PayloadReceipt, error) {
	run := &feeding{Feeder: f}
	receipt, err := run.post(ctx, payload)
	if err != nil && run.taken.Load() > 0 && !hasLeft(err) {
		err = fmt.Errorf("%w: a part of the payload has been posted, and then: %v", ErrPending, err)
	}
	return receipt, err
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
	taken atomic.Int32 // batches that are being sent, or that may have left
}

// post never returns the receipt of a payload that had expired when its manifest was committed.
// That can happen to a retry if the retention is no longer than the retry window: some pieces get their
// old receipts, and expire while the others are posted anew. In the next pass they are posted anew too.
// So are pieces whose blocks have been given up meanwhile.
func (f *feeding) post(ctx context.Context, payload chain.Payload) (chain.PayloadReceipt, error) {
	for range feedPasses {
		receipts, err := f.postPieces(ctx, payload.Pieces)
		if err != nil {
			return chain.PayloadReceipt{}, err
		}
		m := payload.Manifest(receipts)
		manifest, err := f.send(ctx, ctx, []chain.Blob{m.Blob()})
		if err != nil {
			return chain.PayloadReceipt{}, err
		}
		if f.spansEras != nil && f.spansEras() {
			continue
		}
		isStale := func(piece chain.Receipt) bool {
			return manifest[0].WindowEnd().Sub(piece.WindowEnd()) >= f.Genesis.NewestCharter().Retention.Duration
		}
		if !slices.ContainsFunc(receipts, isStale) {
			return m.Receipt(manifest[0], receipts), nil
		}
	}
	return chain.PayloadReceipt{}, fmt.Errorf("its first pieces expire before its last are committed, since this chain keeps blobs for only %v", f.Genesis.NewestCharter().Retention)
}

// postPieces returns a receipt for each piece. Pieces with the same bytes are posted once.
func (f *feeding) postPieces(ctx context.Context, pieces []chain.Blob) ([]chain.Receipt, error) {
	var distinct []chain.Blob
	indexes := map[chain.Hash]int{}
	for _, piece := range pieces {
		if _, seen := indexes[piece.Commitment()]; !seen {
			indexes[piece.Commitment()], distinct = len(distinct), append(distinct, piece)
		}
	}
	waiting := feedBlocks * f.Genesis.NewestCharter().MaxBlobs
	if f.Share > 0 {
		waiting = min(waiting, f.Share)
	}
	size := max(1, min(f.Genesis.NewestCharter().MaxBlobs, waiting)/batchesPerBlock)

	committed := make([]chain.Receipt, len(distinct))
	batches, wanted := errgroup.WithContext(ctx)
	batches.SetLimit(waiting / size)
	for i, batch := range slices.Collect(slices.Chunk(distinct, size)) {
		batches.Go(func() error {
			receipts, err := f.sendPieces(AsPieces(ctx), wanted, batch)
			copy(committed[i*size:], receipts)
			return err
		})
	}
	if err := batches.Wait(); err != nil {
		return nil, err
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
	refusal := err
	if most, ok := errors.AsType[*outvoted](err); ok {
		refusal = most.refusal
	}
	if len(batch) == 1 || !errors.Is(refusal, ErrTooLarge) {
		return receipts, err
	}
	first, err := f.sendPieces(ctx, wanted, batch[:len(batch)/2])
	if err != nil {
		return nil, err
	}
	second, err := f.sendPieces(ctx, wanted, batch[len(batch)/2:])
	return append(first, second...), err
}

// send waits for room in the queue once the payload has begun to leave. Until then a refusal stands.
// When wanted ends it begins no new try, but sees the current one through: only its answer tells whether the batch has left.
func (f *feeding) send(ctx, wanted context.Context, batch []chain.Blob) ([]chain.Receipt, error) {
	for deadline := time.Now().Add(feedPatience); wanted.Err() == nil; {
		f.taken.Add(1)
		receipts, err := f.Send(ctx, batch)
		if hasLeft(err) || f.taken.Add(-1) == 0 || !errors.Is(err, ErrOverloaded) || time.Now().After(deadline) {
			return receipts, err
		}
		select {
		case <-time.After(feedPause):
		case <-wanted.Done():
		}
	}
	return nil, wanted.Err()
}
