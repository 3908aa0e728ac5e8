package client

import (
	"context"
	"time"

	"github.com/barge-chain/barge/chain"
)

// vouched returns the receipt of a payload that a call has read, without its place unless a testimony covers that.
// The bytes are right on any branch, so the call waits no longer for one than a healthy chain would take, and not at all in a stall.
func (c *Client) vouched(ctx context.Context, began time.Time, located locatedPayload) chain.PayloadReceipt {
	receipt := located.receipt
	if c.isCurrent(located.block) && (!c.allowStale || c.hasHeardMost(beginningOf(ctx, began))) {
		return receipt
	}
	ctx, cancel := context.WithTimeout(ctx, max(lookAfter, c.hedgeAfter-time.Since(began)))
	defer cancel()
	go func() {
		if s, err := c.nodes[c.preferred.Load()].Status(ctx); err == nil && (s.CannotCommit != "" || s.State == Stalled) {
			cancel()
		}
	}()
	if c.CheckKept(ctx, located.block) != nil {
		receipt.Height, receipt.ExpiresAt = 0, 0
	}
	return receipt
}

// hasHeardMost reports whether a call that began at a time has what a stale read by height waits for.
func (c *Client) hasHeardMost(began time.Time) bool {
	s, _ := c.calendar.standingOf(began)
	return len(c.nodes) == 1 || s.isSettled || s.mostShown
}
