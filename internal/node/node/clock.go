package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

// awaitMonotonicClock reports whether the node can measure time, which it waits for until ctx ends.
func awaitMonotonicClock(ctx context.Context, log *slog.Logger) bool {
	if !monotonic.Ready() {
		log.Error("this machine's clock is more than a century ahead, where Go cannot measure time; the node starts once it is set right", "date", time.Now().UTC())
	}
	for !monotonic.Ready() {
		if !sleep(ctx, choreInterval) {
			return false
		}
	}
	return true
}

// sharedClock gives the loop and the API one [clock.Clock], fed by the machine's clocks.
type sharedClock struct {
	mu    sync.Mutex
	clock *clock.Clock
}

func newSharedClock(g *chain.Genesis) *sharedClock {
	return &sharedClock{clock: clock.New(g, monotonic.Now(), chain.TimeOf(time.Now().UTC()))}
}

func (c *sharedClock) read() clock.Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock.Read(monotonic.Now(), chain.TimeOf(time.Now().UTC()))
}

func (c *sharedClock) committed(h *chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock.Committed(monotonic.Now(), h.Time)
}
