package client

import (
	"context"
	"sync"
)

// errand is work that the calls under way share. It ends only with the last of them.
type errand struct {
	mu     sync.Mutex
	calls  int
	ctx    context.Context
	cancel context.CancelFunc
}

// join counts a call, and returns the context of the work.
func (e *errand) join(ctx context.Context) (_ context.Context, isFirst bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.calls++; e.calls == 1 {
		e.ctx, e.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	return e.ctx, e.calls == 1
}

func (e *errand) leave() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.calls--; e.calls == 0 {
		e.cancel()
	}
}
