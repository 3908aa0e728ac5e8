package client

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/barge-chain/barge/chain"
)

// mostBegun is how many bytes of one namespace's payloads a [Line] lets begin. A gigabit chain takes over two seconds for them.
const mostBegun = 8 * chain.MaxPayloadSize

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
	payloads int // that have begun or wait to
}

// enter waits until a payload of some size may begin. leave must be called when it has ended, and also after an error.
func (l *Line) enter(ctx context.Context, ns chain.Namespace, size int) (leave func(), err error) {
	if l == nil {
		return func() {}, nil
	}
	room, weight := l.count(ns, 1), int64(min(size, mostBegun))
	if err = room.Acquire(ctx, weight); err != nil {
		weight = 0
	}
	return func() { l.count(ns, -1).Release(weight) }, err
}

// count adds to the payloads of a namespace, and returns their room.
func (l *Line) count(ns chain.Namespace, payloads int) *semaphore.Weighted {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lanes == nil {
		l.lanes = map[chain.Namespace]*lane{}
	}
	if l.lanes[ns] == nil {
		l.lanes[ns] = &lane{room: semaphore.NewWeighted(mostBegun)}
	}
	lane := l.lanes[ns]
	if lane.payloads += payloads; lane.payloads == 0 {
		delete(l.lanes, ns)
	}
	return lane.room
}
