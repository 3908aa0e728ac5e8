package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

// attemptTimeout leaves an attempt the time to say why it has failed.
const attemptTimeout = readTimeout - otherAfter

var errNoTurn = errors.New("too many reads are under way")

// read returns the first answer of the archive or the nodes, each of which verifies it. It begins with the one that is likelier to have the height.
// Neither can prove that there is no answer, so any failure is "unavailable". The blob is zero for a header.
func read[T any](ctx context.Context, b backend, height uint64, blob chain.BlobRef, fromArchive, fromNodes func(context.Context) (T, error)) (none T, _ error) {
	payer, _ := api.Payer(ctx)
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	deadline := time.Now().Add(attemptTimeout)
	sources := []func() outcome[T]{
		func() outcome[T] { return attempt(ctx, b.atNodes, payer, deadline, fromNodes) },
		func() outcome[T] {
			if blob.Size <= smallBlob {
				return attempt(ctx, b.atArchives, payer, deadline, fromArchive)
			}
			return attemptPaced(ctx, b.Proxy, payer, blob, fromArchive)
		},
	}
	if b.archive.Offers(height) {
		slices.Reverse(sources)
	}
	outcomes, failures := make(chan outcome[T], 2), []error{}
	for len(failures) < 2 && ctx.Err() == nil {
		var other <-chan time.Time
		if len(sources) > 0 {
			go func(ask func() outcome[T]) { outcomes <- ask() }(sources[0])
			sources, other = sources[1:], time.After(otherAfter)
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			failures = append(failures, o.err)
		case <-other:
		case <-ctx.Done():
		}
	}
	if ctx.Err() == nil {
		b.warn("a read has failed", fmt.Errorf("at height %d: %w", height, errors.Join(failures...)))
	}
	return none, b.readFailure(height)
}

type outcome[T any] struct {
	value T
	err   error
}

// attemptPaced is [attempt] for a blob in the store.
func attemptPaced[T any](ctx context.Context, p *Proxy, payer fair.Client, blob chain.BlobRef, ask func(context.Context) (T, error)) outcome[T] {
	flow := p.inflowOf(blob)
	deadline, ok := flow.enter(ctx, payer, blob.Size, time.Now())
	if ok && flow == p.inflow && p.inflowOf(blob) != flow { // Another read of it has failed meanwhile.
		flow.leave(blob.Size, false, 0)
		flow = p.hanging.inflow
		deadline, ok = flow.enter(ctx, payer, blob.Size, deadline.Add(-attemptTimeout))
	}
	if !ok {
		return outcome[T]{err: errNoTurn}
	}
	began := time.Now()
	o := attempt(ctx, p.atArchives, payer, deadline, ask)
	if o.err == nil {
		p.hanging.remove(blob.Commitment)
	} else if !errors.Is(o.err, errNoTurn) && time.Since(began) > inflowSpan {
		p.hanging.add(blob.Commitment)
	}
	flow.leave(blob.Size, o.err == nil, time.Since(began))
	return o
}

func (p *Proxy) inflowOf(blob chain.BlobRef) *inflow {
	if p.hanging.has(blob.Commitment) {
		return p.hanging.inflow
	}
	return p.inflow
}

// attempt waits for a turn, and asks one source. From then it goes on if the caller leaves.
// Otherwise a rollup whose timeout is shorter than a move to another node would never let the client move.
func attempt[T any](ctx context.Context, turns *fair.Turns, payer fair.Client, deadline time.Time, ask func(context.Context) (T, error)) outcome[T] {
	turn := turns.Take(ctx, payer, deadline)
	if turn == nil {
		return outcome[T]{err: errNoTurn}
	}
	ended := make(chan outcome[T], 1)
	go func() {
		defer turn.End()
		ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
		value, err := ask(ctx)
		ended <- outcome[T]{value, err}
	}()
	select {
	case o := <-ended:
		return o
	case <-time.After(time.Until(deadline) + otherAfter): // A disk that hangs heeds no context.
		return outcome[T]{err: context.DeadlineExceeded}
	}
}
