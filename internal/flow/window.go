// Package flow makes many requests to a server at once, so that its distance does not limit their rate.
// A [Window] finds how many the server and its link take, a [Group] runs requests through one, and [Ahead] gives their results in order.
package flow

import (
	"context"
	"sync"
	"time"
)

const (
	// mostBytes bounds the memory of one window's requests.
	mostBytes = 32 << 20
	// overhead is what a request weighs besides its object, in bytes.
	overhead = 1 << 10
	// queued is how many times as long as the quickest request one takes that has waited in a queue.
	queued = 3
)

// Limits bound a [Window].
type Limits struct {
	// Least requests may be under way however slow they are, since the delay may be this process's own. Most is the upper bound.
	Least, Most int
	// A request that takes up to Quick widens the window, and one that takes over Slow narrows it. In between, the quickest so far decides.
	// Of two windows on a full link, the one with the longer times gets the link.
	Quick, Slow time.Duration
}

// Window bounds the bytes of the requests that are under way. While it is in use, it doubles with each round trip in which they are quick,
// and halves with each in which they are slow. It is safe for concurrent use, and requests enter in the order in which they came.
type Window struct {
	limits Limits
	line   chan struct{} // has a value while the request that comes next waits
	freed  chan struct{} // wakes that request

	mu           sync.Mutex
	count, bytes int // under way
	size         int // in bytes
	quickest     time.Duration
}

// NewWindow begins at the least number of requests.
func NewWindow(l Limits) *Window {
	return &Window{limits: l, line: make(chan struct{}, 1), freed: make(chan struct{}, 1), quickest: l.Slow}
}

// enter waits for room for an object of some size. Unless ctx ends first, leave must be called once.
func (w *Window) enter(ctx context.Context, size int) (leave func(hasSucceeded bool), _ error) {
	select {
	case w.line <- struct{}{}:
		defer func() { <-w.line }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for weight := size + overhead; ctx.Err() == nil; {
		if load, ok := w.admit(weight); ok {
			began := time.Now()
			return func(hasSucceeded bool) { w.leave(weight, load, time.Since(began), hasSucceeded) }, nil
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// admit returns the bytes that are under way then.
func (w *Window) admit(weight int) (load int, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count >= w.limits.Least && (w.count >= w.limits.Most || w.bytes+weight > w.size) {
		return 0, false
	}
	w.count, w.bytes = w.count+1, w.bytes+weight
	return w.bytes, true
}

func (w *Window) leave(weight, load int, took time.Duration, hasSucceeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	load = max(load, w.bytes)
	if hasSucceeded {
		w.quickest = min(w.quickest, took)
	}
	if took > min(max(queued*w.quickest, w.limits.Quick), w.limits.Slow) {
		if w.size = max(0, min(w.size, load)-weight/2); w.size < w.limits.Least*weight { // So few make no queue: the server has become slower.
			w.quickest += (took - w.quickest) / 8
		}
	} else if hasSucceeded && 2*load >= w.size {
		w.size = min(max(w.size, load)+weight, mostBytes)
	}
	w.count, w.bytes = w.count-1, w.bytes-weight
	select {
	case w.freed <- struct{}{}:
	default:
	}
}
