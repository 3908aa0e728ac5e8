package host

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// IsAtLaunch reports whether the node has no block, and its clock shows that the chain has only just begun.
// Nothing may be signed meanwhile, so that a validator which starts then knows that it has signed nothing.
func (e *Env) IsAtLaunch() bool {
	return e.Store.Bounds().Tip.Height == 0 && e.Clock() < e.endOfLaunch()
}

// AwaitsEndOfLaunch is [Env.IsAtLaunch], and wakes the node when that ends.
func (e *Env) AwaitsEndOfLaunch() bool { return e.IsAtLaunch() && !e.ClockDueOrWake(e.endOfLaunch()) }

func (e *Env) endOfLaunch() chain.Time { return e.Charter.Time.Add(timing.Launch) }
