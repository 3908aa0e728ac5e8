package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/limit"
)

// What has failed is tried again after firstPause, and then ever less often.
const firstPause, longestPause = time.Second, 10 * time.Minute

// restsPerAttempt is how many times its own duration passes after a long attempt that achieved nothing.
const restsPerAttempt = 20

// Run keeps the archive up to date until ctx ends. One worker follows the chain from its latest block, so no failure ever holds
// up new blobs: it leaves a gap instead. A second fills gaps from the nodes, and a third from objects that the store turns out to have.
// The others find the gaps that the progress does not know of, and save them.
func (a *Archive) Run(ctx context.Context, isMoving func() bool) {
	a.persist(ctx, a.loadProgress)
	f, c := filler{Archive: a}, checker{a}
	c.findTip(ctx)
	var workers sync.WaitGroup
	workers.Go(func() {
		a.persist(ctx, func(ctx context.Context) error { return a.update(ctx, nil) }) // shows that the store takes writes
		a.persist(ctx, f.follow)
	})
	workers.Go(func() { a.whileGaps(ctx, f.fetchGaps) })
	workers.Go(func() { a.whileGaps(ctx, c.recheckGaps) })
	workers.Go(func() { a.persist(ctx, a.findAhead) })
	workers.Go(func() { c.sweep(ctx) })
	workers.Go(func() { c.doubtWindow(ctx) })
	workers.Go(func() { a.saveChanges(ctx) })
	workers.Go(func() { (&rescuer{filler: f, isMoving: isMoving}).run(ctx) })
	workers.Wait()
}

// persist repeats some work until it succeeds or ctx ends.
func (a *Archive) persist(ctx context.Context, work func(context.Context) error) {
	var logged time.Time
	for ; ctx.Err() == nil; sleep(ctx, firstPause, nil) {
		err := work(ctx)
		if err == nil {
			return
		}
		if ctx.Err() == nil && time.Since(logged) >= time.Minute {
			a.log.Warn("the archive is not following the chain; trying again", "err", err)
			logged = time.Now()
		}
	}
}

// whileGaps makes an attempt at the gaps whenever one appears, and again while any is left.
func (a *Archive) whileGaps(ctx context.Context, attempt func(context.Context)) {
	var pauses limit.Backoff
	for ctx.Err() == nil {
		before, newGap := a.watchGaps()
		began := time.Now()
		if len(before) > 0 {
			attempt(ctx)
		}
		var rest time.Duration
		if !slices.Equal(before, a.snapshot().gaps()) {
			pauses = limit.Backoff{}
		} else if took := time.Since(began); took > longestPause/2 { // A vast gap that is there for good must not keep the store busy.
			rest = min(restsPerAttempt*took, a.client.Genesis().CharterInForce().Retention.Duration/restsPerAttempt)
		}
		if sleep(ctx, max(rest, pauses.Next(firstPause, longestPause)), newGap) {
			pauses = limit.Backoff{}
		}
	}
}

// sleep reports whether it was woken.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}
