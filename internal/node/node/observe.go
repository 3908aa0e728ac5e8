package node

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// observe turns what the replica has just done into traces, metrics and log lines.
func (n *node) observe(event replica.Event) {
	kind := event.Kind.String()
	n.trace.Add(kind, event.Height, event.Round, event.Hash)
	n.metrics.events.WithLabelValues(kind).Inc()
	switch event.Kind {
	case replica.Certified:
		n.early.show(event.Ahead)
		n.abandoned.forget()
		n.early.headers.announce()
	case replica.Committed:
		n.abandoned.forget()
		n.observeCommit(event)
	case replica.CharterLearned, replica.CharterBegun:
		n.observeCharter(event)
	case replica.RetiredRival:
		n.keepRetiredRival(*event.Commit)
	case replica.Equivocation:
		n.observeEvidence(event.Evidence)
	case replica.FastForwarded:
		n.view.announceCommit()
	case replica.Rebuilt:
		n.view.announceCommit()
		n.log.Info("rebuilt the index", "height", event.Height, "earliest_height", n.store.Bounds().Earliest)
	default:
		n.log.Debug(kind, "height", event.Height, "round", event.Round)
	}
}

func (n *node) observeCommit(event replica.Event) {
	h := event.Header
	n.metrics.usage.Committed(h)
	n.network.Committed(h)
	n.view.announceCommit()
	n.clock.committed(h)
	bytes := 0
	for _, ref := range h.Blobs {
		bytes += ref.Size
	}
	n.metrics.slowness.Set(event.Slowness)
	n.metrics.blobs.Add(float64(len(h.Blobs)))
	n.metrics.blobBytes.Add(float64(bytes))

	// A node that catches up commits thousands of old blocks a second, which
	// say nothing about how the chain is doing now.
	level, age := slog.LevelDebug, n.clock.read().Time.Sub(h.Time)
	if n.view.status().State != replica.Syncing || age < recent {
		level = slog.LevelInfo
		n.metrics.sealToCommit.Observe(age.Seconds())
		n.metrics.failedRounds.Add(float64(consensus.SinceSkip(n.charter(), event.Round)))
	}
	n.log.Log(context.Background(), level, "committed", "height", h.Height, "hash", event.Hash, n.round(event.Round),
		"proposer", n.home.Genesis.CharterAt(h.Height).Validators[h.Proposer].Name, "blobs", len(h.Blobs), "bytes", bytes, "age", age.Round(time.Millisecond))
}

// round logs a round's number, and explains one that is large only because of a skip.
func (n *node) round(number int) slog.Attr {
	failed := consensus.SinceSkip(n.charter(), number)
	if failed == number {
		return slog.Int("round", number)
	}
	return slog.Group("", "round", number, "failed_rounds", failed, "note", "skipping rounds is normal after many validators have started")
}

// recent is the age up to which a block is news, even to a node that is syncing.
const recent = time.Second

// publish shows the replica's status to other goroutines, and logs a change of state.
func (n *node) publish(status replica.Status, wake time.Time) {
	// First, so that whoever sees the new registry finds it enforced.
	if shown := n.view.status(); status.Admitting != shown.Admitting || status.State != shown.State {
		n.admitBy(status.Admitting, status.State.IsAtTip())
	}
	if status.Registry != n.Registry() {
		n.log.Info("a new registry is in force", "sequence", status.Registry.Sequence, "hash", status.Registry.Hash())
	}
	n.network.Reached(max(status.Height, status.Sync.Target), status.Round)
	if refusal := n.network.Refusal(); refusal != "" && status.Peers == 0 && status.Reason != "" {
		status.Reason += "; a peer has refused this node: " + refusal
	}
	n.nameSignersRefusal(&status)
	n.early.show(status.Ahead)
	previous := n.view.set(status, wake)
	n.confirming.announce()
	if status.State == previous.State && status.Voting == previous.Voting {
		return
	}
	level := slog.LevelInfo
	if status.State == replica.Stalled {
		level = slog.LevelWarn
	}
	n.log.Log(context.Background(), level, status.State.String(), "height", status.Height, "voting", status.Voting, "reason", status.Reason)
}

const reportEvery = 5 * time.Second

// report keeps saying why a node is not live, how far it has come, and what is wrong with its clock.
func (n *node) report(ctx context.Context) error {
	for sleep(ctx, reportEvery) {
		if fault := n.clockFault(); fault != "" {
			n.log.Warn("check the clocks", "reason", fault)
		}
		if fault := n.keyFault(); fault != "" {
			n.log.Warn("check the keys", "reason", fault)
		}
		if sync := n.view.status().Sync; sync.Repairs > 0 {
			n.log.Warn("still repairing blocks", "pending", sync.Repairs, "unavailable", sync.Unavailable)
		}
		switch s, rebuild := n.view.status(), n.rebuildProgress(); {
		case rebuild != nil:
			n.log.Info("still rebuilding the index", "stage", rebuild.Stage, "heights_left", rebuild.HeightsLeft, "target", rebuild.Height, "reason", s.Reason)
		case s.State == replica.Syncing:
			n.log.Info("still syncing", "height", s.Height, "target", s.Sync.Target, "blocks_per_second", int(s.Sync.Rate),
				"remaining", s.Sync.Remaining.Round(time.Second), "reason", s.Reason)
		case s.State == replica.Filling:
			left := s.Sync.Filling
			n.log.Info("still filling", "reason", s.Reason, "whole_from", n.wholeness().From, "blocks_left", left.Blocks, "headers_left", left.Headers, "remaining", left.Remaining.Round(time.Second))
		case s.State == replica.Stalled:
			n.log.Warn("still stalled", "height", s.Height, n.round(s.Round), "peers", s.Peers, "down", strings.Join(n.roster.Down(), ","), "reason", s.Reason)
		}
	}
	return nil
}
