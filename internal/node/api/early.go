package api

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A follower answers from certified headers before it has their blocks: receipts, paths, headers, testimonies and single blobs.
// Its height, its events and its latest block still wait for the store, and so does every final refusal.

// Early is the certified headers above a follower's tip. No method blocks.
type Early interface {
	// Run returns them. It has a header before any receipt of that is given, and keeps it until the store has its block.
	Run() ahead.Run
	// NextHeader returns a channel that is closed once there is another.
	NextHeader() <-chan struct{}
	// Seek has the headers through a height asked for.
	Seek(height uint64)
	// Fetch has blobs of those headers asked for, and sends the first to the channel if it comes.
	Fetch(places ...store.Placement) <-chan chain.Blob
}

// noEarly is a node whose head is its tip.
type noEarly struct{}

func (noEarly) Run() ahead.Run                             { return nil }
func (noEarly) NextHeader() <-chan struct{}                { return nil }
func (noEarly) Seek(uint64)                                {}
func (noEarly) Fetch(...store.Placement) <-chan chain.Blob { return nil }

// currency is how far a node is shown to have all that had been committed when a request came.
type currency int

const (
	unconfirmed currency = iota
	hasHeaders           // and so the charter and the registry in force
	hasBlocks            // too, which a final refusal needs
)

// keepsUp reports whether a node is live, or lacks only blobs that are on their way.
func keepsUp(status client.Status) bool {
	return status.State.IsAtTip() || status.State == client.Syncing && status.CertifiedHeight > 0
}

// awaitHeader is [server.awaitCommit] for an answer that needs only the certified header, and single blobs.
func (s *server) awaitHeader(ctx context.Context, height uint64) error {
	if height > s.Store.Head().Height {
		s.Early.Seek(height)
	}
	return s.awaitBy(ctx, height, func(store.Bounds) uint64 { return s.Store.Head().Height })
}

// awaitHeaderOf is the same for [server.awaitHeight].
func (s *server) awaitHeaderOf(ctx context.Context, height uint64) error {
	if err := s.awaitHeader(ctx, height); err != nil {
		return err
	}
	return s.mayAnswer(ctx, byHeight)
}

// awaitBlocks returns once the store has reached the present head. The request must hold no turn.
func (s *server) awaitBlocks(ctx context.Context) error {
	for head := s.Store.Head().Height; ; {
		commit := s.Backend.NextCommit()
		if s.Store.Bounds().Tip.Height >= head {
			return nil
		}
		select {
		case <-commit:
		case <-ctx.Done():
			return s.cannotKnow()
		}
	}
}

// answered is the highest block of which a post has had a receipt.
type answered struct{ atomic.Uint64 }

func (a *answered) note(receipts []chain.Receipt) {
	for _, r := range receipts {
		for known := a.Load(); known < r.Height && !a.CompareAndSwap(known, r.Height); {
			known = a.Load()
		}
	}
}

// awaitAnswered returns once the store has reached that block, or the node is no longer live. It is for a request that holds a turn.
func (s *server) awaitAnswered(ctx context.Context) error {
	height := s.answered.Load()
	if !s.Store.Lacks(height) {
		return nil
	}
	return s.await(ctx, nil, func(b store.Bounds, _ currency) (bool, error) {
		return b.Tip.Height >= height, s.mayAnswer(ctx, whileLive)
	})
}

// fetch waits for a blob whose block the store lacks. It returns the zero blob once the store has that block, whichever comes first.
func (s *server) fetch(ctx context.Context, place store.Placement) (none chain.Blob, _ error) {
	if !s.Store.Lacks(place.Height) {
		return none, nil
	}
	c, fetched := connectionOf(ctx), s.Early.Fetch(place)
	c.rest()
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	for {
		commit := s.Backend.NextCommit()
		if !s.Store.Lacks(place.Height) {
			return none, c.work()
		}
		select {
		case blob := <-fetched:
			return blob, c.work()
		case <-commit:
		case <-ctx.Done():
			return none, refuse(client.ErrUnavailable, "Block %d is committed, but this node has yet to get the blob. Ask again, or ask another node.", place.Height)
		}
	}
}

// prefetch has the blobs of one answer fetched side by side, as far as the store lacks them.
func (s *server) prefetch(places []store.Placement) {
	if len(places) > 1 && slices.ContainsFunc(places, func(p store.Placement) bool { return s.Store.Lacks(p.Height) }) {
		s.Early.Fetch(places...)
	}
}

// peek passes a blob's bytes to use, which must not keep them.
func (s *server) peek(ctx context.Context, place store.Placement, use func(data []byte, commitment chain.Hash) error) error {
	if blob, err := s.fetch(ctx, place); err != nil {
		return err
	} else if blob.Size() > 0 {
		return use(blob.Bytes(), blob.Commitment())
	}
	buf := buffers.Get().(*store.Buffer)
	defer buffers.Put(buf)
	data, commitment, err := s.Store.Peek(place.Height, place.Index, buf)
	if err != nil {
		return err
	}
	return use(data, commitment)
}
