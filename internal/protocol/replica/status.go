package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/barge-chain/barge/internal/protocol/catchup"
)

// State says how far a node's answers can be relied on.
type State string

// A node that is not live gives only answers that cannot be stale.
const (
	Live    State = "live"    // committing fresh blocks
	Syncing State = "syncing" // behind, or just started
	Stalled State = "stalled" // no fresh block, and none known to exist
)

func (s State) String() string { return string(s) }

// Status is a snapshot of a replica.
type Status struct {
	State  State
	Reason string // why it is not live, or not voting
	Height uint64
	// Round and Proposer are those of the height being decided.
	Round, Proposer int
	Peers           int
	Streams         int
	StreamBytes     int // of the blobs and shards in the hold
	PendingBlobs    int // posted here
	Backlog         int // in the validators' queue; zero on a follower
	Voting          bool
	Floor           uint64 // if it is still ahead: the height through which nothing is signed
	Upstream        string
	Sync            catchup.Progress
}

// Status describes the replica as of the last [Replica.Advance].
func (r *Replica) Status() Status {
	s := Status{
		Height: r.tip.Height, Round: r.now.streams.Round(), Proposer: r.proposerAt(r.now), Peers: len(r.peers),
		Streams: r.now.streams.Len() + r.next.streams.Len(), StreamBytes: r.hold.Bytes(),
		PendingBlobs: r.pool.Blobs(), Sync: r.syncer.Progress(),
	}
	s.State, s.Reason = r.state(s.Sync)
	r.role.describe(&s)
	return s
}

func (r *Replica) state(sync catchup.Progress) (State, string) {
	stale := 2*r.genesis.BlockInterval.Duration + 2*time.Second
	now := r.host.Now()
	switch age := r.host.Clock().Sub(r.tip.Time); {
	case sync.HeadersLeft > 0:
		return Syncing, cmp.Or(sync.Reason, fmt.Sprintf("checking the headers of expired heights; %d are left", sync.HeadersLeft))
	case r.behind():
		return Syncing, cmp.Or(sync.Reason, fmt.Sprintf("%d heights behind", sync.Target-r.tip.Height))
	case r.committedAt.IsZero() && now.Sub(r.startedAt) < stale:
		return Syncing, "just started, and waiting for a first block"
	case r.committedAt.IsZero() || now.Sub(r.committedAt) > stale:
		return Stalled, "no block has been committed lately"
	case age > stale+r.genesis.ClockBound.Duration:
		return Stalled, fmt.Sprintf("the latest block is %s old by this machine's clock", age.Round(time.Second))
	}
	return Live, ""
}

// addReason appends to the status's reason.
func (s *Status) addReason(format string, args ...any) {
	if s.Reason != "" {
		s.Reason += "; "
	}
	s.Reason += fmt.Sprintf(format, args...)
}
