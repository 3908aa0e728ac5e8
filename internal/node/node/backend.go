package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// The methods of this file make a node an [api.Backend].

var errStopping = errors.New("this node is stopping")

func (n *node) Post(ctx context.Context, ns chain.Namespace, blobs []chain.Blob) ([]chain.Receipt, error) {
	return n.post(ctx, func(done func([]chain.Receipt, error)) func() { return n.replica.Post(ns, blobs, done) })
}

func (n *node) PostSigned(ctx context.Context, post chain.VerifiedPost, blobs []chain.Blob) ([]chain.Receipt, error) {
	return n.post(ctx, func(done func([]chain.Receipt, error)) func() { return n.replica.PostSigned(post, blobs, done) })
}

// submission gives a post to the replica. It runs on the loop.
type submission func(done func([]chain.Receipt, error)) (forget func())

func (n *node) post(ctx context.Context, submit submission) ([]chain.Receipt, error) {
	began := monotonic.Now()
	receipts, err := n.await(ctx, submit)
	switch {
	case err == nil:
		n.metrics.postWait.Observe(time.Since(began).Seconds())
		n.metrics.posts.WithLabelValues("saved").Inc()
	case errors.Is(err, replica.ErrTurnedAway): // It has left this node, so the refusal is not final.
		n.metrics.posts.WithLabelValues("overloaded").Inc()
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	case errors.Is(err, replica.ErrStalled):
		n.metrics.posts.WithLabelValues("unavailable").Inc()
		err = api.ErrStalled
	case errors.Is(err, replica.ErrForbidden), errors.Is(err, replica.ErrMisdated):
		n.metrics.posts.WithLabelValues("refused").Inc()
	case errors.Is(err, replica.ErrOverloaded):
		n.metrics.posts.WithLabelValues("overloaded").Inc()
		err = fmt.Errorf("%w: %w", client.ErrOverloaded, err)
	case errors.Is(err, ctx.Err()):
		n.metrics.posts.WithLabelValues("pending").Inc()
	default:
		n.metrics.posts.WithLabelValues("unavailable").Inc()
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return receipts, err
}

func (n *node) await(ctx context.Context, submit submission) ([]chain.Receipt, error) {
	type outcome struct {
		receipts []chain.Receipt
		err      error
	}
	done := make(chan outcome, 1)
	var forget func() // only on the loop
	select {
	case n.calls <- func() {
		forget = submit(func(receipts []chain.Receipt, err error) { done <- outcome{receipts, err} })
	}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.stopping:
		return nil, errStopping
	}
	select {
	case o := <-done:
		return o.receipts, o.err
	case <-ctx.Done():
		// The answer names a date after which the post is not committed, so the replica must have stopped signing it.
		forgotten := make(chan struct{})
		n.call(func() { forget(); close(forgotten) })
		select {
		case <-forgotten:
		case <-n.stopping:
		}
		return nil, ctx.Err()
	case <-n.stopping:
		return nil, errStopping
	}
}

func (n *node) Status() client.Status {
	s := n.view.status()
	status := client.Status{
		Name: n.home.Config.Name, Role: string(n.home.Role()), Key: n.home.Key.Public(), State: client.State(s.State), Reason: s.Reason,
		Round: s.Round, Proposer: n.home.Genesis.Validators[s.Proposer].Name, Voting: s.Voting, Floor: s.Floor,
		GenesisHash: n.home.Genesis.Hash(), Peers: s.Peers, Upstream: s.Upstream, Streams: s.Streams, StreamBytes: s.StreamBytes,
		PendingBlobs: s.PendingBlobs, Offers: s.Offers, Rebuild: n.rebuildProgress(), CannotCommit: s.CannotCommit,
	}
	if fault := n.clockFault(); fault != "" {
		status.Reason = strings.TrimPrefix(status.Reason+"; "+fault, "; ")
	}
	if s.State == replica.Syncing {
		status.Sync = &client.Sync{
			Target: s.Sync.Target, BlocksPerSecond: s.Sync.Rate,
			RemainingSeconds: s.Sync.Remaining.Seconds(), HeadersLeft: s.Sync.HeadersLeft,
		}
	}
	if s.Sync.Repairs+s.Sync.Unavailable > 0 {
		status.Repair = &client.Repair{Pending: s.Sync.Repairs, Unavailable: s.Sync.Unavailable}
	}
	return status
}

func (n *node) Registry() *chain.Registry {
	return cmp.Or(n.view.status().Registry, &n.home.Genesis.FirstRegistry)
}

func (n *node) Clock() clock.Reading { return n.clock.read() }

func (n *node) clockFault() string { return n.Clock().Fault(n.home.Genesis, n.store.Bounds().Tip) }

// rebuildProgress returns nil unless the store is rebuilding its index.
func (n *node) rebuildProgress() *client.Rebuild {
	progress, rebuilding := n.store.Rebuilding()
	if !rebuilding {
		return nil
	}
	return &client.Rebuild{Stage: string(progress.Stage), Height: progress.Height, HeightsLeft: progress.Left}
}

func (n *node) NextCommit() <-chan struct{} { return n.view.nextCommit() }

func (n *node) StalledFor() time.Duration { return n.view.stall() }

// Repair drops the request if the loop is swamped: the next read or scrub asks again.
func (n *node) Repair(height uint64) {
	select {
	case n.calls <- func() { n.replica.Repair(height) }:
		n.metrics.damaged.Inc()
	default:
	}
}

func (n *node) Metrics() http.Handler { return n.metrics.handler }
