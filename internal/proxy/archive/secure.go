package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

const (
	// followerGets is how long a post waits for the worker that follows the chain, which saves all posts of a block at once.
	followerGets = time.Second
	// blockComesWithin is how long it waits if its block has not even come to that worker. A node may give a receipt long before it has the block.
	blockComesWithin = 300 * time.Millisecond
	// failureEvery is how often a post that waits looks whether the store has failed.
	failureEvery = 100 * time.Millisecond
	// piecesSought is in how many blocks a post looks for its pieces.
	piecesSought = cachedSegments * segmentHeights
)

// Post is a frame that has just been committed.
type Post struct {
	Era        chain.Era // the latest that was known before it was sent, since a later one may lack its height
	Height     uint64
	Commitment chain.Hash   // of its blob, or of its manifest
	Blobs      []chain.Blob // its blob, or its pieces
}

// Secure returns nil once the store has a post's blobs and its block, and [ErrUnusable] as soon as the store has failed. The post's height is then [Archive.Due].
func (a *Archive) Secure(ctx context.Context, p Post) (err error) {
	defer func() { a.reach.extend(mark{p.Era, p.Height}, errors.Is(err, ErrUnusable)) }()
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
	defer time.AfterFunc(blockComesWithin, func() {
		if f.followed.Load() < p.Height {
			cancel()
		}
	}).Stop()
	f.Await(wait, p.Height)
	isHeld := f.isHeld(p.Height)
	if isHeld && (len(p.Blobs) == 1 || f.snapshot().Held.hasAll(Range{1, p.Height})) { // A piece may be in any earlier block.
		return nil
	}
	saves, ctx := errgroup.WithContext(ctx)
	if !isHeld {
		saves.Go(func() error { return f.secureBlock(ctx, p) })
	}
	saves.Go(func() error {
		var blobs []packed
		for i, blob := range p.Blobs {
			blobs = append(blobs, packed{p.Height, i, blob.Commitment(), blob.Bytes()})
		}
		if isHeld {
			blobs = f.withoutHeld(ctx, p.Height, blobs)
		}
		return f.storeBlobs(ctx, len(p.Blobs) > 1, blobs...)
	})
	return saves.Wait()
}

// withoutHeld leaves out the pieces that the held blocks just before their manifest list. A second copy would stay for good.
func (f filler) withoutHeld(ctx context.Context, height uint64, pieces []packed) []packed {
	isUnknown := func(piece packed) bool { return f.packer.holding(piece, true) == nil }
	for h := height; height-h < piecesSought && slices.ContainsFunc(pieces, isUnknown) && f.isHeld(h); h-- {
		blocks, _ := f.unresolved(ctx, h)
		if len(blocks) != 1 { // One of two has been given up.
			break
		}
		for _, listed := range blocks[0].Proof.Blobs {
			pieces = slices.DeleteFunc(pieces, func(piece packed) bool { return piece.commitment == listed.Commitment })
		}
	}
	return pieces
}

func (f filler) storeBlobs(ctx context.Context, arePieces bool, blobs ...packed) (err error) {
	packs := make([]*pack, len(blobs))
	for i, blob := range blobs {
		if packs[i], err = f.packer.add(ctx, blob, arePieces); err != nil {
			return err
		}
	}
	return f.packer.await(ctx, packs)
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
		manifest, err := f.download(ctx, &run{}, p.Commitment)
		if err != nil {
			return err
		} else if err := f.storeBlobs(ctx, false, packed{p.Height, len(p.Blobs), p.Commitment, manifest}); err != nil {
			return err
		}
	}
	if err := f.written.once(ctx, blocks[0].Hash(), func() error { return f.savePosted(ctx, blocks) }); err != nil {
		return err
	}
	f.ahead.add(blocks[0].Certificate().Era, p.Height, f.standing().Through)
	return nil
}

// posted is a [draft] of the blocks that posts have saved in one segment. They take turns, and each put has all that have come by then.
// So however many posts there are, they make one request at a time, and leave one part.
type posted struct {
	heights Range
	data    []byte // under the archive's mutex

	turn  chan struct{} // has a value while a post uses the rest
	key   string
	saved int // how much of the data
}

// enlist adds a part to the draft for a height, and returns how long that is then.
func (a *Archive) enlist(height uint64, part []byte) (*posted, int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := &a.posted[height/segmentHeights%uint64(len(a.posted))]
	if *d == nil || (*d).heights != segmentOf(height) || len((*d).data) > maxSegment/2 {
		*d = &posted{heights: segmentOf(height), turn: make(chan struct{}, 1)}
	}
	(*d).data = append((*d).data, part...)
	return *d, len((*d).data)
}

// savePosted takes a post's block, and any that prove it.
func (f filler) savePosted(ctx context.Context, blocks []Block) (err error) {
	height := blocks[0].Header().Height
	d, end := f.enlist(height, encodePart(blocks, nil))
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if d.saved >= end || f.isHeld(height) {
		return nil
	} else if err := f.verify(ctx); err != nil || f.isHeld(height) {
		return err
	}
	f.mu.Lock()
	data := d.data
	f.mu.Unlock()
	if d.key, err = f.partsOf(height).write(ctx, d.key, data); err == nil {
		d.saved = len(data)
	}
	return err
}

// isHeld is false while the progress is that of a branch which may have been given up.
func (f filler) isHeld(height uint64) bool {
	p := f.snapshot()
	return p.Era == f.client.Era() && p.Held.has(height)
}
