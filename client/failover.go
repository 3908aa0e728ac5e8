package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"
)

const (
	postTimeout = 45 * time.Second // longer than a node takes to say "pending"
	maxHedges   = 2                // a slow chain must not be sent every post many times over
	minPause    = 100 * time.Millisecond
	maxPause    = 2 * time.Second
)

// readTimeout leaves a node time to make sure before it says "not found".
func (c *Client) readTimeout() time.Duration {
	return 2*c.genesis.ClockBound.Duration + 2*c.genesis.BlockInterval.Duration + 8*time.Second
}

// attempt gets an answer from one node and checks it.
type attempt[T any] func(context.Context, Node) (T, error)

type outcome[T any] struct {
	node  int
	value T
	err   error
}

// ask returns the first good answer. It starts with the preferred node, and
// brings in one more whenever a node fails or the wait grows long.
func ask[T any](ctx context.Context, c *Client, timeout time.Duration, try attempt[T]) (value T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[T])
	first, started := int(c.preferred.Load()), 0
	start := func(more int) {
		for end := min(started+more, len(c.nodes)); started < end; started++ {
			go keepTrying(ctx, c, (first+started)%len(c.nodes), timeout, try, outcomes)
		}
	}
	start(1)

	failures := make([]error, len(c.nodes))
	hedge := time.Tick(c.hedgeAfter)
	for hedges := 0; ; {
		select {
		case <-ctx.Done():
			return value, c.gaveUp(ctx, failures)
		case <-hedge:
			if hedges++; hedges <= maxHedges {
				start(1)
			}
		case o := <-outcomes:
			switch {
			case o.err == nil:
				c.preferred.Store(int32(o.node))
				return o.value, nil
			case isFinal(o.err):
				start(len(c.nodes))
			case errors.Is(o.err, ErrOverloaded): // Another node may have room, but the chain has no more slots.
			case failures[o.node] == nil || errors.Is(failures[o.node], ErrOverloaded):
				start(1)
			}
			failures[o.node] = o.err
			if err := verdict(failures); err != nil {
				return value, err
			}
		}
	}
}

// keepTrying asks one node until it gives a good answer or a final refusal.
func keepTrying[T any](ctx context.Context, c *Client, node int, timeout time.Duration, try attempt[T], outcomes chan<- outcome[T]) {
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		bounded, cancel := context.WithTimeout(ctx, timeout)
		value, err := try(bounded, c.nodes[node])
		cancel()
		if ctx.Err() != nil {
			return
		}
		select {
		case outcomes <- outcome[T]{node, value, err}:
		case <-ctx.Done():
		}
		if err == nil || isFinal(err) {
			return
		}
		if p, ok := errors.AsType[*Problem](err); ok {
			pause = max(pause, min(p.RetryAfter, maxPause))
		}
		select {
		case <-time.After(pause + rand.N(pause/2)):
		case <-ctx.Done():
			return
		}
	}
}

// isFinal reports whether asking the same node again would get the same refusal.
func isFinal(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Code != ErrOverloaded && p.Code != ErrPending && p.Code != ErrUnavailable
}

// verdict returns a refusal once it stands: every node has failed, and more
// than half of them gave that refusal, or none is left to ask again.
func verdict(failures []error) error {
	var commonest *Problem
	counts, final := map[Code]int{}, 0
	for _, err := range failures {
		if err == nil {
			return nil
		}
		if p, _ := errors.AsType[*Problem](err); isFinal(err) {
			final++
			if counts[p.Code]++; commonest == nil || counts[p.Code] > counts[commonest.Code] {
				commonest = p
			}
		}
	}
	switch {
	case commonest != nil && 2*counts[commonest.Code] > len(failures):
		return commonest
	case final == len(failures):
		return fmt.Errorf("the nodes refuse for different reasons: %v", errors.Join(failures...))
	}
	return nil
}

// gaveUp quotes the nodes without wrapping their errors, since none of those stood.
func (c *Client) gaveUp(ctx context.Context, failures []error) error {
	var quotes strings.Builder
	for i, err := range failures {
		if err != nil {
			u, _ := url.Parse(c.nodes[i].URL) // New has checked it.
			u.User = nil                      // It may hold a token.
			fmt.Fprintf(&quotes, "\n  %s: %v", u, err)
		}
	}
	return fmt.Errorf("no node gave a good answer: %w%s", ctx.Err(), &quotes)
}
