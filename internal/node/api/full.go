package api

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// mostFull bounds how many senders a [fullQueues] remembers.
const mostFull = 4096

// Refused posts are asked to return perRetry apart, and as much more for each full blob, but within longestRetry.
const perRetry, longestRetry = time.Millisecond, 8 * time.Second

// fullQueues remembers whom the node's pool has refused since the last block. Only a block makes room there,
// so until the next one their posts of that size or more are refused before they are read and hashed.
type fullQueues struct {
	mu        sync.Mutex
	height    uint64
	least     map[poster]int // the size of the smallest post that was refused
	previous  map[poster]int // the same for the height before
	stalledAt time.Time
	retries   limit.Bucket // the time that has been handed out to refused posts
}

type poster struct {
	namespace chain.Namespace
	author    chain.PublicKey // zero if the node signs
}

// note takes the pool's answer to a post of some size, which it was given at a height.
func (f *fullQueues) note(p permit, height uint64, size int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, ErrStalled) {
		f.stalledAt = monotonic.Now()
	}
	if !errors.Is(err, client.ErrOverloaded) || height < f.height {
		return
	}
	if height > f.height || f.least == nil {
		if f.previous = nil; height == f.height+1 {
			f.previous = f.least
		}
		f.height, f.least = height, map[poster]int{}
	}
	from := poster{p.namespace, p.signed.Author()}
	if least, known := f.least[from]; known && size < least || !known && len(f.least) < mostFull {
		f.least[from] = size
	}
}

// refuses reports whether the pool would refuse a new post at a height. After a stall
// only the pool can tell, since a post that it has sent away takes the room of younger ones.
func (f *fullQueues) refuses(p permit, height uint64, size int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	least, known := f.least[poster{p.namespace, p.signed.Author()}]
	return known && height == f.height && size >= least && !f.followsStall()
}

// refusesPayload reports whether the pool has refused a sender at a height or the one before. The room that
// a block makes is then left to the payloads that have begun, or more and more would begin and none would end.
func (f *fullQueues) refusesPayload(p permit, height uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	from := poster{p.namespace, p.signed.Author()}
	return (f.least[from] > 0 && height <= f.height+1 || f.previous[from] > 0 && height == f.height) && !f.followsStall()
}

func (f *fullQueues) followsStall() bool {
	return !f.stalledAt.IsZero() && time.Since(f.stalledAt) <= timing.LongestBacklog
}

// retryAfter returns in how many seconds a post of some size is to return, so that all the refused ones together take a small part of a processor.
func (f *fullQueues) retryAfter(size int64) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := monotonic.Now()
	if !f.retries.Take(now, perRetry*time.Duration(1+min(size, keptAliveBytes)/chain.MaxBlobSize), longestRetry) {
		return 1 + rand.IntN(int(longestRetry/time.Second)) // Or they would all return together.
	}
	return max(1, int(f.retries.Spent(now).Round(time.Second)/time.Second))
}
