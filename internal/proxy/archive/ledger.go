package archive

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// everyHeight leaves room for the sums of a set of heights.
var everyHeight = Range{1, math.MaxInt64}

// ledger is what this process knows of the store's heights. Each is a gap, or is held. One that is held may be unchecked:
// the store is said to have it, and has yet to show that. The ledger makes no request.
type ledger struct {
	mu        sync.Mutex
	progress  progress
	unchecked heights       // It may have gaps too, which are checked if they are closed by work that began before the doubt.
	news      *news         // the next, which is still empty
	newGap    chan struct{} // is closed and replaced when one appears
	changed   chan struct{} // likewise, when the progress may have
	damaged   int
}

// news is a list of the losses and doubts since some moment. Work that began at that moment may have passed their objects already, so it cannot undo them.
type news struct {
	heights Range
	isLoss  bool
	next    *news
}

func newLedger() *ledger {
	return &ledger{news: &news{}, newGap: make(chan struct{}), changed: make(chan struct{})}
}

func (l *ledger) snapshot() progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.progress
}

// watchGaps also returns a channel that is closed when another appears.
func (l *ledger) watchGaps() (heights, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.progress.gaps(), l.newGap
}

func (l *ledger) nextChange() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed
}

// toCheck returns the held heights that are unchecked.
func (l *ledger) toCheck() heights {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unchecked.within(l.progress.Held)
}

// report describes a progress. None of one from before an order counts as checked.
func (l *ledger) report(p progress, isOverruled bool) Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, unchecked := Report{Through: p.Through, Gaps: p.gaps(), Damaged: l.damaged}, p.Held
	if !isOverruled {
		unchecked = l.unchecked.within(p.Held)
	}
	for _, some := range unchecked {
		r.Unchecked += some.Len()
	}
	return r
}

// checked returns the held heights that have been read back, or were put in this run or one that a bookmark vouches for.
func (l *ledger) checked() (chain.Era, heights) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.progress.Era, l.progress.Held.within(l.unchecked.gaps(everyHeight.To))
}

// trust counts some held heights as checked, by an earlier run.
func (l *ledger) trust(some heights) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range some.within(l.progress.Held) {
		l.unchecked = l.unchecked.without(r)
	}
}

// Holds reports whether some heights are complete, and checked.
func (l *ledger) Holds(r Range) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return r.From > r.To || l.progress.Held.hasAll(r) && len(l.unchecked.within(heights{r})) == 0
}

// begin must be called before the work that [ledger.hold] will record.
func (l *ledger) begin() *news {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.news
}

// hold records that some work has found or made heights complete, except for what has been learned of them since it began.
func (l *ledger) hold(since *news, complete heights, through uint64) {
	l.change(func(p *progress) {
		p.Through = max(p.Through, through)
		complete = complete.within(heights{{1, p.Through}}) // An order may have lowered it.
		checked := complete
		for n := since; n.next != nil; n = n.next {
			if checked = checked.without(n.heights); n.isLoss && len(complete.within(heights{n.heights})) > 0 {
				complete = complete.without(n.heights)
				l.wake()
			}
		}
		for _, r := range complete {
			p.Held = p.Held.with(r)
		}
		for _, r := range checked {
			l.unchecked = l.unchecked.without(r)
		}
	})
}

// startBy notes a height from which on the archive has been meant to have every block.
func (l *ledger) startBy(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.progress.Start = min(cmp.Or(l.progress.Start, height), height)
}

// lose makes a gap, and reports whether any of it was held.
func (l *ledger) lose(r Range) (wasHeld bool) {
	l.change(func(p *progress) {
		if wasHeld = len(p.Held.within(heights{r})) > 0; wasHeld {
			p.Held = p.Held.without(r)
			l.damaged++
		}
		l.tell(r, true)
	})
	return wasHeld
}

// drop makes a gap that is no damage.
func (l *ledger) drop(r Range) { l.change(func(p *progress) { p.Held = p.Held.without(r) }) }

// doubt has some heights checked, once they are held.
func (l *ledger) doubt(r Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unchecked = l.unchecked.with(r)
	l.tell(r, false)
}

// assume changes the progress to one that the store has not borne out. All of it is then unchecked, and work under way counts for nothing.
func (l *ledger) assume(change func(*progress)) {
	l.change(func(p *progress) {
		change(p)
		l.unchecked = heights{everyHeight}
		l.tell(everyHeight, true)
	})
}

// change wakes the workers that fill gaps, if it makes one.
func (l *ledger) change(change func(*progress)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.progress.gaps()
	change(&l.progress)
	if p := &l.progress; len(p.Held) > 0 && (p.First == 0 || p.Held[0].From < p.First) {
		p.First = p.Held[0].From
	}
	close(l.changed)
	l.changed = make(chan struct{})
	if slices.ContainsFunc(l.progress.gaps(), func(gap Range) bool { return !before.hasAll(gap) }) {
		l.wake()
	}
}

// wake needs the mutex.
func (l *ledger) wake() {
	close(l.newGap)
	l.newGap = make(chan struct{})
}

// tell needs the mutex.
func (l *ledger) tell(r Range, isLoss bool) {
	*l.news = news{r, isLoss, &news{}}
	l.news = l.news.next
}
