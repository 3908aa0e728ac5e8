package client

import (
	"context"
	"fmt"
	"time"
)

// introductionLasts bounds what frozen nodes can add to a first call.
const introductionLasts = time.Second

// awaitIntroduction keeps a new client from going by its first testimony alone, which a quorum of retired keys could give too.
// It returns once most nodes have shown their last block, and so their charters, or the others have had their time. That happens once.
func (c *Client) awaitIntroduction(ctx context.Context, began time.Time) error {
	for ever := time.Unix(0, 0); len(c.nodes) > 1 && !c.calendar.isIntroduced.Load(); {
		s, changed := c.calendar.standingOf(ever)
		left := introductionLasts - time.Since(began)
		if s.mostShown || s.allHeard || left <= 0 {
			c.calendar.isIntroduced.Store(true)
			break
		}
		select {
		case <-changed:
		case <-time.After(left):
		case <-ctx.Done():
			return fmt.Errorf("most nodes have yet to show their last block: %w", ctx.Err())
		}
	}
	return nil
}
