package records

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// leaveTimeout is how long a record that is sent away gets to let go. One that is still being uploaded may take longer.
const leaveTimeout = time.Second

// ErrSentAway is the answer to a record that has made way for an earlier one.
var ErrSentAway = reply.Refuse(client.ErrUnavailable, "An earlier record needs this one's room. It may still be committed. Post it again, which is safe.")

// Usher gives one sender's records their room at a host in the order of their numbers, and those of a newer epoch first.
// A record keeps its room while it waits for the earlier ones, so in the order of arrival the later ones could keep those out for good.
// The zero value is ready.
type Usher struct {
	mu    sync.Mutex
	lines map[any][]*Seat // each in that order
}

// Rooms is a set of a host's kinds of room.
type Rooms uint8

// Seat is one request's place in a line. A nil Seat is that of a post which is no record.
type Seat struct {
	usher    *Usher
	line     any
	mark     chain.Mark
	sendAway context.CancelFunc
	left     chan struct{}
	turn     chan struct{} // gets a value when it may have become the first that seeks room

	// These are guarded by the usher's mutex.
	holds      Rooms
	seeks      bool
	isSentAway bool
	overtake   context.CancelFunc // ends its wait for room
}

func (s *Seat) compare(other *Seat) int {
	return cmp.Or(cmp.Compare(other.mark.Epoch, s.mark.Epoch), cmp.Compare(s.mark.Number, other.mark.Number))
}

// Enter seats a record in the line that a comparable value names. The context that it returns ends if the record is sent away.
// The request must then end soon, with [ErrSentAway].
func (u *Usher) Enter(ctx context.Context, line any, mark chain.Mark) (context.Context, *Seat) {
	s := &Seat{usher: u, line: line, mark: mark, left: make(chan struct{}), turn: make(chan struct{}, 1)}
	ctx, s.sendAway = context.WithCancel(ctx)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lines == nil {
		u.lines = map[any][]*Seat{}
	}
	i, _ := slices.BinarySearchFunc(u.lines[line], s, func(a, b *Seat) int { return cmp.Or(a.compare(b), -1) })
	u.lines[line] = slices.Insert(u.lines[line], i, s)
	return ctx, s
}

// Leave must follow the release of all its room.
func (s *Seat) Leave() {
	if s == nil {
		return
	}
	u := s.usher
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lines[s.line] = slices.DeleteFunc(u.lines[s.line], func(other *Seat) bool { return other == s }); len(u.lines[s.line]) == 0 {
		delete(u.lines, s.line)
	}
	s.sendAway()
	close(s.left)
}

// Take reports whether try has got room of some kind. While that fails, it sends away the latest record that holds such room, if that is later than this one.
func (s *Seat) Take(ctx context.Context, kind Rooms, try func() bool) bool {
	if s == nil {
		return try()
	}
	for !try() {
		latest := s.chooseLatest(kind)
		if latest == nil {
			return false
		}
		latest.sendAway()
		select {
		case <-latest.left:
		case <-time.After(leaveTimeout):
		case <-ctx.Done():
			return false
		}
	}
	s.note(func() { s.holds |= kind })
	return true
}

func (s *Seat) chooseLatest(kind Rooms) (latest *Seat) {
	s.usher.mu.Lock()
	defer s.usher.mu.Unlock()
	for _, other := range slices.Backward(s.usher.lines[s.line]) {
		if other.compare(s) <= 0 {
			break
		} else if other.holds&kind != 0 && !other.isSentAway {
			other.isSentAway = true
			return other
		}
	}
	return nil
}

// Await is [Seat.Take] for a host at which requests wait for room, until ctx ends. Only the first of a line that seeks room calls wait.
func (s *Seat) Await(ctx context.Context, kind Rooms, try func() bool, wait func(context.Context) bool) (hasRoom bool) {
	if s == nil {
		return wait(ctx)
	}
	defer s.note(func() {
		if s.seeks = false; hasRoom {
			s.holds |= kind
		}
	})
	s.note(func() { s.seeks = true })
	for ctx.Err() == nil && !hasRoom {
		asFirst, overtake := context.WithCancel(ctx)
		if s.beginAsFirst(overtake) {
			hasRoom = s.Take(asFirst, kind, try) || wait(asFirst)
		} else {
			select {
			case <-s.turn:
			case <-ctx.Done():
			}
		}
		overtake()
	}
	return hasRoom
}

// beginAsFirst reports whether no earlier record seeks room. If so it ends the wait of any later one.
func (s *Seat) beginAsFirst(overtake context.CancelFunc) bool {
	s.usher.mu.Lock()
	defer s.usher.mu.Unlock()
	if s.firstSeeking() != s {
		return false
	}
	for _, other := range s.usher.lines[s.line] {
		if other.overtake != nil {
			other.overtake()
			other.overtake = nil
		}
	}
	s.overtake = overtake
	return true
}

// firstSeeking needs the usher's mutex.
func (s *Seat) firstSeeking() *Seat {
	line := s.usher.lines[s.line]
	if i := slices.IndexFunc(line, func(other *Seat) bool { return other.seeks }); i >= 0 {
		return line[i]
	}
	return nil
}

// note makes a change to the seat, and wakes the first of its line that seeks room.
func (s *Seat) note(change func()) {
	s.usher.mu.Lock()
	defer s.usher.mu.Unlock()
	change()
	if first := s.firstSeeking(); first != nil {
		select {
		case first.turn <- struct{}{}:
		default:
		}
	}
}
