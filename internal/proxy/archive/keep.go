package archive

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
)

const (
	// saveAfter is how long a block waits for others to be saved with. Each save costs three requests to the store.
	saveAfter = time.Second
	// mostWaiting is how many blocks wait for the save before theirs, until no more are taken.
	mostWaiting = sweptAtOnce * segmentHeights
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
	// blob returns nil once the store or a pack of its run has a blob, and [ErrLacks] if the source has not.
	blob func(context.Context, *run, chain.Entry) error
	// wanted, if not nil, gives heights that are to be saved as soon as they have come.
	wanted <-chan uint64
	// open, if not nil, takes the blocks, which then come a few at a time.
	open *draft
	// aside, if not nil, gets the complete heights in place of the progress. Their blocks are stored as unvouched.
	aside *heights
}

// patience is how long the nodes get for a block or a blob. What they do not give becomes a gap, and is asked for again later.
// The client would wait without end for a dead node that may be an archive, and later blobs would expire meanwhile.
func (a *Archive) patience() time.Duration {
	return 5*time.Second + 5*a.client.Genesis().BlockInterval.Duration
}

// keep stores what a source has, until that ends or fails. While one batch is saved, the blobs of the next are already on their way.
func (f filler) keep(ctx context.Context, from source) error {
	ctx, cancel := context.WithCancel(ctx)
	window := flow.NewWindow(filling)
	if from.open != nil {
		window = flow.NewWindow(following)
	}
	era, b := f.snapshot().Era, f.newBatch(ctx, window)
	var saving underWay
	before := b // the batch that is saved
	defer func() { cancel(); _, _, _ = saving.wait(), before.blobs.Wait(), b.blobs.Wait() }()
	saveRest := func() error {
		if err := saving.wait(); err != nil {
			return err
		}
		return f.save(ctx, b, era, from)
	}
	blocks, ended := make(chan Block), make(chan error, 1)
	go func() { ended <- send(ctx, from.blocks(ctx), blocks) }()

	var due <-chan time.Time
	var wanted uint64 // one height at a time, so that later ones cannot put its save off
	var taken uint64  // the last height so far
	silence := time.NewTimer(f.patience())
	for isDue := false; ; {
		wishes := from.wanted
		if wanted > 0 {
			wishes = nil
		}
		select {
		case block := <-blocks:
			if later := block.Certificate().Era; later > era && from.aside == nil {
				return errors.Join(errNewEra, saving.wait(), f.enter(ctx, later))
			}
			if b.add(block, from.blob); due == nil {
				due = time.After(saveAfter)
			}
			if taken = block.Header().Height; from.open != nil {
				f.followed.Store(taken)
			}
			isDue = isDue || taken == segmentOf(taken).To
		case <-due:
			isDue = true
		case wanted = <-wishes:
		case err := <-saving:
			if saving = nil; err != nil {
				return err
			}
		case <-silence.C:
			return errors.Join(errNoBlock, saveRest())
		case err := <-ended:
			return errors.Join(err, saveRest())
		}
		if wanted > 0 && taken >= wanted { // The blocks below it go into the same save, or an archive that lags would never catch up.
			isDue, wanted = isDue || len(b.blocks) > 0 && wanted >= b.blocks[0].Header().Height, 0
		}
		if len(b.blocks) == 0 {
			continue
		}
		if isDue && !b.blocks[len(b.blocks)-1].IsIndirect() && (saving == nil || len(b.blocks) >= mostWaiting) {
			if err := saving.wait(); err != nil {
				return err
			}
			full := b
			saving.begin(func() error { return f.save(ctx, full, era, from) })
			before, b, due, isDue = full, f.newBatch(ctx, window), nil, false
		} else if len(b.blocks) > maxUnproved {
			return errUnproved
		}
		silence.Reset(f.patience())
	}
}

// underWay gives the outcome of some work in the background. It is nil while there is none.
type underWay chan error

func (u *underWay) begin(work func() error) {
	done := make(underWay, 1)
	*u = done
	go func() { done <- work() }()
}

func (u *underWay) wait() (err error) {
	if *u != nil {
		err, *u = <-*u, nil
	}
	return err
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

// save waits for a batch's blobs, stores its blocks, and counts the complete ones as held, unless the era has changed since they were read.
func (f filler) save(ctx context.Context, b *batch, era chain.Era, from source) error {
	if err := f.verify(ctx); err != nil {
		return err
	} else if err := b.store(ctx, f.Archive); err != nil {
		return err
	}
	blocks := b.blocks
	for len(blocks) > 0 && blocks[len(blocks)-1].IsIndirect() {
		blocks = blocks[:len(blocks)-1]
	}
	if len(blocks) == 0 {
		return nil
	}
	if err := f.saveBlocks(ctx, blocks, from); err != nil {
		return err
	}
	complete := b.complete(f.namespace, len(blocks))
	if len(complete) > 0 {
		f.startBy(complete[0].From)
	}
	if from.open != nil {
		last := blocks[len(blocks)-1]
		f.tip.save(f.root, blocks)
		f.reach.extend(mark{last.Certificate().Era, last.Header().Height}, false)
	} else if from.aside != nil {
		for _, r := range complete {
			*from.aside = from.aside.with(r)
			f.change(func(p *progress) { p.First = min(cmp.Or(p.First, r.From), r.From) }) // Their headers are then fetched, should they expire.
		}
		return nil
	}
	return f.update(ctx, func() error {
		if f.snapshot().Era != era {
			return errNewEra
		}
		f.hold(b.since, complete, blocks[len(blocks)-1].Header().Height)
		return nil
	})
}

// enter moves the progress to a later era, in which the heights above the last kept block are no longer complete. Their objects stay.
// Those below it are checked again, since an order can return to a branch of which the archive has only a part.
func (f filler) enter(ctx context.Context, era chain.Era) error {
	if err := f.verify(ctx); err != nil || era <= f.snapshot().Era {
		return err
	}
	last, err := f.lastKept(ctx, f.snapshot().Held) // That can take long, and posts wait for an update.
	if err != nil {
		return err
	}
	return f.update(ctx, func() error {
		before := f.snapshot()
		if era <= before.Era {
			return nil
		}
		if last < before.Held.top() {
			f.log.Warn("the operator has given up blocks, which the archive keeps beside the new ones", "heights", Range{last + 1, before.Held.top()})
		}
		f.assume(func(p *progress) {
			p.Era, p.Through, p.Held = era, last, p.Held.without(Range{last + 1, everyHeight.To})
		})
		return nil
	})
}

// lastKept returns the highest of some heights whose stored block is still on the chain, or zero.
func (f filler) lastKept(ctx context.Context, held heights) (uint64, error) {
	for _, r := range slices.Backward(held) {
		for height := r.To; height >= r.From; height-- {
			if _, err := f.Block(ctx, height); !needsRepair(err) {
				return height, err
			}
		}
	}
	return 0, nil
}
