package followtree

import (
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Trail is how a follower goes on while it [pending.Heights.Trails].
//
// A late block makes a whole subtree late. If all of it turned to sync, it would fill the validators' uplinks and never catch up.
// So only the follower just below the trouble fetches. It passes the blocks on, and the others wait for that. See journal/late-trees.md.
type Trail struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *blobs.Inventory
	seeker    *Seeker

	awaited uint64    // the height after the tip
	since   time.Time // from when that is known to be committed
	isAlive bool      // The upstream has been heard since about then.

	rowAt     time.Time // when the tree last brought a row
	usefulAt  time.Time // and one of the block that was then awaited
	currentAt time.Time // when this follower last lacked at most one block
	abreastAt time.Time // and when at most one of its upstream's
	soughtAt  time.Time // when it last looked for another place
}

// NewTrail returns the one of a follower.
func NewTrail(env *host.Env, heights *pending.Heights, inventory *blobs.Inventory, seeker *Seeker) *Trail {
	return &Trail{env: env, heights: heights, inventory: inventory, seeker: seeker}
}

// RowCame notes a row from the upstream or one of its mates, before it is kept. A repeat is no progress, or one row could hold sync off.
func (t *Trail) RowCame(row chain.RowRef) {
	if _, isHeld := t.inventory.Row(row); isHeld {
		return
	}
	if t.rowAt = t.env.Now(); slices.Contains(t.heights.Current().Rows(), row) {
		t.usefulAt = t.rowAt
	}
}

// Reach returns the last committed height that sync may fetch now. It is at most three ahead, so that blocks come in order and can be passed on.
func (t *Trail) Reach() uint64 {
	now, tip := t.env.Now(), t.heights.Tip().Height
	if !t.heights.Behind() {
		t.currentAt = now
	}
	if t.awaited != tip+1 || t.heights.Target() == tip {
		t.awaited, t.since, t.isAlive = tip+1, now, false
	}
	switch {
	case !t.heights.Trails():
		return math.MaxUint64
	case t.seeker.upstream != nil && t.isComingOrWake():
		return tip
	}
	return tip + 3
}

// isComingOrWake reports whether the tree has brought the next block, is bringing rows at a good part of the link's speed,
// or is itself waiting for that block. The last is only the upstream's word, so it counts for a moment at each block and for a few seconds in all.
func (t *Trail) isComingOrWake() bool {
	env, up, gap := t.env, t.seeker.upstream, timing.RowGap(t.env.Charter)
	if d := t.heights.Current().Decision(); d != nil && t.inventory.Holds(d.Header()) || env.DownlinkLoad() > 1.0/crewSize && !env.DueOrWake(t.usefulAt.Add(gap)) {
		return true
	}
	wait := 2 * timing.Jitter // An upstream that fetches a commit passes it on at once.
	t.isAlive = t.isAlive || env.Silence(up.Key) < env.Now().Sub(t.since)+timing.SyncGrace
	if t.isAlive && !up.busy && !t.seeker.isSlow && up.height <= t.awaited && up.height+2 >= t.awaited && env.Now().Sub(t.currentAt) < timing.RoamEvery {
		wait = 2 * gap
	}
	return !env.DueOrWake(t.since.Add(wait))
}

// Judge notes whether the tree has brought the block that is now the tip. An upstream that is only slow is kept until there is another.
func (t *Trail) Judge(fed bool) {
	s, now := t.seeker, t.env.Now()
	if fed && t.heights.Trails() { // The upstream may have fetched it, and then shows no lineage.
		s.rooted = now
	}
	switch {
	case t.heights.Trails() && !fed && s.upstream != nil && s.hasFed && s.misses > 0 && now.Sub(t.rowAt) < timing.LinkSilence:
		s.fetchedAt, s.isSlow = now, true
		t.seekElsewhere()
	case t.heights.Behind() && !(t.heights.Trails() && s.hasFed):
		s.Excuse(now)
	default:
		s.Committed(fed, now)
	}
}

func (t *Trail) seekElsewhere() {
	if s, now := t.seeker, t.env.Now(); s.asking.to == nil && len(s.leads) == 0 && now.Sub(t.soughtAt) > timing.SearchEvery {
		t.soughtAt = now
		s.beginSearch(now)
	}
}

// Tend looks for another place if the upstream holds this follower up. It reports
// whether this one does the same to its children, by having long been behind its upstream.
func (t *Trail) Tend() (holdsUp bool) {
	up, now := t.seeker.upstream, t.env.Now()
	if up == nil || up.height <= t.heights.Tip().Height+1 || !timing.HasLargeBlocks(t.env.Charter) {
		t.abreastAt = now
	}
	if up != nil && up.busy && t.heights.Behind() && t.heights.Trails() {
		t.seekElsewhere()
	}
	return now.Sub(t.abreastAt) > timing.HeartbeatOverdue
}
