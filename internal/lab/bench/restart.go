package bench

import (
	"context"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/node/trace"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

const (
	downTime      = 3 * time.Second  // between a kill and the restart
	restartCutoff = 20 * time.Second // after which a validator counts as kept out
)

// Restart is how long a validator took from the start of its process to its first precommit.
type Restart struct {
	Node  string  `json:"node"`
	Voted Seconds `json:"voted"`
}

// restartValidators kills and restarts one validator after another. It stops at
// the first that does not vote again, since the next might leave no quorum.
func (r *run) restartValidators(ctx context.Context) {
	for i := range r.plan.Restarts {
		validator := r.nodes[i%len(r.Validators())]
		victim := r.Fleet.Get(validator.log.Name)
		victim.Kill()
		sleep(ctx, downTime)
		began := time.Now()
		if err := victim.Start(); err != nil {
			r.failf("%v", err)
			return
		}
		voted := r.awaitVote(ctx, validator, began)
		r.record.Restarts = append(r.record.Restarts, Restart{victim.Name, voted})
		if voted == Never {
			return
		}
	}
}

// awaitVote reads the node's trace, on a port that strangers cannot reach.
func (r *run) awaitVote(ctx context.Context, node *local, began time.Time) Seconds {
	for time.Since(began) < restartCutoff && sleep(ctx, retryPause) {
		events := node.traceAfter(began.UnixNano())
		if i := slices.IndexFunc(events, func(e trace.Event) bool { return replica.EventKind(e.Kind) == replica.Precommitted }); i >= 0 {
			return secondsOf(time.Unix(0, events[i].At).Sub(began))
		}
	}
	return Never
}
