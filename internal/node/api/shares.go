package api

import (
	"sync"

	"github.com/barge-chain/barge/client"
)

// shares counts the blobs that each token has waiting at this node.
type shares struct {
	mu      sync.Mutex
	waiting map[string]int
}

func newShares() *shares { return &shares{waiting: map[string]int{}} }

// take counts more blobs for a permit's holder, unless that would pass its share.
func (s *shares) take(p permit, blobs int) (release func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[p.holder]+blobs > p.share {
		return nil, refuse(client.ErrOverloaded, "This token may have %d blobs waiting at a time. Retry when some are committed.", p.share)
	}
	s.waiting[p.holder] += blobs
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.waiting[p.holder] -= blobs; s.waiting[p.holder] == 0 {
			delete(s.waiting, p.holder)
		}
	}, nil
}
