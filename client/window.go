package client

import (
	"context"
	"iter"
	"time"
)

// A run of reads has firstPieces under way at first if it is of a payload, and never more than mostReads.
const firstPieces, mostReads = 6, 32

// window is how many reads of a run are under way at once. It grows while they are quick,
// so that round trips do not limit a fast link, and shrinks so that a slow one is not spread over many.
type window int

// inOrder yields what read returns for each number below count, and nothing after an error.
func inOrder[T any](ctx context.Context, w *window, count int, read func(context.Context, int) (T, error)) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
		took  time.Duration
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var running []chan result
		for i := range count {
			for next := i + len(running); next < count && len(running) < int(*w); next++ {
				done, began := make(chan result, 1), time.Now()
				running = append(running, done)
				go func() {
					value, err := read(ctx, next)
					done <- result{value, err, time.Since(began)}
				}()
			}
			r := <-running[0]
			if running = running[1:]; !yield(r.value, r.err) || r.err != nil {
				return
			}
			w.adjust(r.took, mostReads)
		}
	}
}

// adjust takes the time of a read.
func (w *window) adjust(took time.Duration, most window) {
	if took < crawlsAfter {
		*w = min(*w+1, most)
	} else if *w > firstPieces {
		*w--
	}
}
