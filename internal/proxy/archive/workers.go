package archive

import (
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
)

const (
	// A gap is tried again after firstPause, and then ever less often.
	firstPause, longestPause = time.Second, 10 * time.Minute
	// statusTimeout is how long a node gets to say how far back it reaches.
	statusTimeout = time.Second
	// maxRelinked is the longest gap whose headers are fetched after they have expired. Each of its segments must hold all of them up to a certificate.
	maxRelinked = 8 * segmentHeights
)

// Run keeps the archive up to date until ctx ends. One worker follows the chain from its latest block, so no failure ever holds
// up new blobs: it leaves a gap instead. A second fills gaps from the nodes, and a third from objects that the store turns out to have.
func (a *Archive) Run(ctx context.Context) {
	a.persist(ctx, a.loadProgress)
	var workers sync.WaitGroup
	workers.Go(func() { a.persist(ctx, a.follow) })
	workers.Go(func() { a.whileGaps(ctx, a.fetchGaps) })
	workers.Go(func() { a.whileGaps(ctx, a.recheckGaps) })
	workers.Wait()
}

// persist repeats some work until it succeeds or ctx ends.
func (a *Archive) persist(ctx context.Context, work func(context.Context) error) {
	var logged time.Time
	for ; ctx.Err() == nil; sleep(ctx, firstPause, nil) {
		err := work(ctx)
		if err == nil {
			return
		}
		if ctx.Err() == nil && time.Since(logged) >= time.Minute {
			a.log.Warn("the archive is not following the chain; trying again", "err", err)
			logged = time.Now()
		}
	}
}

// whileGaps makes an attempt at the gaps whenever one appears, and again while any is left.
func (a *Archive) whileGaps(ctx context.Context, attempt func(context.Context)) {
	var pauses limit.Backoff
	for ctx.Err() == nil {
		before, newGap := a.watchGaps()
		if len(before) > 0 {
			attempt(ctx)
		}
		if !slices.Equal(before, a.snapshot().gaps()) {
			pauses = limit.Backoff{}
		}
		if sleep(ctx, pauses.Next(firstPause, longestPause), newGap) {
			pauses = limit.Backoff{}
		}
	}
}

// sleep reports whether it was woken.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}

func (a *Archive) follow(ctx context.Context) error {
	return a.keep(ctx, source{
		blocks: func(ctx context.Context) iter.Seq2[Block, error] { return a.fromNodes(ctx, 0) },
		blob:   a.fetchBlob,
	})
}

func (a *Archive) fromNodes(ctx context.Context, height uint64) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		for s, err := range a.client.Sections(ctx, a.namespace, height) {
			if !yield(Block{Section: s}, err) {
				return
			}
		}
	}
}

func (a *Archive) fetchBlob(ctx context.Context, commitment chain.Hash) error {
	bounded, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	data, err := a.client.Get(bounded, commitment)
	if err != nil {
		return ErrLacks
	}
	return a.put(ctx, a.blobKey(commitment), data)
}

func (a *Archive) checkBlob(ctx context.Context, commitment chain.Hash) error {
	_, err := a.loadBlob(ctx, commitment)
	return err
}

// fetchGaps fills gaps from the nodes, oldest blocks first, since those expire first. A gap may begin before the window, so it
// starts where each node says that its blocks do, and at last from the gap's own start. A false claim costs only one attempt.
func (a *Archive) fetchGaps(ctx context.Context) {
	_, newGap := a.watchGaps()
	for _, node := range a.nodes {
		bounded, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := node.Status(bounded)
		if cancel(); err == nil {
			for _, gap := range a.snapshot().gaps() {
				a.fetchRange(ctx, Range{max(gap.From, status.EarliestHeight), gap.To})
			}
		}
	}
	for _, gap := range a.snapshot().gaps() {
		select {
		case <-newGap: // It can still be filled, and these have most likely expired.
			return
		default:
			a.fetchRange(ctx, gap)
			a.relink(ctx, gap)
		}
	}
	if gaps := a.snapshot().gaps(); len(gaps) > 0 && ctx.Err() == nil {
		a.log.Warn("the archive has gaps that no node has filled so far", "gaps", len(gaps), "first", gaps[0], "last", gaps[len(gaps)-1])
	}
}

