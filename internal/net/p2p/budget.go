package p2p

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
)

// budgets makes a [budget.Budgets] safe for all sessions to use.
type budgets struct {
	mu  sync.Mutex
	all *budget.Budgets
}

func (b *budgets) use(f func(all *budget.Budgets, now time.Time)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f(b.all, monotonic.Now())
}

// Reached says how far the chain has come, so that peers may send the messages of each round. See [budget.Budgets.Reached].
func (n *Network) Reached(height uint64, round int) {
	n.budgets.use(func(all *budget.Budgets, _ time.Time) { all.Reached(height, round) })
}

// Committed refunds the followers whose posts are in a block, tells the pacing of sync how fast the chain grows, and lets keys retire.
func (n *Network) Committed(h *chain.Header) {
	n.budgets.use(func(all *budget.Budgets, now time.Time) { all.Committed(now, h.Blobs) })
	n.outboxes.Committed(h)
	n.dismissRetired()
}

// IsThrottled reports whether a peer's messages are being read late. See [budget.Budgets.IsThrottled].
func (n *Network) IsThrottled(key chain.PublicKey) (is bool) {
	n.budgets.use(func(all *budget.Budgets, now time.Time) { is = all.IsThrottled(now, key) })
	return is
}

// Prepay pays for a peer's next posts. See [budget.Budgets.Prepay].
func (n *Network) Prepay(key chain.PublicKey) (credit wire.Credit) {
	n.budgets.use(func(all *budget.Budgets, now time.Time) { credit = all.Prepay(now, key) })
	return credit
}

func (b *budgets) beginSession(key chain.PublicKey) (ok bool) {
	b.use(func(all *budget.Budgets, now time.Time) { ok = all.BeginSession(now, key) })
	return ok
}

// awaitStart waits until a key may begin another session, so that one which keeps reconnecting costs no
// TLS work meanwhile. Only a handshake that proves the key is charged, so nobody but the key's holder can make it wait.
func (n *Network) awaitStart(ctx context.Context, key chain.PublicKey, ask question) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return n.await(ctx, key, ask, "a peer that reconnects again and again must wait")
}

// question asks one of a key's budgets how long it must wait.
type question func(*budget.Budgets, time.Time, chain.PublicKey) time.Duration

// callWait is how long to hold a key's call. It takes the next tick, since an earlier one would leave a short wait to sleep
// alone, but never one past the promised time. It is not for a dialer, whose own pause has used some of that time.
func callWait(all *budget.Budgets, now time.Time, key chain.PublicKey) time.Duration {
	return min(onTick(now, all.SessionWait(now, key), tick-1), budget.SessionEvery)
}

// await sleeps for as long as one of a key's budgets says to wait.
func (n *Network) await(ctx context.Context, key chain.PublicKey, ask question, warning string) error {
	for ctx.Err() == nil {
		var wait time.Duration
		if n.budgets.use(func(all *budget.Budgets, now time.Time) { wait = ask(all, now, key) }); wait == 0 {
			return nil
		}
		n.log.warn(warning, "key", key)
		sleep(ctx, wait)
	}
	return context.Cause(ctx)
}

// onTick has a long wait end on the last [tick] that makes it longer by slack at most.
func onTick(now time.Time, wait, slack time.Duration) time.Duration {
	if wait < longWait {
		return wait
	}
	return now.Add(wait + slack).Truncate(tick).Sub(now)
}

// payForFrame charges the peer for a frame that has begun, and waits until it has paid.
func (r *reader) payForFrame(kind wire.Kind, size int) error {
	r.readsLeft = readsPerFrame + size/bytesPerRead
	return r.pay(func(all *budget.Budgets, now time.Time) { all.Charge(now, r.peer.Key, kind, size) })
}

// payForRead charges a peer that makes more reads than its frames have paid for, by keepalives or by tiny chunks or records.
func (r *reader) payForRead() error {
	if r.readsLeft--; r.readsLeft >= 0 {
		return nil
	}
	r.readsLeft = readsPerFrame
	return r.pay(func(all *budget.Budgets, now time.Time) { all.ChargeOverhead(now, r.peer.Key) })
}

// awaitWake has a peer that sends its bytes in more packets than its frames need read on the shared [tick].
// It works beneath TLS, since a record can come a byte at a time, and no frame shows until its end.
func (r *reader) awaitWake() error {
	if now := monotonic.Now(); !r.wakes.Take(now, wakeEvery, wakeBurst*wakeEvery) {
		sleep(r.ctx, now.Add(tick).Truncate(tick).Sub(now))
		return r.ctx.Err()
	}
	return nil
}

func (r *reader) earnWakes(count int) {
	r.wakes.Charge(monotonic.Now(), -time.Duration(count)*wakeEvery)
}

func (r *reader) pay(charge func(*budget.Budgets, time.Time)) error {
	return r.network.await(r.ctx, r.peer.Key, func(all *budget.Budgets, now time.Time, key chain.PublicKey) time.Duration {
		if charge != nil {
			charge(all, now)
			charge = nil
		}
		return onTick(now, all.Wait(now, key), 0)
	}, "a peer is over its budget, and is read more slowly")
}
