package replica

import (
	"cmp"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/follow"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// restoreNote keeps the note that this node was restored, until it has rejoined a live chain. A follower says so in
// its heartbeats, and a validator in its answers. Package voter says what the note holds back.
type restoreNote struct {
	*restorenote.Kept
	env     *host.Env
	feeder  *follow.Feeder
	started chain.Time
}

// newRestoreNote gives a node with an empty store a note, since it could fetch old blocks and then, as a follower, pass for a witness of them.
func newRestoreNote(env *host.Env, c Config, feeder *follow.Feeder) restoreNote {
	n := restoreNote{cmp.Or(c.Note, new(restorenote.Kept)), env, feeder, env.Clock()}
	_, isRebuilding := env.Store.Rebuilding()
	if n.Since == 0 && env.Store.Bounds().Tip.Height == 0 && !isRebuilding && !env.IsAtLaunch() {
		env.Check(n.Take(c.Fork.Era, true))
	}
	feeder.Restored = n.Since > 0 && !env.IsValidator()
	return n
}

// endIfLive takes a block that the node has committed as it was decided. The chain is live if that is dated after the start.
func (n *restoreNote) endIfLive(tip chain.Anchor) {
	if n.Since == 0 || tip.Time <= n.started {
		return
	}
	n.feeder.Restored = false
	if err := n.End(); err != nil {
		n.env.Logger.Warn("cannot remove the note of this node's restore, so it counts as restored at its next start", "error", err.Error())
	}
}
