package fair

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	// period is the half-life of the time that clients have used, and how much of its allowance a client
	// can save up. It is also how often those that have run out are looked at again.
	period = time.Second
	// overhead is charged for each turn on top of its length. It stands for the
	// work around it, such as parsing a request and writing the answer.
	overhead = 20 * time.Microsecond
	// standardTurn is the most that counts as one turn against the limit. A longer turn counts as several.
	standardTurn = 500 * time.Microsecond
	// longestTurn is when a request that can stop should let others work.
	longestTurn = 10 * standardTurn
)

// Turns lets a fixed number of requests work at once. The next turn goes to the
// client that has recently used the least time, so a client that asks for little
// waits only for a turn that has already begun, however much the others ask for.
type Turns struct {
	cost time.Duration // of a turn, from a client's allowance

	mu      sync.Mutex
	free    int
	ledger  ledger
	waiting map[*entry]struct{}
	ticking bool
}

// Turn is leave to work. Its holder must end it before waiting for a client or for anything else that may be slow.
type Turn struct {
	turns   *Turns
	client  Client
	granted chan struct{}
	// The holder resumes a while after the grant if the processors are busy.
	grantedAt, resumedAt time.Time
}

// NewTurns allows a number of turns at once, and each client so many turns a second. Zero is no limit.
func NewTurns(atOnce, perSecond int) *Turns {
	ts := &Turns{free: atOnce, ledger: newLedger(), waiting: map[*entry]struct{}{}}
	if perSecond > 0 {
		ts.cost = time.Second / time.Duration(perSecond)
	}
	return ts
}

// Take waits for a turn. It returns nil if the deadline comes or ctx ends first.
func (ts *Turns) Take(ctx context.Context, client Client, deadline time.Time) *Turn {
	turn := &Turn{turns: ts, client: client}
	ts.mu.Lock()
	e := ts.open(client)
	if ts.free > 0 && e.queue.Len() == 0 && e.allowance.Take(monotonic.Now(), ts.cost, period) {
		ts.free--
		ts.mu.Unlock()
		turn.grantedAt = monotonic.Now()
		turn.resumedAt = turn.grantedAt
		return turn
	}
	turn.granted = make(chan struct{})
	place := e.queue.PushBack(turn)
	ts.waiting[e] = struct{}{}
	ts.mu.Unlock()

	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	select {
	case <-turn.granted:
		// Let everything else that is ready run first. Go runs a goroutine that another has woken ahead of those that
		// the network has, so a long line of turns would otherwise keep the node's peers and new requests waiting.
		runtime.Gosched()
		turn.resumedAt = monotonic.Now()
		return turn
	case <-timeout.C:
	case <-ctx.Done():
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	select {
	case <-turn.granted: // It came meanwhile, so pass it on.
		ts.free++
		ts.grant()
	default:
		if e.queue.Remove(place); e.queue.Len() == 0 {
			delete(ts.waiting, e)
		}
	}
	return nil
}

// IsSpent reports whether the holder should end the turn, and wait for another.
func (t *Turn) IsSpent() bool { return time.Since(t.resumedAt) >= longestTurn }

// End charges the client for the turn, and starts the next. Call it once.
//
// The client's share also pays for the time between the grant and its start, when nobody else could have
// the turn. Otherwise a flood of short turns could fill them all and still seem to use less than a modest
// client. It pays at most a standard turn for that, because a longer delay comes from others' long turns.
func (t *Turn) End() {
	took, ts := min(time.Since(t.resumedAt), period), t.turns // A longer turn spanned a pause of the process.
	delay := min(t.resumedAt.Sub(t.grantedAt), standardTurn)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	now, e := monotonic.Now(), ts.open(t.client)
	for _, a := range e.accounts {
		a.usage.Charge(now, float64((delay + took + overhead).Microseconds()), period)
	}
	// A long turn counts as several, but leaves a debt of at most one period.
	e.allowance.Charge(now, min(took/standardTurn*ts.cost, 2*period-e.allowance.Spent(now)))
	ts.free++
	ts.grant()
}

func (ts *Turns) grant() {
	for now := monotonic.Now(); ts.free > 0; ts.free-- {
		var least *entry
		for e := range ts.waiting {
			if !now.Before(e.allowance.ReadyAt(ts.cost, period)) && (least == nil || e.compare(least) < 0) {
				least = e
			}
		}
		if least == nil {
			return
		}
		least.allowance.Charge(now, ts.cost)
		turn := least.queue.Remove(least.queue.Front()).(*Turn)
		turn.grantedAt = now
		close(turn.granted)
		if least.queue.Len() == 0 {
			delete(ts.waiting, least)
		}
	}
}

// open also keeps the periods going, which stop while the ledger is empty.
func (ts *Turns) open(client Client) *entry {
	if !ts.ticking {
		ts.ticking = true
		time.AfterFunc(period, ts.nextPeriod)
	}
	return ts.ledger.open(client)
}

func (ts *Turns) nextPeriod() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	now := monotonic.Now()
	for _, e := range ts.ledger.entries {
		if e.allowance.Spent(now) == 0 && e.own().usage.At(now, period) < float64(overhead.Microseconds()) {
			ts.ledger.closeIfUnused(e)
		}
	}
	ts.grant()
	if ts.ticking = len(ts.ledger.entries) > 0; ts.ticking {
		time.AfterFunc(period, ts.nextPeriod)
	}
}
