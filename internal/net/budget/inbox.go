package budget

import (
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
)

// SessionEvent is the kind of an item in an [Inbox] that is no frame, but the start or the end of a session.
const SessionEvent wire.Kind = 0

// Inbox orders what peers have done and a node has yet to handle.
//
// Peers take turns, an item each. Those with a vote, a certificate or part of a stream waiting go before all
// others, and such an item passes the same peer's bulk frames. Nothing else changes the order of one peer's
// items. The zero value is empty.
type Inbox[K comparable, T any] struct {
	queues      map[K]*queue[T] // Empty ones are kept for their next item, so the keys must be few.
	first, rest []*queue[T]     // each queue with items is in one of these lines
}

type queue[T any] struct {
	items []item[T]
	votes int // counts the items that go first
}

type item[T any] struct {
	kind  wire.Kind
	value T
}

func goesFirst(kind wire.Kind) bool {
	return kind == wire.KindVotes || kind == wire.KindQuorum || kind == wire.KindOrder || kind.IsStream()
}

// IsEmpty reports whether nothing is waiting.
func (in *Inbox[K, T]) IsEmpty() bool { return len(in.first)+len(in.rest) == 0 }

// Oldest returns a peer's oldest item, or the zero value if it has none.
func (in *Inbox[K, T]) Oldest(key K) (value T) {
	if q := in.queues[key]; q != nil && len(q.items) > 0 {
		value = q.items[0].value
	}
	return value
}

// Push adds an item from a peer.
func (in *Inbox[K, T]) Push(key K, kind wire.Kind, value T) {
	q := in.queues[key]
	if q == nil {
		if in.queues == nil {
			in.queues = map[K]*queue[T]{}
		}
		q = &queue[T]{}
		in.queues[key] = q
	}
	q.items = append(q.items, item[T]{kind, value})
	if goesFirst(kind) {
		q.votes++
	}
	if len(q.items) == 1 {
		in.line(q)
	} else if goesFirst(kind) && q.votes == 1 {
		in.rest = q.without(in.rest)
		in.line(q)
	}
}

// Pop takes the next item, if there is one.
func (in *Inbox[K, T]) Pop() (value T, ok bool) {
	line := &in.first
	if len(*line) == 0 {
		line = &in.rest
	}
	if len(*line) == 0 {
		return value, false
	}
	q, next := (*line)[0], 0
	*line = slices.Delete(*line, 0, 1)
	if q.votes > 0 {
		if next = slices.IndexFunc(q.items, func(i item[T]) bool { return !i.kind.IsBulk() }); q.items[next].kind == SessionEvent {
			next = 0
		}
	}
	taken := q.items[next]
	copy(q.items[1:], q.items[:next])
	if clear(q.items[:1]); cap(q.items) == 1 {
		q.items = q.items[:0] // Most items come alone, and take this place one after the other.
	} else {
		q.items = q.items[1:]
	}
	if goesFirst(taken.kind) {
		q.votes--
	}
	in.line(q)
	return taken.value, true
}

// DropFrames removes and returns a peer's frames.
func (in *Inbox[K, T]) DropFrames(key K) (dropped []T) {
	q := in.queues[key]
	if q == nil {
		return nil
	}
	q.items, q.votes = slices.DeleteFunc(q.items, func(i item[T]) bool {
		if i.kind != SessionEvent {
			dropped = append(dropped, i.value)
		}
		return i.kind != SessionEvent
	}), 0
	in.first, in.rest = q.without(in.first), q.without(in.rest)
	in.line(q)
	return dropped
}

// line puts a queue that is in no line at the end of the right one.
func (in *Inbox[K, T]) line(q *queue[T]) {
	switch {
	case q.votes > 0:
		in.first = append(in.first, q)
	case len(q.items) > 0:
		in.rest = append(in.rest, q)
	case cap(q.items) > 1:
		q.items = nil
	}
}

func (q *queue[T]) without(line []*queue[T]) []*queue[T] {
	return slices.DeleteFunc(line, func(other *queue[T]) bool { return other == q })
}
