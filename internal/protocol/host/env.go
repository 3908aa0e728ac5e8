package host

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Env is what every part of one replica is given: the host, the node's fixed
// facts, and its disk. It holds no state of the protocol.
type Env struct {
	Host
	*timing.Alarm
	// Slowness is measured by a validator, at each vote and commit. On a follower it stretches nothing.
	timing.Slowness
	// Downlink is measured by sync and the swarm, and sizes the requests of both.
	Downlink timing.Downlink

	Charter  *chain.Charter
	Self     wire.Contact
	Index    int // of this node among the validators, or -1 on a follower
	Store    *store.Store
	Charters *charterdir.Dir
	Logger   *slog.Logger
	Rand     *rand.Rand
	AtTip    Writes

	err       error
	throttled map[chain.PublicKey]time.Time // until when
}

// IsValidator reports whether the charter lists this node.
func (e *Env) IsValidator() bool { return e.Index >= 0 }

// Check records a failure of the disk or a fork, if err is one, and reports whether there has been none so far.
func (e *Env) Check(err error) bool {
	if e.err == nil {
		e.err = err
	}
	return e.err == nil
}

// Err returns the first such failure. Nothing may be done after it.
func (e *Env) Err() error { return e.err }

// Throttle has a validator that floods counted as throttled until some time, although it may be within its budget.
func (e *Env) Throttle(key chain.PublicKey, until time.Time) {
	if e.throttled == nil {
		e.throttled = map[chain.PublicKey]time.Time{}
	}
	e.throttled[key] = until
}

// IsThrottled is [Host.IsThrottled], and also holds after [Env.Throttle].
func (e *Env) IsThrottled(key chain.PublicKey) bool {
	until, floods := e.throttled[key]
	return floods && e.Now().Before(until) || e.Host.IsThrottled(key)
}

// Writes counts the background work that may move the store's tip or stage blobs. The next replica waits for it, so it must not
// wait for a cold disk while the node could vote. All other work goes on beside the next replica, and its result is dropped.
type Writes struct{ running atomic.Int32 }

// Count wraps such work for [Host.Background].
func (w *Writes) Count(work func() (then func())) func() (then func()) {
	w.running.Add(1)
	return func() func() {
		defer w.running.Add(-1)
		return work()
	}
}

// Any reports whether some has yet to end.
func (w *Writes) Any() bool { return w.running.Load() > 0 }
