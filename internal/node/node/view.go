package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// overdue is how late the loop may be before its last word is no longer believed.
const overdue = 2 * time.Second

// stuckAfter is how late it may be before the node's clients are sent elsewhere.
const stuckAfter = 3 * time.Second

const notRunning = "this node has not been running: it was frozen, or its disk or processor is overloaded"

// view is what other goroutines may know of the replica.
type view struct {
	mu      sync.Mutex
	latest  replica.Status
	wake    time.Time
	commits bell
	writes  writes

	setAt      time.Time
	stalledFor time.Duration

	leaving      atomic.Bool // it has been told to stop
	waitingPosts atomic.Int64
}

// set stores the status that holds until wake, and returns the one before.
func (v *view) set(status replica.Status, wake time.Time) (previous replica.Status) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := monotonic.Now()
	if gap := now.Sub(v.setAt); status.Height != v.latest.Height || status.Sync.Target > v.latest.Sync.Target || status.Rebuilding {
		v.stalledFor = 0
	} else if gap <= overdue { // A loop that has not been running has seen nothing of the chain.
		v.stalledFor += gap
	}
	previous, v.latest, v.wake, v.setAt = v.latest, status, wake, now
	return previous
}

// stall returns for how long the loop has run without a commit, or a certificate that shows the chain to have grown.
func (v *view) stall() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.stalledFor
}

// status never says "live" on behalf of a loop that has not run for a while,
// because the process was frozen or its disk hangs.
func (v *view) status() replica.Status {
	v.mu.Lock()
	defer v.mu.Unlock()
	status, late := v.latest, time.Since(v.wake)
	if status.Sync.Target <= status.Height+1 { // A slow disk is no excuse where the chain is quicker.
		late = time.Since(v.writes.explainUntil(v.wake))
	}
	switch {
	case v.wake.IsZero():
		status.State, status.Reason = replica.Syncing, "this node is starting"
	case v.leaving.Load():
		status.State, status.Reason = replica.Stalled, errStopping.Error()
	case status.State.IsAtTip() && late > overdue:
		status.State, status.Reason = replica.Stalled, notRunning
	}
	if !v.wake.IsZero() && late > stuckAfter {
		status.CannotCommit = notRunning
	}
	return status
}

// isStuck reports whether the loop is too late to be waited for.
func (v *view) isStuck() bool { return v.status().CannotCommit == notRunning }

func (v *view) nextCommit() <-chan struct{} { return v.commits.next() }

func (v *view) announceCommit() { v.commits.announce() }

// bell wakes all who wait for the next of some events.
type bell struct {
	mu      sync.Mutex
	awaited chan struct{} // made when somebody waits
}

func (s *bell) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited == nil {
		s.awaited = make(chan struct{})
	}
	return s.awaited
}

func (s *bell) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited != nil {
		close(s.awaited)
		s.awaited = nil
	}
}