func (a *Archive) fetchRange(ctx context.Context, r Range) {
	if r.From > r.To || ctx.Err() != nil {
		return
	}
	blocks := func(ctx context.Context) iter.Seq2[Block, error] {
		return func(yield func(Block, error) bool) {
			for block, err := range a.fromNodes(ctx, r.From) {
				if !yield(block, err) || err != nil || block.Header().Height >= r.To && !block.IsIndirect() {
					return
				}
			}
		}
	}
	blob := func(ctx context.Context, commitment chain.Hash) error {
		if err := a.checkBlob(ctx, commitment); !errors.Is(err, ErrLacks) {
			return err
		}
		return a.fetchBlob(ctx, commitment)
	}
	_ = a.keep(ctx, source{blocks: blocks, blob: blob}) // What fails stays a gap.
}

// relink fetches the headers and traces of a short gap that has expired, and proves them by the stored block above it.
// So a damaged segment does not cost the blobs of its heights.
func (a *Archive) relink(ctx context.Context, gap Range) {
	if gap.Len() > maxRelinked || !a.lacksHeader(ctx, gap) {
		return
	}
	blocks := func(ctx context.Context) iter.Seq2[Block, error] {
		return func(yield func(Block, error) bool) {
			block, err := a.Block(ctx, gap.To+1)
			var below []chain.Certified
			if err == nil {
				below, err = a.client.Ancestors(ctx, block.Certified, gap.From)
			}
			for _, header := range below {
				if ancestor, err := a.ancestor(ctx, header); !yield(ancestor, err) || err != nil {
					return
				}
			}
			for yield(block, err) && err == nil && block.IsIndirect() {
				block, err = a.Block(ctx, block.Header().Height+1)
			}
		}
	}
	_ = a.keep(ctx, source{blocks: blocks, blob: a.checkBlob}) // What fails stays a gap.
}

func (a *Archive) lacksHeader(ctx context.Context, r Range) bool {
	for height := r.From; height <= r.To; height++ {
		if _, err := a.Blocks(ctx, height); err != nil {
			return errors.Is(err, ErrLacks)
		}
	}
	return false
}

// recheckGaps finds the heights that the store has after all: the progress was lost, or an operator has copied objects from another archive.
func (a *Archive) recheckGaps(ctx context.Context) {
	for _, gap := range a.snapshot().gaps() {
		after := ""
		if from := segmentOf(gap.From).From; from > 0 {
			after = a.segmentKey(from - 1)
		}
		for key, err := range a.store.List(ctx, a.root+"/headers", after) {
			from, notSegment := strconv.ParseUint(path.Base(key), 10, 64)
			if err != nil || ctx.Err() != nil || notSegment == nil && from > gap.To {
				break
			}
			if notSegment == nil {
				heights := Range{max(from, gap.From), min(segmentOf(from).To, gap.To)}
				_ = a.keep(ctx, source{blocks: a.storedBlocks(heights), blob: a.checkBlob, isStored: true}) // What fails stays a gap.
			}
		}
	}
}

// storedBlocks yields the blocks at some heights that the store has and the chain has kept.
func (a *Archive) storedBlocks(heights Range) func(context.Context) iter.Seq2[Block, error] {
	return func(ctx context.Context) iter.Seq2[Block, error] {
		return func(yield func(Block, error) bool) {
			s, err := a.loadSegment(ctx, heights.From)
			for height := heights.From; height <= heights.To && err == nil; height++ {
				block, err := a.keptAmong(ctx, s.at(height))
				if err == nil {
					block, err = a.resolve(ctx, block)
				}
				if err == nil && !yield(block, nil) {
					return
				}
			}
		}
	}
}
