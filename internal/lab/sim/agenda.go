package sim

import (
	"container/heap"
	"time"
)

// agenda is simulated time: the one queue of everything that is yet to happen.
// Events that are due together run in the order in which they were planned.
type agenda struct {
	now     time.Duration
	planned uint64
	events  eventHeap
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (a *agenda) after(d time.Duration, run func()) {
	a.planned++
	heap.Push(&a.events, &event{a.now + max(d, 0), a.planned, run})
}

// step runs the next event if it is due by the deadline, and else moves to the deadline.
func (a *agenda) step(deadline time.Duration) bool {
	if len(a.events) == 0 || a.events[0].at > deadline {
		a.now = deadline
		return false
	}
	e := heap.Pop(&a.events).(*event)
	a.now = e.at
	e.run()
	return true
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}

// must is for errors that only a mistake in the simulator can cause.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
