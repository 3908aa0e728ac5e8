package replica

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// stallWatch knows whether this node can get a post committed.
type stallWatch struct {
	r         *Replica
	startedAt time.Time
	reason    string // why it cannot, or ""

	heardAt   time.Time      // when a follower last heard a peer that hears a quorum; zero if one has said otherwise since
	round     chain.Position // the height and round that it last saw
	excusedAt time.Time      // when a round last failed that may have been a liar's
}

// tend judges whether this node can get a post committed. If not, it tells the waiting clients, and if it is cut off, its followers.
//
// The time since the last block cannot decide that soon enough, because a liar's round or an overloaded chain takes as long as
// a client should wait. So a node goes by whom it still hears, and by the time alone only once no round can explain the wait.
func (w *stallWatch) tend() {
	r, committedAt := w.r, w.r.heights.CommittedAt()
	progressed := later(w.startedAt, committedAt)
	w.reason = ""
	if r.follower != nil {
		w.listen()
	}
	if r.env.DueOrWake(progressed.Add(timing.CutOffAfter)) {
		w.reason = w.missingQuorum()
	}
	// A node that has just started gives its own clients time, but tells no follower that it hears what it does not.
	r.feeder.SetCutOff(w.reason != "" || committedAt.IsZero() && w.missingQuorum() != "")
	w.watchRounds()
	if limit := timing.LongestHeight(r.env.Genesis.BlockInterval.Duration); w.reason == "" && r.env.DueOrWake(later(progressed, w.excusedAt).Add(limit)) {
		w.reason = fmt.Sprintf("a quorum can be reached, but no block has come in %v", limit)
	}
	if w.reason != "" {
		r.intake.Dismiss()
	}
}

// watchRounds excuses the time of failed rounds for as long as all their proposers together can be liars, since any number of those may come in a row.
//
// A follower sees no votes, and a liar can open its own round at any time. So it believes only the round that comes next.
func (w *stallWatch) watchRounds() {
	h, g := w.r.heights.Current(), w.r.env.Genesis
	if h.Number() != w.round.Height {
		w.round = chain.Position{Height: h.Number()}
	}
	if h.Round() <= w.round.Round {
		return
	}
	isBelieved := w.r.validator != nil || h.Round() == w.round.Round+1
	w.round.Round = h.Round()
	if isBelieved && !g.IncludesHonest(g.Power(h.Order().Before(h.Round()))) {
		w.excusedAt = w.r.env.Now()
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// listen notes what a follower's peers say. Their word outlasts their sessions, since on a slow chain a follower gives up its standbys before it has others.
func (w *stallWatch) listen() {
	r := w.r
	var heardAt time.Time
	for _, p := range r.peers.All() {
		switch {
		case !w.isSource(p):
		case p.HearsQuorum():
			heardAt = later(heardAt, r.env.Now().Add(-r.env.Silence(p.Key)))
		case p.IsCutOff():
			w.heardAt = time.Time{}
		}
	}
	w.heardAt = later(w.heardAt, heardAt)
}

// isSource reports whether a follower takes a peer's word.
// Of the other followers only the upstream counts. The trees have no cycles, so two followers cannot take each other's word for it.
func (w *stallWatch) isSource(p *peers.Peer) bool {
	return p.IsValidator() || w.r.follower.isUpstream(p)
}

// disconnected shortens the word of a source that the follower has not left by choice. It may have been about to say that it is cut off.
func (w *stallWatch) disconnected(p *peers.Peer) {
	if !w.isSource(p) || w.r.follower.seeker.HasHungUp(p.Key) {
		return
	}
	if latest := w.r.env.Now().Add(timing.LastWordLasts - timing.CutOffAfter); w.heardAt.After(latest) {
		w.heardAt = latest
	}
}

// missingQuorum returns "" if this node hears a quorum of validators, or as a follower has lately heard a peer that does.
func (w *stallWatch) missingQuorum() string {
	if w.r.validator != nil {
		return w.r.validator.MissingQuorum()
	}
	if !w.r.env.DueOrWake(w.heardAt.Add(timing.CutOffAfter)) {
		return ""
	}
	return "no peer can be reached that hears a quorum of validators"
}
