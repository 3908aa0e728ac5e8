package archive

import (
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// mostWalks is enough for all pieces of 32 of the largest payloads.
const mostWalks = 4096

// walks remembers how far back each search for a payload's piece has come.
type walks struct {
	mu   sync.Mutex
	last map[piece]walkStep
}

// piece is a blob that the manifest at a height lists.
type piece struct {
	height     uint64
	commitment chain.Hash
}

// walkStep is a segment that lacks a piece, as do all between it and the manifest.
type walkStep struct {
	height uint64
	newest *chain.Header // of the segment, or nil if it is missing
	oldest time.Duration // the block time before which the piece cannot be
}

func (w *walks) get(p piece) (_ walkStep, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	step, found := w.last[p]
	return step, found
}

func (w *walks) set(p piece, step walkStep) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, isKnown := w.last[p]; w.last == nil || !isKnown && len(w.last) >= mostWalks {
		w.last = map[piece]walkStep{}
	}
	w.last[p] = step
}

func (w *walks) forget(p piece) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.last, p)
}
