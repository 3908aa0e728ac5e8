package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	pollInterval = 200 * time.Millisecond
	// outagePoll is short, to see what a restarted node found on its disk before its peers make up for it.
	outagePoll = 10 * time.Millisecond
	// rewalk bounds how far back a node is read again after an outage.
	rewalk = 100
	// subscription is how long one stream of events is followed.
	subscription = 5 * time.Second
)

func (r *Recorder) poll(ctx context.Context, n *node) {
	for pause := time.Duration(0); monotonic.Sleep(ctx, pause); {
		r.refresh(ctx, n)
		if pause = pollInterval; n.status.Load() == nil {
			pause = outagePoll
		}
	}
}

// walk reads every block and every blob that a node says it has committed.
// After an outage it reads the latest again, since those are what a crash would lose.
func (r *Recorder) walk(ctx context.Context, n *node) {
	var next uint64
	outages := int64(-1)
	for ctx.Err() == nil {
		s := n.status.Load()
		if s != nil {
			if now := n.outages.Load(); now != outages || next > s.Height+1 {
				outages, next = now, s.Height-min(s.Height, rewalk)
			}
			next = max(next, s.EarliestHeight, 1)
		}
		if s != nil && next <= s.Height && r.readBlock(ctx, n, next) {
			next++
		} else {
			monotonic.Sleep(ctx, pollInterval)
		}
	}
}

// readBlock reads a block and its blobs, and reports whether the node said anything.
// It takes stale answers, to see what a node holds while it has no quorum.
func (r *Recorder) readBlock(ctx context.Context, n *node, height uint64) bool {
	n = n.stale()
	header, answer := r.block(ctx, n, height)
	if header != nil {
		for i := range header.Blobs {
			r.read(ctx, n, audit.Read{Height: height, Index: i})
		}
	}
	return answer != audit.Silent
}

// subscribe follows the events of one node after another, resuming where it
// left off. Each event is recorded as the answer for the height that was due,
// so a gap or a repeat shows as a wrong block.
func (r *Recorder) subscribe(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.Seed, eventStream))
	var next uint64
	for monotonic.Sleep(ctx, pollInterval) {
		n := r.anyNode(random)
		s := n.status.Load()
		if s == nil {
			continue
		}
		next = max(next, s.Height-min(s.Height, rewalk), s.EarliestHeight, 1)
		stream, cancel := context.WithTimeout(ctx, subscription)
		began := time.Now()
		for block, err := range n.api.Events(stream, next, "") {
			if err == nil {
				r.verify(audit.BlockRead{Began: began, Node: n.name, Height: next}, block, nil)
				next++
			}
		}
		cancel()
	}
}
