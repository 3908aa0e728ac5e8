package archive

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

const (
	// followerGets is how long a post waits for the worker that follows the chain, which saves all posts of a block at once.
	followerGets = time.Second
	// failureEvery is how often a post that waits looks whether the store has failed.
	failureEvery = 100 * time.Millisecond
)

// Post is a frame that has just been committed.
type Post struct {
	Height     uint64
	Commitment chain.Hash   // of its blob, or of its manifest
	Blobs      []chain.Blob // its blob, or its pieces
}

// Secure returns nil once the store has a post's blobs and its block, and [ErrUnusable] as soon as the store has failed.
func (a *Archive) Secure(ctx context.Context, p Post) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- filler{Archive: a}.secure(ctx, p) }() // A disk that hangs heeds no context.
	for tick := time.Tick(failureEvery); a.failed() == nil || a.failed() == errUntried; {
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-tick:
		}
	}
	return ErrUnusable
}

// secure saves a post by itself if the archive is behind.
func (f filler) secure(ctx context.Context, p Post) error {
	wait, cancel := context.WithTimeout(ctx, followerGets)
	defer cancel()
	f.Await(wait, p.Height)
	isHeld := f.isHeld(p.Height)
	if isHeld && (len(p.Blobs) == 1 || f.snapshot().Held.hasAll(Range{1, p.Height})) { // A piece may be in any earlier block.
		return nil
	}
	saves, ctx := errgroup.WithContext(ctx)
	saves.SetLimit(parallelChecks)
	if !isHeld {
		saves.Go(func() error { return f.secureBlock(ctx, p) })
	}
	for _, blob := range p.Blobs {
		saves.Go(func() error {
			return f.putBlob(ctx, blob.Commitment(), blob.Bytes())
		})
	}
	return saves.Wait()
}

func (f filler) secureBlock(ctx context.Context, p Post) error {
	var blocks []Block
	for block, err := range f.fromNodes(ctx, Range{p.Height, p.Height}) {
		if err != nil {
			return err
		}
		blocks = append(blocks, block)
	}
	if !slices.ContainsFunc(blocks[0].Proof.Blobs, func(e chain.Entry) bool { return e.Commitment == p.Commitment }) {
		return errNewEra
	}
	if len(p.Blobs) > 1 {
		if err := f.fetchBlob(ctx, &run{}, p.Commitment); err != nil {
			return err
		}
	}
	return f.written.once(ctx, blocks[0].Hash(), func() error {
		err := f.verify(ctx)
		if err == nil && !f.isHeld(p.Height) {
			_, err = f.partsOf(p.Height).write(ctx, "", encodePart(blocks, nil))
		}
		return err
	})
}

// isHeld is false while the progress is that of a branch which may have been given up.
func (f filler) isHeld(height uint64) bool {
	p := f.snapshot()
	return p.Era == f.client.Era() && p.Held.has(height)
}
