package wan

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// tick is the least time between two looks at an agenda. Nothing is done early, so it makes a busy link a little longer.
const tick = 500 * time.Microsecond

// agenda does what falls due for the flows toward some hosts, on one goroutine. A timer and a goroutine
// for each segment would cost more than moving its bytes. Its tasks must not wait.
type agenda struct {
	alarm *time.Timer

	mu     sync.Mutex
	tasks  tasks
	looked time.Time
}

type task struct {
	due time.Time
	do  func()
}

func newAgenda() *agenda { return &agenda{alarm: time.NewTimer(0)} }

func (a *agenda) at(due time.Time, do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if heap.Push(&a.tasks, task{due, do}); a.tasks[0].due.Equal(due) {
		a.setAlarm()
	}
}

func (a *agenda) setAlarm() { a.alarm.Reset(time.Until(later(a.tasks[0].due, a.looked.Add(tick)))) }

func (a *agenda) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.alarm.C:
		}
		for do := a.next(); do != nil; do = a.next() {
			do()
		}
	}
}

// next returns a task that is due, or else sets the alarm.
func (a *agenda) next() func() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.looked = time.Now(); len(a.tasks) == 0 {
		return nil
	} else if a.tasks[0].due.After(a.looked) {
		a.setAlarm()
		return nil
	}
	return heap.Pop(&a.tasks).(task).do
}

// tasks is a heap, with the earliest on top.
type tasks []task

func (t tasks) Len() int           { return len(t) }
func (t tasks) Less(i, j int) bool { return t[i].due.Before(t[j].due) }
func (t tasks) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *tasks) Push(x any)        { *t = append(*t, x.(task)) }

func (t *tasks) Pop() any {
	last := &(*t)[len(*t)-1]
	popped := *last
	*last, *t = task{}, (*t)[:len(*t)-1]
	return popped
}
