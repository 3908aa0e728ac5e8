package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/store"
)

// The methods of this file make a node an [api.Backend].

var errStopping = errors.New("this node is stopping")

func (n *node) Post(ctx context.Context, post pool.Request) ([]chain.Receipt, error) {
	receipts, err := n.await(ctx, post, func(done func([]chain.Receipt, error)) func() { return n.replica.Submit(post, done) })
	switch {
	case errors.Is(err, replica.ErrTurnedAway): // It has left this node, so the refusal is not final.
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	case errors.Is(err, replica.ErrStalled):
		err = api.ErrStalled
	case errors.Is(err, replica.ErrNoRoom):
		err = api.ErrNoRoom
	case err == nil, errors.Is(err, replica.ErrForbidden), errors.Is(err, replica.ErrMisdated), errors.Is(err, chain.ErrFalseManifest), api.IsMisplaced(err):
	case errors.Is(err, replica.ErrOverloaded):
		err = fmt.Errorf("%w: %w", client.ErrOverloaded, err)
	case !errors.Is(err, ctx.Err()):
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return receipts, err
}

// submission gives a post to the replica. It runs on the loop.
type submission func(done func([]chain.Receipt, error)) (forget func())

// await never waits for a loop that is stuck, as it is while its disk or its log hangs. It releases a post that the replica does not get.
func (n *node) await(ctx context.Context, post pool.Request, submit submission) ([]chain.Receipt, error) {
	calls := n.posts // nil once the loop has the post
	defer func() {
		if calls != nil {
			post.Release()
		}
	}()
	if n.view.isStuck() {
		return nil, replica.ErrStalled
	}
	n.view.waitingPosts.Add(1)
	defer n.view.waitingPosts.Add(-1)
	if n.view.leaving.Load() {
		return nil, errStopping
	}
	type outcome struct {
		receipts []chain.Receipt
		err      error
	}
	done, request := make(chan outcome, 1), &request{}
	call := func() {
		if request.abandoned.Load() {
			post.Release()
		} else {
			request.forget = submit(func(receipts []chain.Receipt, err error) { done <- outcome{receipts, err} })
		}
	}
	check := time.NewTicker(timing.IdleTick)
	defer check.Stop()
	for {
		select {
		case calls <- call:
			calls = nil
		case o := <-done:
			return o.receipts, o.err
		case <-check.C:
			if n.view.isStuck() {
				n.abandoned.add(request)
				return nil, replica.ErrStalled
			}
		case <-ctx.Done():
			n.abandoned.add(request)
			return nil, ctx.Err()
		case <-n.stopping:
			return nil, errStopping
		}
	}
}

// request is one client's wait for a post.
type request struct {
	abandoned atomic.Bool
	forget    func() // only on the loop; nil until the replica has the post
}

// abandoned holds the requests that have ended, and that the replica has yet to forget.
//
// Their answers name a date after which the post is not committed, from the node's head at that time. The replica signs a post again only
// after its head has moved, and as of that header. So the date holds if it forgets them after each move, and nobody need wait for that.
type abandoned struct {
	mu       sync.Mutex
	requests []*request
}

func (a *abandoned) add(r *request) {
	r.abandoned.Store(true)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.requests = append(a.requests, r)
}

// forget must be called on the loop.
func (a *abandoned) forget() {
	a.mu.Lock()
	requests := a.requests
	a.requests = nil
	a.mu.Unlock()
	for _, r := range requests {
		if r.forget != nil {
			r.forget()
		}
	}
}

func (n *node) Status() client.Status {
	s := n.view.status()
	status := client.Status{
		Name: n.home.Config.Name, Role: string(n.role()), Key: n.key(), State: client.State(s.State), Reason: s.Reason,
		Round: s.Round, Proposer: cmp.Or(s.Charters.Charter, n.charter()).Validators[s.Proposer].Name, Voting: s.Counts(), Floor: s.Floor,
		GenesisHash: n.home.Genesis.Hash(), Peers: s.Peers, Upstream: s.Upstream, Streams: s.Streams, StreamBytes: s.StreamBytes,
		PendingBlobs: s.PendingBlobs, Offers: s.Offers, Rebuild: n.rebuildProgress(), CannotCommit: s.CannotCommit, NoRoom: s.NoRoom, Order: n.order.Order,
		EarlierOrders: n.earlierOrders(),
		Version:       version.String(), Down: n.roster.Down(), RoundsPerSkip: consensus.UsualRounds(n.charter()),
	}
	for _, fault := range []string{n.clockFault(), n.keyFault()} {
		if fault != "" {
			status.Reason = strings.TrimPrefix(status.Reason+"; "+fault, "; ")
		}
	}
	if s.State == replica.Syncing {
		status.Sync = &client.Sync{
			Target: s.Sync.Target, BlocksPerSecond: s.Sync.Rate,
			RemainingSeconds: s.Sync.Remaining.Seconds(), HeadersLeft: s.Sync.HeadersLeft,
		}
	}
	whole := n.wholeness()
	if status.State == client.Live && !whole.IsWhole() { // The loop has yet to see that.
		status.State, status.Reason = client.Filling, strings.TrimSuffix(whole.Reason()+"; "+status.Reason, "; ")
	}
	if left := s.Sync.Filling; whole.IsFilling() || status.State == client.Filling {
		status.Filling = &client.Fill{WholeFrom: whole.From, BlocksLeft: left.Blocks, BytesLeft: left.Bytes, HeadersLeft: left.Headers, RemainingSeconds: left.Remaining.Seconds()}
	}
	if left := n.store.Bounds().Unhinted; left.High > 0 {
		status.Unsearched = left.High + 1 - left.Low
	}
	if s.Lags {
		status.CertifiedHeight = s.Height + uint64(len(s.Ahead.Above(s.Height)))
	}
	pending := max(s.Sync.Repairs, int(whole.Damaged+whole.Lost)-s.Sync.Unavailable) // The loop may have yet to list them, or be storing their repairs.
	if pending+s.Sync.Unavailable > 0 {
		status.Repair = &client.Repair{Pending: pending, Unavailable: s.Sync.Unavailable, Lost: int(whole.Lost)}
	}
	if s.Resume != nil {
		status.Wait = client.NewWait(n.home.Genesis, *s.Resume)
		status.Wait.Followers, status.Wait.Restored, status.Wait.Locked = s.Followers, s.Doubts.IsUnwitnessed, s.Doubts.Locked
	}
	if s.Sync.Older.Missing > 0 {
		status.Older = new(client.Older(s.Sync.Older))
	}
	status.Copying, status.Cold = n.copying(), n.coldFolders()
	return status
}

func (n *node) Resume(order chain.Resume) error {
	if n.role() != home.Validator {
		return errors.New("this node is a follower, and only validators take it")
	}
	n.operate(func(o *validator.Operator) { o.Resume(order) })
	return nil
}

func (n *node) IsOnChosenBranch() bool {
	return n.view.status().OnChosenBranch
}

func (n *node) Registry() *chain.Registry {
	return cmp.Or(n.view.status().Registry, &n.home.Genesis.FirstRegistry)
}

func (n *node) Clock() clock.Reading { return n.clock.read() }

func (n *node) clockFault() string { return n.Clock().Fault(n.home.Genesis, n.store.Bounds().Tip) }

// rebuildProgress returns nil unless the store is rebuilding its index.
// rebuildProgress counts a rebuild as under way until the loop has seen it end. Only then does a node know whether its blocks are on the chosen branch.
func (n *node) rebuildProgress() *client.Rebuild {
	switch progress, rebuilding := n.store.Rebuilding(); {
	case rebuilding:
		return &client.Rebuild{Stage: string(progress.Stage), Height: progress.Height, HeightsLeft: progress.Left}
	case n.view.status().Rebuilding:
		return &client.Rebuild{Stage: string(store.LocatingBlobs), Height: n.store.Bounds().Tip.Height}
	}
	return nil
}

func (n *node) NextCommit() <-chan struct{} { return n.view.nextCommit() }

func (n *node) StalledFor() time.Duration { return n.view.stall() }

// Repair drops the request if the loop is swamped: the next read or scrub asks again.
func (n *node) Repair(height uint64) {
	select {
	case n.calls <- func() { n.replica.Repair(height) }:
		if n.store.Standing(height).HasBlock() {
			n.metrics.damaged.Inc()
		}
	default:
	}
}

// RenewSearch drops the request if the loop is swamped: the status stays stale, and is asked for again.
func (n *node) RenewSearch() {
	select {
	case n.calls <- func() { n.replica.RenewSearch() }:
	default:
	}
}

func (n *node) CountPost(outcome string, wait time.Duration) {
	if n.metrics.posts.WithLabelValues(outcome).Inc(); outcome == "saved" {
		n.metrics.postWait.Observe(wait.Seconds())
	}
}

func (n *node) Metrics() http.Handler { return n.metrics.handler }
