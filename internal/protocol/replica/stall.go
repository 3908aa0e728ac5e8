package replica

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// stallWatch knows whether this node can get a post committed.
type stallWatch struct {
	r         *Replica
	startedAt time.Time
	reason    string // why it cannot, or ""
	room      roomWatch
	// wasInTouch says that the replica before this one heard a quorum to its end. That lasts for the time that a start is given.
	wasInTouch bool
	deniedAt   time.Time // since when a follower has been cut off on its source's word, or zero

	round     chain.Position // the height and round that a validator last saw
	excusedAt time.Time      // when a round of that height last failed that may have been a Byzantine node's
	linkedAt  time.Time      // when it last heard a third of the power
}

// tend judges whether this node can get a post committed. If not, it tells the waiting clients, and if it is cut off, its followers.
//
// The time since the last block cannot decide that soon enough, because a Byzantine node's round or an overloaded chain takes as long as
// a client should wait. So a node goes by whom it still hears, and by the time alone only once no round can explain the wait.
func (w *stallWatch) tend() {
	r, committedAt := w.r, w.r.heights.CommittedAt()
	// Commits count only while it hears those who take its posts. Any follower that dials it can bring it blocks, but is handed none.
	servedAt := w.listen()
	if servedAt.After(committedAt) {
		servedAt = committedAt
	}
	w.reason = ""
	if r.env.DueOrWake(later(w.startedAt, servedAt).Add(timing.CutOffAfter)) {
		w.reason = w.missingQuorum()
	}
	if r.follower != nil {
		r.follower.seeker.SetCutOff(w.reason != "", r.env.Now())
	}
	// A node that has just started gives its own clients time, but tells no follower that it hears what it does not.
	cutOff := w.reason != "" || servedAt.IsZero() && !w.wasInTouch && w.missingQuorum() != ""
	losingQuorum := !cutOff && r.env.DueOrWake(servedAt.Add(timing.KeepaliveEvery)) && r.env.DueOrWake(w.sureAt().Add(timing.KeepaliveEvery))
	r.feeder.SetCutOff(cutOff, losingQuorum)
	r.feeder.SetEnd(w.end(losingQuorum))
	if r.follower != nil && w.isDisputed() {
		w.reason = ""
	}
	r.requester.AskPatience(r.follower != nil && w.reason == "" && r.env.DueOrWake(w.asksPatienceAt()))
	if w.reason == "" && r.env.DueOrWake(w.givesUpAt()) {
		w.reason = fmt.Sprintf("a quorum can be reached, but no block has come in %v", w.longestHeight().Truncate(time.Second))
	}
	if w.reason != "" {
		r.intake.Dismiss()
	}
}

// isDisputed reports whether a gateway contradicts the source that has cut a follower off. That follower goes on taking posts for as long as
// it needs to find another upstream. It does not pass a gateway's word on, so no ring of followers can keep one alive.
func (w *stallWatch) isDisputed() bool {
	env, f := w.r.env, w.r.follower
	if w.reason == "" {
		w.deniedAt = time.Time{}
	} else if w.deniedAt.IsZero() && f.sources.areCutOff() {
		w.deniedAt = env.Now()
	}
	return !w.deniedAt.IsZero() && f.seeker.HasSureGateway(env.Now()) && !env.DueOrWake(w.deniedAt.Add(timing.HeartbeatOverdue+timing.RoamEvery))
}

// end returns when a follower that is losing its quorum will be cut off, if only a new session can avert that, and otherwise zero.
// It may freeze before it can say so, and its followers would then believe it for longer than it does itself.
func (w *stallWatch) end(losingQuorum bool) time.Time {
	if !losingQuorum || w.r.follower == nil {
		return time.Time{}
	}
	end, spent := w.r.follower.sources.areSpent()
	if !spent {
		return time.Time{}
	}
	return later(end, later(w.startedAt, w.r.heights.CommittedAt()).Add(timing.CutOffAfter))
}

// listen notes what the peers show, and returns when this node last heard those who take its posts. A validator must hear
// a third of the power, since only then is one of those sure to be in the quorum that makes the blocks.
func (w *stallWatch) listen() (linkedAt time.Time) {
	r := w.r
	if r.validator != nil {
		if w.watchRounds(); w.linkedAt.Before(r.heights.CommittedAt()) {
			w.linkedAt = later(w.linkedAt, r.validator.HeardAt(r.env.Charter.IncludesHonest))
		}
		return w.linkedAt
	}
	sources := r.follower.sources
	outlets, _ := r.follower.seeker.Outlets(r.env.Now())
	nextHop := sources.nextHop(outlets)
	r.feeder.SetRoute(sources.route(nextHop))
	sources.trace(nextHop, outlets)
	if sources.listen(); sources.areCutOff() {
		return time.Time{} // A source that says that it is cut off may still pass blocks on.
	}
	return sources.linked.time()
}

