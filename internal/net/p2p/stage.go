package p2p

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/monotonic"
)

var errEvicted = errors.New("evicted to make room for another connection")

// stage shares a fixed number of places, and turns at some costly work, among
// connections. Each connection belongs to a path of nested groups, such as a
// site and a host in it.
//
// Entering never waits. A full stage evicts from the group that holds the most
// places, at each level of the path, so a group with fewer than another loses
// none. Turns go round the groups, so each gets as many as any other that waits.
type stage struct {
	size    int
	entered chan struct{}

	mu   sync.Mutex
	root group
	// tallies counts the places of all the groups that have one name, such as a site that calls under many keys.
	tallies map[any]*int
	// interval is the price of a turn, which turns pays. A stage without one gives none.
	interval time.Duration
	turns    limit.Bucket
}

// group is a node in a stage's tree. The leaves are single places.
type group struct {
	name          any
	parent        *group
	children      []*group // the next to get a turn first
	held, waiting int      // places below it, and those of them that have not had their turn
	tally         *int     // its name's in the stage; nil for the root and the leaves
	place         *place   // of a leaf
}

// place is one connection's share of a stage.
type place struct {
	ctx   context.Context // ends when the place is lost or left
	end   context.CancelCauseFunc
	turn  chan struct{}
	stage *stage
	leaf  *group
}

func newStage(size int) *stage {
	return &stage{size: size, entered: make(chan struct{}, 1), tallies: map[any]*int{}}
}

// enter takes a place for a connection. Every path in a stage has the same length.
func (s *stage) enter(ctx context.Context, path ...any) *place {
	p := &place{stage: s, turn: make(chan struct{})}
	p.ctx, p.end = context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	g := &s.root
	for _, name := range path {
		if i := slices.IndexFunc(g.children, func(child *group) bool { return child.name == name }); i >= 0 {
			g = g.children[i]
		} else {
			g = g.addChild(name)
		}
		if s.tallies[name] == nil {
			s.tallies[name] = new(int)
		}
		g.tally = s.tallies[name]
		*g.tally++
	}
	p.leaf = g.addChild(nil)
	p.leaf.place = p
	p.leaf.count(1, 1)
	if s.root.held > s.size {
		s.root.heaviest().remove(errEvicted)
	}
	// Turns that are due are given here. Amid a crowd, giveTurns gets the lock only once for hundreds that enter.
	if s.giveDueTurns() > 0 {
		signal(s.entered)
	}
	return p
}

// giveTurns gives one turn in each interval, on average, until ctx ends.
func (s *stage) giveTurns(ctx context.Context, interval time.Duration) {
	s.mu.Lock()
	s.interval = interval
	s.mu.Unlock()
	for ctx.Err() == nil {
		s.mu.Lock()
		wait := s.giveDueTurns()
		s.mu.Unlock()
		if wait > 0 {
			sleep(ctx, wait)
			continue
		}
		select {
		case <-s.entered:
		case <-ctx.Done():
		}
	}
}

// giveDueTurns returns how long it is until the next turn, or 0 if none is to come. It needs the stage's lock.
func (s *stage) giveDueTurns() time.Duration {
	for s.interval > 0 && s.root.waiting > 0 {
		now := monotonic.Now()
		if wait := s.turns.ReadyAt(0, burstTime).Sub(now); wait > 0 {
			return wait
		}
		s.turns.Charge(now, s.interval)
		s.giveTurn()
	}
	return 0
}

// giveTurn needs the stage's lock, and a place that is waiting.
func (s *stage) giveTurn() {
	g := &s.root
	for g.place == nil {
		i := slices.IndexFunc(g.children, func(child *group) bool { return child.waiting > 0 })
		next := g.children[i]
		g.children = append(slices.Delete(g.children, i, i+1), next)
		g = next
	}
	g.count(0, -1)
	close(g.place.turn)
}

func (g *group) addChild(name any) *group {
	child := &group{name: name, parent: g}
	g.children = append(g.children, child)
	return child
}

// count adds to the counts of g and of the groups around it, and forgets any that becomes empty.
func (g *group) count(held, waiting int) {
	for ; g != nil; g = g.parent {
		g.held, g.waiting = g.held+held, g.waiting+waiting
		if g.held == 0 && g.parent != nil {
			g.parent.children = slices.DeleteFunc(g.parent.children, func(child *group) bool { return child == g })
		}
	}
}

// heaviest returns the place to evict. Among equal groups it takes the one with the most crowded
// origin, since one site can replay the knocks of many keys. It then spares those whose
// work has begun, so that a crowd of members gets through, and then takes the oldest.
func (g *group) heaviest() *place {
	for g.place == nil {
		g = slices.MaxFunc(g.children, func(a, b *group) int {
			return cmp.Or(a.held-b.held, a.crowding()-b.crowding(), a.waiting-b.waiting)
		})
	}
	return g.place
}

// crowding returns the highest tally of g and the groups directly in it.
func (g *group) crowding() (most int) {
	if g.tally != nil {
		most = *g.tally
	}
	for _, child := range g.children {
		if child.tally != nil {
			most = max(most, *child.tally)
		}
	}
	return most
}

// awaitTurn fails if the place is lost first.
func (p *place) awaitTurn() error {
	select {
	case <-p.turn:
	case <-p.ctx.Done():
	}
	return context.Cause(p.ctx)
}

// leave gives the place back, unless it has been evicted.
func (p *place) leave() {
	p.stage.mu.Lock()
	defer p.stage.mu.Unlock()
	p.remove(nil)
}

// remove needs the stage's lock.
func (p *place) remove(cause error) {
	if p.leaf.held > 0 {
		for g := p.leaf.parent; g.tally != nil; g = g.parent {
			if *g.tally--; *g.tally == 0 {
				delete(p.stage.tallies, g.name)
			}
		}
		p.leaf.count(-1, -p.leaf.waiting)
	}
	p.end(cause)
}
