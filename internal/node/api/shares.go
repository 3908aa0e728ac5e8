package api

import (
	"errors"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// shares holds each token to its share, which bounds both the blobs in its open requests and its blobs in
// the queue. In the queue a blob counts once, so a retry after a timeout is not refused on its own account.
type shares struct {
	genesis *chain.Genesis
	store   *ahead.Store

	mu     sync.Mutex
	tokens map[string]*tokenLoad
}

type tokenLoad struct {
	open  int                   // blobs in open requests, or one for a body that is still unread
	blobs map[chain.BlobRef]int // in the queue, and for how many requests
}

func newShares(g *chain.Genesis, s *ahead.Store) *shares {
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
		u = &tokenLoad{blobs: map[chain.BlobRef]int{}}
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

// queue counts the blobs of an open post, until its request ends.
func (s *shares) queue(p permit, blobs []chain.Blob) (release func(), err error) {
	if p.holder == "" {
		return func() {}, nil
	}
	refs := pool.Refs(p.namespace, blobs)
	unsaved := slices.DeleteFunc(slices.Clone(refs), s.isRepeat) // Not under the lock, for which the node's loop may wait.
	s.mu.Lock()
	defer s.mu.Unlock()
	u, fresh := s.tokens[p.holder], 0
	for _, ref := range unsaved {
		if u.blobs[ref] == 0 {
			fresh++
		}
	}
	more := len(blobs) - 1 // open has counted the first.
	if u.open+more > p.share || fresh > 0 && len(u.blobs)+fresh > p.share {
		return nil, shareFull(p)
	}
	u.open += more
	u.count(refs, 1)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		u.open -= more
		u.count(refs, -1)
	}, nil
}

// keep goes on counting the blobs of a queued post until the pool releases them, which may be after its request has ended.
func (s *shares) keep(p permit, blobs []chain.Blob) (released func()) {
	if p.holder == "" {
		return nil
	}
	refs := pool.Refs(p.namespace, blobs)
	count := func(sign int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tokens[p.holder].count(refs, sign)
	}
	count(1)
	return func() { count(-1) }
}

// count counts blobs in, with a sign of 1, or out, with -1.
func (u *tokenLoad) count(refs []chain.BlobRef, sign int) {
	for _, ref := range refs {
		if u.blobs[ref] += sign; u.blobs[ref] == 0 {
			delete(u.blobs, ref)
		}
	}
}

// isRepeat reports whether a blob will get its old receipt, and so needs no room in the queue.
func (s *shares) isRepeat(ref chain.BlobRef) bool {
	_, isRepeat, _ := repeated(s.genesis, s.store, ref)
	return isRepeat
}

// repeated returns where a blob was saved, if that is within the retry window. Only the position can say that of a record or an opening.
func repeated(g *chain.Genesis, s *ahead.Store, ref chain.BlobRef) (store.Placement, bool, error) {
	if ref.IsOrdered() {
		return store.Placement{}, false, nil
	}
	tip := s.Head()
	place, found, err := s.NewestOf(ref, tip.Height)
	if errors.Is(err, store.ErrUnlinked) { // The headers of the retry window are never missing.
		return place, false, nil
	}
	return place, err == nil && found && g.CharterAt(place.Height).IsRepeat(tip.Elapsed, place.Elapsed), err
}

func shareFull(p permit) error {
	return refuse(client.ErrOverloaded, "This token may have %d blobs waiting at a time. Retry when some are committed.", p.share)
}