// givesUpAt returns until when a node that hears a quorum waits for a block.
// A follower sees no votes, and a Byzantine node can open its own round at any time. So it waits on only as long as the validators sign that they do.
// A certified header counts as a block, since posts get their receipts from it.
func (w *stallWatch) givesUpAt() time.Time {
	r := w.r
	began := later(later(w.startedAt, w.excusedAt), later(r.heights.CommittedAt(), r.heights.Ahead.MovedAt()))
	return later(began.Add(w.longestHeight()), r.requester.PatientUntil())
}

// asksPatienceAt returns when a follower begins to ask whether the validators still wait. That leaves time to ask the upstream too.
// One that has posts asks as soon as it is stale, since validators with very slow disks take three slow passes of their loops to answer.
func (w *stallWatch) asksPatienceAt() time.Time {
	lead, interval := 2*timing.NextAnswer, w.r.env.Charter.BlockInterval.Duration
	if w.r.intake.Blobs() > 0 {
		lead = timing.LongestHeight(interval) - timing.StaleAfter(interval)
	}
	return w.givesUpAt().Add(-lead)
}

func (w *stallWatch) longestHeight() time.Duration {
	return timing.LongestHeight(w.r.env.Charter.BlockInterval.Duration) + w.forDisk()
}

// forDisk returns how much longer a height may take if the validators' disks are as slow as this one's.
func (w *stallWatch) forDisk() time.Duration {
	if w.r.validator == nil {
		return 0
	}
	return time.Duration((w.r.env.Disk.Feared() - 1) * float64(time.Second))
}

// patience returns how much longer this validator will let its clients wait because a round has failed, or its disk is slow.
// What its own late start or commit adds is left out: a follower has its own count of that, and Byzantine nodes could make it wait twice.
func (w *stallWatch) patience() time.Duration {
	if w.reason != "" || w.round.Height != w.r.heights.Current().Number() {
		return 0
	}
	began := w.excusedAt
	if w.forDisk() > 0 {
		began = later(began, w.r.heights.CommittedAt())
	}
	return max(0, began.Add(w.longestHeight()).Sub(w.r.env.Now()))
}

// waitsOn reports whether this validator has had no block lately, and may still take posts when a follower next hears of it:
// its time lasts that long, or would begin anew if the current round failed.
func (w *stallWatch) waitsOn() bool {
	env, h := w.r.env, w.r.heights.Current()
	if w.reason != "" || env.Now().Sub(w.r.heights.CommittedAt()) < timing.StaleAfter(env.Charter.BlockInterval.Duration) {
		return false
	}
	return w.givesUpAt().Sub(env.Now()) >= timing.NextAnswer || w.mayBeLiars(consensus.SinceSkip(env.Charter, h.Round()+1))
}

// mayBeLiars reports whether the proposers of the height's first rounds can all be faulty.
func (w *stallWatch) mayBeLiars(rounds int) bool {
	charter := w.r.env.Charter
	return !charter.IncludesHonest(charter.Power(w.r.heights.Current().Order().Before(rounds)))
}

// watchRounds excuses the time of a validator's failed rounds for as long as all their proposers together can be Byzantine nodes, since any number of those may come in a row.
func (w *stallWatch) watchRounds() {
	h, charter := w.r.heights.Current(), w.r.env.Charter
	if h.Number() != w.round.Height {
		w.round, w.excusedAt = chain.Position{Height: h.Number()}, time.Time{}
	}
	if h.Round() <= w.round.Round {
		return
	}
	w.round.Round = h.Round()
	failed := h.Round()
	if w.reason == "" { // A skip round that a stalled height comes to by itself excuses nothing.
		failed = consensus.SinceSkip(charter, failed)
	}
	if w.mayBeLiars(failed) {
		w.excusedAt = w.r.env.Now()
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// sureAt returns when this node last heard a quorum, or as a follower a peer that does and has no doubt of it.
func (w *stallWatch) sureAt() time.Time {
	if w.r.validator != nil {
		return w.r.validator.HeardAt(w.r.env.Charter.IsQuorum)
	}
	return w.r.follower.sources.sureAt
}

// missingQuorum returns "" if this node hears a quorum of validators, or as a follower has lately heard a peer that does.
func (w *stallWatch) missingQuorum() string {
	if w.r.validator != nil {
		return w.r.validator.MissingQuorum()
	}
	if !w.r.env.DueOrWake(w.r.follower.sources.believed.time()) {
		return ""
	}
	return "no peer can be reached that hears a quorum of validators"
}
