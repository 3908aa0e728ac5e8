package proxy

import (
	"context"
	"errors"
	"sync"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// feedBlocks is how many of the latest blocks a feed keeps. The archive has the earlier ones, unless it lags.
const feedBlocks = 32

// feeds gives all listeners of a namespace one stream from the nodes. So they cost the nodes, and the posts that wait there, no more than one does.
type feeds struct {
	mu      sync.Mutex
	current *feed     // nil while nobody listens
	ahead   readAhead // of the blocks before those
}

// feed is one stream of blocks from the latest on. It waits for no listener.
type feed struct {
	stop      context.CancelFunc
	listeners int // under the mutex of its [feeds]

	mu      sync.Mutex
	blocks  []archive.Block // consecutive
	failure error           // that has ended it
	changed chan struct{}   // is closed and replaced when either of those changes
}

// joinFeed returns a feed that runs until it fails, or all listeners have left.
func (b backend) joinFeed() (_ *feed, leave func()) {
	all := b.feeds[b.namespace]
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.current == nil || all.current.look().failure != nil {
		ctx, stop := context.WithCancel(context.Background())
		all.current = &feed{stop: stop, changed: make(chan struct{})}
		go all.current.run(ctx, b)
	}
	f := all.current
	f.listeners++
	return f, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if f.listeners--; f.listeners == 0 {
			if f.stop(); all.current == f {
				all.current = nil
			}
		}
	}
}

func (f *feed) run(ctx context.Context, b backend) {
	for s, err := range b.client.Sections(ctx, b.namespace, 0) {
		if err != nil && ctx.Err() == nil && !errors.Is(err, client.ErrGivenUp) {
			b.warn("a stream of blocks has failed", err)
		}
		f.mu.Lock()
		if f.failure = err; err == nil {
			f.blocks = append(f.blocks[max(0, len(f.blocks)+1-feedBlocks):], archive.Block{Section: s})
		}
		close(f.changed)
		f.changed = make(chan struct{})
		f.mu.Unlock()
	}
}

// feedState is a feed at one moment. Its blocks must not be changed.
type feedState struct {
	blocks  []archive.Block
	failure error
	changed <-chan struct{}
}

func (f *feed) look() feedState {
	f.mu.Lock()
	defer f.mu.Unlock()
	return feedState{f.blocks, f.failure, f.changed}
}

// passed returns the last height that is below the feed's blocks, or zero if it has none.
func (s feedState) passed() uint64 {
	if len(s.blocks) == 0 {
		return 0
	}
	return s.blocks[0].Header().Height - 1
}

func (s feedState) at(height uint64) (_ archive.Block, found bool) {
	if i := height - s.passed() - 1; i < uint64(len(s.blocks)) {
		return s.blocks[i], true
	}
	return archive.Block{}, false
}
