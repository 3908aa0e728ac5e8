package devnet

import (
	"context"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// starvePeriod is about the time slice of a busy core.
const starvePeriod = 25 * time.Millisecond

// Starve lets the process run for only a share of the time, until ctx ends.
func (p *Process) Starve(ctx context.Context, share float64) {
	running := time.Duration(share * float64(starvePeriod))
	for monotonic.Sleep(ctx, running) {
		p.Pause()
		monotonic.Sleep(ctx, starvePeriod-running)
		p.Resume()
	}
}

// DelaySyncs makes each fsync of one of [Network.SlowDisks] take so much longer. Several can wait at once.
func (p *Process) DelaySyncs(by time.Duration) { p.syncDelay.Store(int64(by)) }
