package host

import "github.com/barge-chain/barge/internal/protocol/timing"

// IsAtLaunch reports whether the node has no block, and its clock shows that the chain has only just begun.
func (e *Env) IsAtLaunch() bool {
	return e.Store.Bounds().Tip.Height == 0 && e.Clock().Sub(e.Genesis.Time) <= timing.Launch
}
