package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstReadTimeout is after how long a reader first moves to another node. It doubles with each move.
	firstReadTimeout = 2 * time.Second
	// scanWidth is how many requests one scanner has open at most.
	scanWidth = 16
)

// readBack reads all the parts of a post that a node has just saved at a node of another
// region, and returns how long that took. It goes on for as long as [run.bePatient] allows.
func (r *run) readBack(ctx context.Context, savedAt string, parts []stored) Seconds {
	began, readers := r.now(), r.farFrom(savedAt)
	reading, cancel := r.bePatient(context.WithoutCancel(ctx))
	defer cancel()
	first := rand.IntN(len(readers))
	var unread atomic.Bool
	var all sync.WaitGroup
	for _, part := range parts {
		all.Go(func() {
			for i, timeout := first, firstReadTimeout; !r.read(reading, readers[i%len(readers)], part, timeout); i, timeout = i+1, min(2*timeout, patience) {
				if !sleep(reading, retryPause) || errors.Is(ctx.Err(), context.Canceled) {
					unread.Store(true)
					return
				}
			}
		})
	}
	if all.Wait(); unread.Load() {
		return Never
	}
	return r.now() - began
}

// farFrom returns the readers in other regions than a node's. For lack of any it returns the other readers, or else that node.
func (r *run) farFrom(name string) []*local {
	region := r.regionOf[name]
	for _, isNear := range []func(*local) bool{
		func(l *local) bool { return l.log.Region == region },
		func(l *local) bool { return l.log.Name == name },
	} {
		if far := slices.DeleteFunc(slices.Clone(r.readers), isNear); len(far) > 0 {
			return far
		}
	}
	return r.readers
}

// startScanners starts those that sit at this host's nodes. They are seated after the large rollup's node.
func (r *run) startScanners(ctx context.Context) {
	h := r.plan.Harbor
	for i := range h.Scanners {
		if node := r.readers[(i+1)%len(r.readers)]; h.Scan > 0 && slices.Contains(r.entries, node) {
			r.load.Go(func() { r.scan(ctx, node, h.Scan*h.Load*1e6/float64(h.Scanners)) })
		}
	}
}

// scan reads every blob by its place, from the oldest block to the newest and then again, at so many bytes a second if the node can.
func (r *run) scan(ctx context.Context, node *local, rate float64) {
	open := make(chan struct{}, scanWidth)
	for at, next := Seconds(0), 0; max(at, r.now()) < r.length && r.sleepUntil(ctx, at); {
		blob, place, ok := r.ledger.liveFrom(next)
		if !ok {
			at = r.now() + secondsOf(retryPause)
			continue
		}
		blob.byPlace, next, at = true, place+1, at+Seconds(float64(blob.size)/rate)
		open <- struct{}{}
		r.load.Go(func() {
			if r.read(ctx, node, blob, patience) {
				r.mu.Lock()
				r.record.Scanned += blob.size
				r.mu.Unlock()
			}
			<-open
		})
	}
}
