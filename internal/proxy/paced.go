package proxy

import (
	"context"
	"time"
)

const (
	// firstReads of a call's blobs are under way at once.
	firstReads = 8
	// mostReads leaves other callers half of the turns. The [inflow] bounds the bytes.
	mostReads = maxAttempts / 2
)

// paced calls read for each number below count, until one fails. It makes more calls at once while they are quick, and fewer
// when they are slow. So round trips do not limit a fast link, and a slow one is not spread so thin that every read times out.
func paced(ctx context.Context, count int, read func(context.Context, int) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		err  error
		took time.Duration
	}
	outcomes, window := make(chan outcome), firstReads
	for next, running := 0, 0; running > 0 || next < count && err == nil; running-- {
		for ; next < count && running < window && err == nil; next, running = next+1, running+1 {
			go func(i int, began time.Time) {
				err := read(ctx, i)
				outcomes <- outcome{err, time.Since(began)}
			}(next, time.Now())
		}
		switch o := <-outcomes; {
		case o.err != nil && err == nil:
			err = o.err
			cancel()
		case o.took < readTimeout/3:
			window = min(window+1, mostReads)
		default:
			window = max(window-1, firstReads/2)
		}
	}
	return err
}
