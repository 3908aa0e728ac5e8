package api

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// For how many blocks a blob counts after its request has ended without it. There must be an
// end, because the API is not told if the queue drops a post that nobody waits for.
const (
	overdueBlocks = 48 // after a timeout: twice what a node's full queue takes
	heldBlocks    = 8  // after a stall, when the queue soon drops a post whose client does not return
)

// blocksLeftInQueue returns for how many blocks the blobs of a request that has ended so may stay in the queue.
func blocksLeftInQueue(ctx context.Context, err error) uint64 {
	switch {
	case errors.Is(err, ErrStalled):
		return heldBlocks
	case err != nil && ctx.Err() != nil:
		return overdueBlocks
	}
	return 0
}

// shares holds each token to its share, which bounds both the blobs in its open requests and its blobs in
// the queue. In the queue a blob counts once, so a retry after a timeout is not refused on its own account.
type shares struct {
	genesis *chain.Genesis
	store   *store.Store

	mu     sync.Mutex
	tokens map[string]*tokenLoad
}

type tokenLoad struct {
	open  int                      // blobs in open requests, or one for a body that is still unread
	blobs map[chain.BlobRef]queued // in the queue
}

// queued is a blob that was handed to the chain. The heights are those of the store's tip.
type queued struct {
	waiters    int
	postedAt   uint64
	staysUntil uint64 // though nobody waits for it
}

func newShares(g *chain.Genesis, s *store.Store) *shares {
	return &shares{genesis: g, store: s, tokens: map[string]*tokenLoad{}}
}

// forManifests returns the permit under which a token's manifests are counted. They have a share of their own, since they wait for pieces that need the other.
func (p permit) forManifests() permit {
	if p.holder != "" {
		p.holder += "/manifests"
	}
	return p
}

// open counts a post whose body is still unread. A permit without a token has no share to keep to.
func (s *shares) open(p permit) (release func(), err error) {
	if p.holder == "" {
		return func() {}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.tokens[p.holder]
	if u == nil {
		u = &tokenLoad{blobs: map[chain.BlobRef]queued{}}
		s.tokens[p.holder] = u
	}
	if u.open >= p.share {
		return nil, shareFull(p)
	}
	u.open++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		u.open--
	}, nil
}

// queue counts the blobs of an open post. They go on counting for as many blocks as release is given.
func (s *shares) queue(p permit, blobs []chain.Blob) (release func(blocks uint64), err error) {
	if p.holder == "" {
		return func(uint64) {}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	u, fresh := s.tokens[p.holder], 0
	if len(u.blobs)+len(blobs) > p.share {
		maps.DeleteFunc(u.blobs, s.hasLeft)
	}
	for _, blob := range blobs {
		if _, ok := u.blobs[blob.Ref(p.namespace)]; !ok && !s.isRepeat(blob.Ref(p.namespace)) {
			fresh++
		}
	}
	more := len(blobs) - 1 // open has counted the first.
	if u.open+more > p.share || fresh > 0 && len(u.blobs)+fresh > p.share {
		return nil, shareFull(p)
	}
	u.open += more
	for _, blob := range blobs {
		q, ok := u.blobs[blob.Ref(p.namespace)]
		if !ok || s.hasLeft(blob.Ref(p.namespace), q) {
			q = queued{postedAt: s.store.Bounds().Tip.Height}
		}
		q.waiters++
		u.blobs[blob.Ref(p.namespace)] = q
	}
	return func(blocks uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		u.open -= more
		for _, blob := range blobs {
			q := u.blobs[blob.Ref(p.namespace)]
			if q.waiters--; blocks > 0 {
				q.staysUntil = max(q.staysUntil, s.store.Bounds().Tip.Height+blocks)
			}
			if u.blobs[blob.Ref(p.namespace)] = q; q.waiters == 0 && q.staysUntil == 0 {
				delete(u.blobs, blob.Ref(p.namespace))
			}
		}
	}, nil
}

// isRepeat reports whether a blob will get its old receipt, and so needs no room in the queue.
func (s *shares) isRepeat(ref chain.BlobRef) bool {
	_, isRepeat, _ := repeated(s.genesis, s.store, ref)
	return isRepeat
}

// repeated returns where a blob was saved, if that is within the retry window.
func repeated(g *chain.Genesis, s *store.Store, ref chain.BlobRef) (store.Placement, bool, error) {
	tip := s.Bounds().Tip
	place, found, err := s.NewestOf(ref, tip.Height)
	return place, err == nil && found && g.CharterAt(place.Height).IsRepeat(tip.Elapsed, place.Elapsed), err
}

// hasLeft reports whether a blob no longer counts.
func (s *shares) hasLeft(ref chain.BlobRef, q queued) bool {
	switch {
	case q.waiters > 0:
		return false
	case s.store.Bounds().Tip.Height >= q.staysUntil:
		return true
	}
	place, found, err := s.store.NewestOf(ref, s.store.Bounds().Tip.Height)
	return err == nil && found && place.Height > q.postedAt
}

func shareFull(p permit) error {
	return refuse(client.ErrOverloaded, "This token may have %d blobs waiting at a time. Retry when some are committed.", p.share)
}
