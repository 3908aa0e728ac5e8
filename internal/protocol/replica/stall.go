package replica

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// stallWatch knows whether this node can get a post committed.
type stallWatch struct {
	r         *Replica
	startedAt time.Time
	reason    string // why it cannot, or ""
}

// tend judges whether this node can get a post committed. If not, it tells the waiting clients, and if it is cut off, its followers.
//
// The time since the last block cannot decide that soon enough, because a liar's round or an overloaded chain takes as long as
// a client should wait. So a node goes by whom it still hears, and by the time alone only once no round can explain the wait.
func (w *stallWatch) tend() {
	r, progressed := w.r, w.startedAt
	if at := r.heights.CommittedAt(); at.After(progressed) {
		progressed = at
	}
	w.reason = ""
	if r.env.DueOrWake(progressed.Add(timing.CutOffAfter)) {
		w.reason = w.missingQuorum()
	}
	r.feeder.SetCutOff(w.reason != "")
	if limit := timing.LongestHeight(r.env.Genesis.BlockInterval.Duration); w.reason == "" && r.env.DueOrWake(progressed.Add(limit)) {
		w.reason = fmt.Sprintf("a quorum can be reached, but no block has come in %v", limit)
	}
	if w.reason != "" {
		r.intake.Dismiss()
	}
}

// missingQuorum returns "" if this node hears a quorum of validators, or as a follower hears a peer that does.
//
// Of the other followers only the upstream counts. The trees have no cycles, so two followers cannot take each other's word for it.
func (w *stallWatch) missingQuorum() string {
	r := w.r
	if r.validator != nil {
		return r.validator.MissingQuorum()
	}
	upstream, _ := r.follower.seeker.Upstream()
	for _, p := range r.peers.All() {
		if (p.IsValidator() || p.Key == upstream.Key) && p.HearsQuorum() && r.env.Silence(p.Key) < timing.CutOffAfter {
			return ""
		}
	}
	return "no peer can be reached that hears a quorum of validators"
}
