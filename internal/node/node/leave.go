package node

import (
	"context"
	"time"
)

// leavePatience is how long a node that is told to stop goes on for the sake of others.
const leavePatience = 5 * time.Second

// outlast returns a context that ends once a node that is told to stop has finished its turn and its waiting posts.
// It takes no new posts meanwhile. To stop at once would be as safe, but would cost the chain a round, and those clients a retry.
func (n *node) outlast(told context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(told))
	forget := context.AfterFunc(told, func() {
		defer cancel()
		n.view.leaving.Store(true)
		patience, end := context.WithTimeout(ctx, leavePatience)
		defer end()
		for look := time.Tick(10 * time.Millisecond); n.isAwaited(); {
			select {
			case <-look:
			case <-patience.Done():
				return
			}
		}
	})
	return ctx, func() { forget(); cancel() }
}

// isAwaited reports whether a client or the chain is waiting for something that this node can still do.
func (n *node) isAwaited() bool {
	s := n.view.status()
	return s.CannotCommit == "" && (s.HasTurn || n.view.waitingPosts.Load() > 0)
}
