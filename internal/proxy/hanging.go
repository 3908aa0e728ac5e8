package proxy

import (
	"sync"

	"github.com/barge-chain/barge/chain"
)

// mostHanging bounds the memory of [hangingBlobs].
const mostHanging = 1 << 14

// hangingBlobs are those whose last read from the store has failed slowly. Such a read holds its place in an [inflow] and brings
// nothing, and rollups ask again at once. So they have an inflow of their own, in which no other blob waits for them.
type hangingBlobs struct {
	inflow *inflow

	mu    sync.Mutex
	blobs map[chain.Hash]bool
}

func newHanging() *hangingBlobs {
	return &hangingBlobs{inflow: newInflow(), blobs: map[chain.Hash]bool{}}
}

func (h *hangingBlobs) has(blob chain.Hash) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.blobs[blob]
}

func (h *hangingBlobs) add(blob chain.Hash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.blobs) >= mostHanging {
		clear(h.blobs)
	}
	h.blobs[blob] = true
}

func (h *hangingBlobs) remove(blob chain.Hash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.blobs, blob)
}
