package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

const (
	// inflowSpan is how far back the store's speed is measured. A read on a full link takes up to twice that, which must be less than attemptTimeout.
	inflowSpan = 1500 * time.Millisecond
	// leastInflow is how many bytes may be on their way whatever the speed, unless reads have timed out.
	leastInflow = firstReads * chain.MaxBlobSize
	// waryFor is how long after a timeout a slow read means a full link. At other times it may mean a distant store.
	waryFor = 30 * time.Second
	// smallBlob needs no pace, like a header: as many as can be read at once fit into leastInflow.
	smallBlob = leastInflow / maxAttempts
)

// inflow paces the blobs that all readers get from the store. It lets as many bytes be on their way as have arrived in the last
// inflowSpan. That doubles with each round trip until the link is full, and never spreads a slow link so thin that every read times out.
type inflow struct {
	line  *fair.Turns   // Its one turn is for the reader that comes next.
	freed chan struct{} // wakes that reader

	mu                sync.Mutex
	underWay, arrived int       // bytes
	least             int       // bytes that may be on their way whatever has arrived
	arrivals          []arrival // of which arrived is the sum, the oldest first
	lastArrival       time.Time
	lastTimeout       time.Time
}

type arrival struct {
	at    time.Time
	bytes int
}

func newInflow() *inflow {
	return &inflow{least: leastInflow, line: fair.NewTurns(1, 0), freed: make(chan struct{}, 1)}
}

// enter waits until a blob may be read, for as long as the store gives others theirs. It returns the deadline
// of the read, against which only the time without any arrival has counted. If ok, leave must be called once.
func (f *inflow) enter(ctx context.Context, payer fair.Client, bytes int, began time.Time) (deadline time.Time, ok bool) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		for left := attemptTimeout; left > 0 && ctx.Err() == nil; left = time.Until(f.deadline(began)) {
			monotonic.Sleep(ctx, left)
		}
		giveUp()
	}()
	turn := f.line.Take(ctx, payer, began.Add(time.Hour))
	if turn == nil {
		return deadline, false
	}
	defer turn.End()
	for !f.admit(bytes) {
		select {
		case <-f.freed:
		case <-ctx.Done():
			return deadline, false
		}
	}
	return f.deadline(began), true
}

func (f *inflow) deadline(began time.Time) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return began.Add(max(0, f.lastArrival.Sub(began)) + attemptTimeout)
}

func (f *inflow) admit(bytes int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; len(f.arrivals) > 0 && time.Since(f.arrivals[0].at) > inflowSpan; f.arrivals = f.arrivals[1:] {
		f.arrived -= f.arrivals[0].bytes
	}
	if f.underWay+bytes > max(f.arrived, f.least) {
		return false
	}
	f.underWay += bytes
	return true
}

// leave also adapts the least window. Another inflow may share the link, and if both stayed full, nothing would ever arrive in time again.
func (f *inflow) leave(bytes int, hasArrived bool, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isSlow := took > inflowSpan
	if isSlow && !hasArrived {
		f.lastTimeout = time.Now()
	}
	if isSlow && time.Since(f.lastTimeout) < waryFor {
		f.least = max(f.least-bytes, chain.MaxBlobSize)
	} else if hasArrived {
		f.least = min(f.least+bytes, leastInflow)
	}
	if f.underWay -= bytes; hasArrived {
		f.lastArrival = time.Now()
		f.arrivals, f.arrived = append(f.arrivals, arrival{f.lastArrival, bytes}), f.arrived+bytes
	}
	select {
	case f.freed <- struct{}{}:
	default:
	}
}
