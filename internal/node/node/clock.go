package node

import (
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

// sharedClock gives the loop and the API one [clock.Clock], fed by the machine's clocks.
type sharedClock struct {
	mu    sync.Mutex
	clock *clock.Clock
}

func newSharedClock(g *chain.Genesis) *sharedClock {
	now := time.Now()
	return &sharedClock{clock: clock.New(g, now, chain.TimeOf(now))}
}

func (c *sharedClock) read() clock.Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now() // It holds a reading of both clocks.
	return c.clock.Read(now, chain.TimeOf(now))
}

func (c *sharedClock) committed(h *chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock.Committed(time.Now(), h.Time)
}
