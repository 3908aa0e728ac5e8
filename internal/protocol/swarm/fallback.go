package swarm

import (
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A follower is starved once two suppliers could have failed in turn, or the last validator could have shown a slice.
// Its gateways then have as long as a third supplier, before sync is asked.
const starvesAfter, syncsAfter = 2, 3

// fallback is what a follower does when slices stop coming.
type fallback struct {
	givenUp      uint64 // the last height that was left to sync
	hasFailed    bool
	starvedUntil time.Time
	spells       limit.Backoff
	// These count the slices that have come since it last began to be starved.
	fromNeighbours, fromGateways int
}

func (f *fallback) isStarved(now time.Time) bool { return now.Before(f.starvedUntil) }

// starve begins a time in which the gateways show this follower every slice. That time is short, since a region whose followers all
// queue at the gateways is much slower than one whose followers share. It doubles for as long as the neighbours bring little.
func (f *fallback) starve(now time.Time) (hasBegun bool) {
	if f.isStarved(now) {
		return false
	}
	if 3*f.fromNeighbours > f.fromGateways {
		f.spells = limit.Backoff{}
	}
	f.starvedUntil, f.fromNeighbours, f.fromGateways = now.Add(f.spells.Next(timing.IdleTick, timing.ShunFor)), 0, 0
	return true
}

func (f *fallback) count(from *member) {
	if from.isNeighbour() {
		f.fromNeighbours++
	} else {
		f.fromGateways++
	}
}

// TakeFailure reports whether a block has been left to sync since the last call.
func (s *Swarm) TakeFailure() (hasFailed bool) {
	hasFailed, s.fallback.hasFailed = s.fallback.hasFailed, false
	return hasFailed
}

// Reach returns the last committed height that sync may fetch now. A block is left to the swarm for as long
// as verified slices of it keep coming, so no claim can hold sync off.
func (s *Swarm) Reach() uint64 {
	tip, h := s.heights.Tip().Height, s.heights.Current()
	if s.heights.FarBehind() || s.isCrowdedOut() || len(s.members.all) == 0 || s.heights.Target() == tip {
		return math.MaxUint64
	}
	if h.Decision() != nil && s.fallback.givenUp != h.Number() {
		if s.heights.Committing {
			return tip
		}
		if (s.hasStopped(h.Rows(), starvesAfter) || s.trickles()) && s.fallback.starve(s.env.Now()) {
			s.members.giveUpOne()
			s.heights.Notify(host.Starved, h.Decision().Hash())
		}
		if !s.hasStopped(h.Rows(), syncsAfter) {
			return tip
		}
		s.fallback.givenUp, s.fallback.hasFailed = h.Number(), true
	}
	for height := tip + 2; height <= s.heights.Target(); height++ { // Sync stops before a later block that is here or coming.
		if c := s.heights.Decisions.At(height); !c.IsZero() && len(c.Header().Rows) > 0 && (s.inventory.Holds(c.Header()) || !s.hasStopped(c.Header().Rows, syncsAfter)) {
			return height - 1
		}
	}
	return math.MaxUint64
}

// isCrowdedOut reports whether a follower on a tight link lags. Slices of later blocks would then only take the link from the sync of the next.
func (s *Swarm) isCrowdedOut() bool {
	return !s.env.IsValidator() && s.env.Downlink.IsTight() && s.heights.Target() > s.heights.Tip().Height+2
}

// trickles reports whether slices come so slowly that the follower is over two heights behind, although its downlink has room.
// Blocks can follow each other faster than a slice spreads, so a row must also have been awaited for a while.
func (s *Swarm) trickles() bool {
	if len(s.lacking) == 0 || s.heights.Target() <= s.heights.Tip().Height+2 || s.env.DownlinkLoad() > blobs.BusyLoad {
		return false
	}
	r := s.lacking[0]
	return !r.decidedAt.IsZero() && s.env.DueOrWake(r.decidedAt.Add(starvesAfter*timing.SliceWait(sliceSize(r.ref))))
}

// hasStopped reports whether no slice of a decided block has come for so many times the patience with a supplier.
// The few that gateways seed to any follower hold sync off, but do not keep it from being starved, unless it hedges.
func (s *Swarm) hasStopped(refs []chain.RowRef, patiences time.Duration) bool {
	var movedAt time.Time
	wait := timing.SyncGrace
	for _, ref := range refs {
		if r := s.rows[ref]; r != nil {
			at := r.movedAt
			if patiences == starvesAfter && !s.env.Now().Before(s.fetcher.hedgesUntil) {
				at = r.sharedAt
			}
			if at.After(movedAt) {
				movedAt = at
			}
			if r.whole == nil {
				wait = max(wait, patiences*s.fetcher.patience(ref))
			}
		}
	}
	if !slices.ContainsFunc(s.members.all, func(m *member) bool { return m.isGateway() && m.Near() }) {
		wait += 2 * timing.Crossing
	}
	return s.env.DueOrWake(movedAt.Add(wait))
}
