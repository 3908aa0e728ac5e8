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
		a.mu.Lock()
		before, newGap := a.progress.gaps(), a.newGap
		a.mu.Unlock()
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
		blocks: func(ctx context.Context) iter.Seq2[chain.Certified, error] { return a.client.Blocks(ctx, 0) },
		blob:   a.fetchBlob,
	})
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
// starts where each node says that its blocks do, and at last from height 1. A false claim costs only one attempt.
func (a *Archive) fetchGaps(ctx context.Context) {
	for _, node := range a.nodes {
		bounded, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := node.Status(bounded)
		if cancel(); err == nil {
			a.fetchFrom(ctx, status.EarliestHeight)
		}
	}
	a.fetchFrom(ctx, 1)
	if gaps := a.snapshot().gaps(); len(gaps) > 0 && ctx.Err() == nil {
		a.log.Warn("the archive has gaps that no node has filled so far", "gaps", len(gaps), "first", gaps[0], "last", gaps[len(gaps)-1])
	}
}

func (a *Archive) fetchFrom(ctx context.Context, earliest uint64) {
	for _, gap := range a.snapshot().gaps() {
		if gap.To < earliest || ctx.Err() != nil {
			continue
		}
		blocks := func(ctx context.Context) iter.Seq2[chain.Certified, error] {
			return func(yield func(chain.Certified, error) bool) {
				for block, err := range a.client.Blocks(ctx, max(gap.From, earliest)) {
					if !yield(block, err) || err != nil || block.Header().Height >= gap.To && !block.IsIndirect() {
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
func (a *Archive) storedBlocks(heights Range) func(context.Context) iter.Seq2[chain.Certified, error] {
	return func(ctx context.Context) iter.Seq2[chain.Certified, error] {
		return func(yield func(chain.Certified, error) bool) {
			s, err := a.loadSegment(ctx, heights.From)
			for height := heights.From; height <= heights.To && err == nil; height++ {
				if block, err := a.keptAmong(ctx, s.at(height)); err == nil && !yield(block, nil) {
					return
				}
			}
		}
	}
}
