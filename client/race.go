package client

import (
	"context"
	"time"
)

// No status shows that a node is slow. So a read that has waited for [lookAfter] is also sent to a second node, and the client moves
// to whichever answers first. Only one read in each raceEvery is, since all of them wait when the client is far away or the nodes are busy.
// If the second node wins by far, the other reads follow it at once.
const raceEvery = time.Second

// awaitsKey is in the context of a read that may be waiting for the chain, and so says nothing of its node.
type awaitsKey struct{}

// readOf returns the context for a read of the block at a height.
func (c *calendar) readOf(ctx context.Context, height uint64) context.Context {
	if !c.hasSeen(height) {
		return context.WithValue(ctx, awaitsKey{}, true)
	}
	return ctx
}

// hasSeen reports whether any node has shown that the chain has reached a height.
func (c *calendar) hasSeen(height uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.highest.IsZero() && height <= c.highest.Header().Height
}

// races reports whether a call's only attempt is to get a rival, whose turn it then is.
func (c *call) races() bool {
	for i := range c.candidates {
		if w := c.candidates[i].wait; w != nil && c.mayRace && time.Since(w.began) >= lookAfter && c.candidates[i].lack.Load() == nil {
			rival, ok := c.client.watch.race(w, c.client.entries)
			if ok {
				c.next = rival
			}
			return ok
		}
	}
	return false
}

// race returns the node to which a slow read is to be sent too. Each of the others gets its turn.
func (w *watch) race(slow *wait, nodes int) (rival int, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if won := w.copies[0].winner; won.node != slow.node && won.hasOutrun(slow) {
		return won.node, true
	} else if nodes < 2 || time.Since(w.racedAt) < raceEvery || time.Since(w.crawledAt) < crawlMemory { // The link may be full.
		return 0, false
	}
	w.racedAt, w.races = time.Now(), w.races+1
	return (slow.node + 1 + (w.races-1)%(nodes-1)) % nodes, true
}

// hasOutrun reports whether another node than the client's has answered in half the time that an attempt has waited.
func (won winner) hasOutrun(w *wait) bool {
	return won.ended.After(w.began) && won.node != w.preferred && time.Since(w.began) >= 2*won.ended.Sub(won.began)
}
