package archive

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

const (
	// saveAfter is how long a block waits for others to be saved with. Each save costs three requests to the store.
	saveAfter = time.Second
	// parallelBlobs is how many blobs one worker moves at once.
	parallelBlobs = 32
	// maxUnproved bounds the blocks without certificates of their own that wait in memory for a later one.
	maxUnproved = 1024
)

var (
	errNewEra   = errors.New("the operator has given an order")
	errNoBlock  = errors.New("no node has given the next block in time")
	errUnproved = errors.New("too many blocks in a row have lost their certificates")
)

// source is where a worker gets blocks and blobs.
type source struct {
	// blocks yields blocks that have not been given up. Those of the nodes are consecutive.
	blocks func(context.Context) iter.Seq2[Block, error]
	// blob returns nil once the store has a blob, and [ErrLacks] if the source has not.
	blob func(context.Context, chain.Hash) error
	// isStored says that the blocks come from the store.
	isStored bool
}

// patience is how long the nodes get for a block or a blob. What they do not give becomes a gap, and is asked for again later.
// The client would wait without end for a dead node that may be an archive, and later blobs would expire meanwhile.
func (a *Archive) patience() time.Duration {
	return 5*time.Second + 5*a.client.Genesis().BlockInterval.Duration
}

// keep stores what a source has, until that ends or fails.
func (a *Archive) keep(ctx context.Context, from source) error {
	ctx, cancel := context.WithCancel(ctx)
	era, b := a.snapshot().Era, newBatch(ctx)
	defer func() { cancel(); _ = b.blobs.Wait() }()
	blocks, ended := make(chan Block), make(chan error, 1)
	go func() { ended <- send(ctx, from.blocks(ctx), blocks) }()

	var due <-chan time.Time
	for isDue := false; ; {
		select {
		case block := <-blocks:
			if later := block.Certificate().Era; later > era {
				return errors.Join(errNewEra, a.enter(ctx, later))
			}
			if b.add(block, from); due == nil {
				due = time.After(saveAfter)
			}
			isDue = isDue || block.Header().Height == segmentOf(block.Header().Height).To
		case <-due:
			isDue = true
		case <-time.After(a.patience()):
			return errors.Join(errNoBlock, a.save(ctx, b, era, from))
		case err := <-ended:
			return errors.Join(err, a.save(ctx, b, era, from))
		}
		if isDue && (from.isStored || !b.blocks[len(b.blocks)-1].IsIndirect()) {
			if err := a.save(ctx, b, era, from); err != nil {
				return err
			}
			b, due, isDue = newBatch(ctx), nil, false
		} else if len(b.blocks) > maxUnproved {
			return errUnproved
		}
	}
}

func send(ctx context.Context, blocks iter.Seq2[Block, error], to chan<- Block) error {
	for block, err := range blocks {
		if err != nil {
			return err
		}
		select {
		case to <- block:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// batch is blocks whose blobs are on their way to the store.
type batch struct {
	blocks []Block
	lacks  []*atomic.Bool // by block, whether a blob could not be had
	blobs  *errgroup.Group
	ctx    context.Context // ends when the store fails
}

func newBatch(ctx context.Context) *batch {
	b := &batch{}
	b.blobs, b.ctx = errgroup.WithContext(ctx)
	b.blobs.SetLimit(parallelBlobs)
	return b
}

func (b *batch) add(block Block, from source) {
	lacks := new(atomic.Bool)
	b.blocks, b.lacks = append(b.blocks, block), append(b.lacks, lacks)
	lacks.Store(block.IsPartial)
	for _, ref := range block.Proof.Blobs {
		b.blobs.Go(func() error {
			err := from.blob(b.ctx, ref.Commitment)
			if errors.Is(err, ErrLacks) {
				lacks.Store(true)
				return nil
			}
			return err
		})
	}
}

// save waits for a batch's blobs, stores its blocks, and counts the complete ones as held, unless the era has changed since they were read.
func (a *Archive) save(ctx context.Context, b *batch, era chain.Era, from source) error {
	if err := b.blobs.Wait(); err != nil {
		return err
	}
	blocks := b.blocks
	for !from.isStored && len(blocks) > 0 && blocks[len(blocks)-1].IsIndirect() {
		blocks = blocks[:len(blocks)-1]
	}
	if len(blocks) == 0 {
		return nil
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	if !from.isStored {
		if err := a.saveBlocks(ctx, blocks); err != nil {
			return err
		}
	}
	if a.snapshot().Era != era {
		return errNewEra
	}
	a.change(func(p *progress) {
		for i, block := range blocks {
			height := block.Header().Height
			if p.Through = max(p.Through, height); !b.lacks[i].Load() {
				p.Held = p.Held.with(Range{height, height})
			}
		}
	})
	return a.saveProgress(ctx)
}
