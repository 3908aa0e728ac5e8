package proxy

import (
	"iter"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

const (
	// blocksAhead is how many of the archive's blocks a listener reads at once.
	blocksAhead = 32
	// Blocks that are read ahead count an entry of about 100 bytes for each blob and trace, and headerEntries for themselves.
	// Each listener may hold ownEntries, and all those of a namespace sharedEntries more.
	headerEntries, ownEntries, sharedEntries = 12, blocksAhead * 16, 1 << 18
)

// readAhead counts what the listeners of a namespace have read and not yet been given. One that does not read holds that until it is dropped.
type readAhead struct{ shared atomic.Int64 }

// blocks yields so many blocks in order. One for which there is no room is read again when its turn comes.
func (all *readAhead) blocks(count int, read func(i int) (archive.Block, error)) iter.Seq2[archive.Block, error] {
	return func(yield func(archive.Block, error) bool) {
		held, next := &holding{all: all}, 0
		defer func() { held.add(-held.entries) }()
		for early, err := range flow.Ahead(count, blocksAhead, func(i int) (*archive.Block, error) {
			if block, err := read(i); err != nil || held.add(entriesOf(block)) {
				return &block, err
			}
			return nil, nil
		}) {
			var block archive.Block
			if early == nil {
				block, err = read(next)
			} else if block = *early; err == nil {
				held.add(-entriesOf(block))
			}
			if next++; !yield(block, err) {
				return
			}
		}
	}
}

func entriesOf(b archive.Block) int64 {
	return int64(headerEntries + len(b.Proof.Blobs) + len(b.Traces))
}

// holding is one listener's part of a [readAhead].
type holding struct {
	all *readAhead

	mu      sync.Mutex
	entries int64
}

// add reports whether there is room for some entries, and then counts them.
func (h *holding) add(entries int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	more := max(0, h.entries+entries-ownEntries) - max(0, h.entries-ownEntries)
	if h.all.shared.Add(more) > sharedEntries && more > 0 {
		h.all.shared.Add(-more)
		return false
	}
	h.entries += entries
	return true
}
