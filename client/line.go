package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/barge-chain/barge/chain"
)

const (
	// A [Line] lets from leastBegun to mostBegun bytes of one namespace's payloads begin. A node on a gigabit chain has memory for 280 MiB.
	leastBegun, mostBegun = 8 * chain.MaxPayloadSize, 14 * chain.MaxPayloadSize
	// quickPayload is longer than a payload takes on a busy chain if it waits in no queue, and well within the life of its signatures.
	quickPayload = 5 * time.Second
)

// Line makes a sender's payloads begin in order, and only a few at a time in each namespace. Its zero value is ready for use.
//
// A node cannot tell which signed pieces belong together. If it is sent more than it has room for, it takes
// some pieces of every payload, and the chain is busy with many payloads without finishing any.
type Line struct {
	mu    sync.Mutex
	lanes map[chain.Namespace]*lane
}

type lane struct {
	room     *semaphore.Weighted
	closed   int64 // of that room
	payloads int   // that have begun or wait to
}

// enter waits until a payload of some size may begin. leave must be called when it has ended, and also after an error.
func (l *Line) enter(ctx context.Context, ns chain.Namespace, size int) (leave func(isSaved bool), err error) {
	if l == nil {
		return func(bool) {}, nil
	}
	lane, weight := l.join(ns), int64(min(size, leastBegun))
	if err = lane.room.Acquire(ctx, weight); err != nil {
		weight = 0
	}
	began := time.Now()
	return func(isSaved bool) { l.leave(ns, weight, isSaved && time.Since(began) <= quickPayload) }, err
}

func (l *Line) join(ns chain.Namespace) *lane {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lanes == nil {
		l.lanes = map[chain.Namespace]*lane{}
	}
	if l.lanes[ns] == nil {
		l.lanes[ns] = &lane{room: semaphore.NewWeighted(mostBegun), closed: mostBegun - leastBegun}
		l.lanes[ns].room.TryAcquire(mostBegun - leastBegun)
	}
	l.lanes[ns].payloads++
	return l.lanes[ns]
}

// leave gives a payload's room back. One that was quick opens as much more, and any other closes half as much.
// So the line holds what the chain takes in about [quickPayload], and is not what limits a sender's rate.
func (l *Line) leave(ns chain.Namespace, weight int64, wasQuick bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lane := l.lanes[ns]
	closed := min(lane.closed+weight/2, mostBegun-leastBegun)
	if wasQuick {
		closed = max(lane.closed-weight, 0)
	}
	lane.room.Release(weight + lane.closed - closed)
	if lane.closed, lane.payloads = closed, lane.payloads-1; lane.payloads == 0 {
		delete(l.lanes, ns)
	}
}
