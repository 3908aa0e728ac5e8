package archive

import (
	"context"
	"time"
)

// A request is overdue after overdueAfter, or after overdueFactor times as long as the last one took if that is more.
const overdueAfter, overdueFactor = time.Second, 3

// hedged makes a request that many readers may wait for. If that is overdue it may be lost, so it is made once more, and the first success counts.
// The repeat is dropped when it is overdue too, so it takes little of a slow link from a large object.
func hedged[T any](ctx context.Context, s *shelf, request func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 2)
	try := func(ctx context.Context) (o outcome) {
		began := time.Now()
		if o.value, o.err = request(ctx); o.err == nil {
			s.latency.Store(int64(time.Since(began)))
		}
		return o
	}
	patience := max(overdueAfter, overdueFactor*time.Duration(s.latency.Load()))
	go func() { outcomes <- try(ctx) }()
	defer time.AfterFunc(patience, func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if o := try(ctx); o.err == nil {
			outcomes <- o
		}
	}).Stop()
	o := <-outcomes
	return o.value, o.err
}
