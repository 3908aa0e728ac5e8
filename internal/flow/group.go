package flow

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Group is some requests in a window, which others may share. The first that fails ends the rest.
type Group struct {
	window   *Window
	ctx      context.Context
	requests *errgroup.Group
}

// Group returns an empty one.
func (w *Window) Group(ctx context.Context) *Group {
	g := &Group{window: w}
	g.requests, g.ctx = errgroup.WithContext(ctx)
	return g
}

// Go waits for room, and begins a request for an object of about some size.
func (g *Group) Go(size int, request func(context.Context) error) {
	leave, err := g.window.enter(g.ctx, size)
	g.requests.Go(func() error {
		if err == nil {
			err = request(g.ctx)
			leave(err == nil)
		}
		return err
	})
}

// Wait returns the first failure, once all requests have ended.
func (g *Group) Wait() error { return g.requests.Wait() }

// Ahead yields the results of read for the numbers below count, in order. It makes one call first, and then twice as many at once
// each time, up to most. So a loop that ends early has made under twice the calls that it needed. With a most of 1 it starts no goroutine.
func Ahead[T any](count, most int, read func(i int) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for first, atOnce := 0, 1; first < count; first, atOnce = first+atOnce, min(2*atOnce, most) {
			atOnce = min(atOnce, count-first)
			values, errs := make([]T, atOnce), make([]error, atOnce)
			var reads sync.WaitGroup
			for i := 1; i < atOnce; i++ {
				reads.Go(func() { values[i], errs[i] = read(first + i) })
			}
			values[0], errs[0] = read(first)
			reads.Wait()
			for i, value := range values {
				if !yield(value, errs[i]) {
					return
				}
			}
		}
	}
}
