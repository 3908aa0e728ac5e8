package catchup

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Rebuilder drives a [Syncer] while the store rebuilds its index, in place of
// [Syncer.Step]. The store has its blocks, so none is fetched. It lacks only
// headers, and those come by the same descent as before a fast-forward.
type Rebuilder struct {
	syncer   *Syncer
	stepping bool // the store has been asked for a step, and has not yet reported
	stepAt   time.Time
}

// NewRebuilder returns a Rebuilder that asks the store for a step first, to learn what it needs.
func NewRebuilder(s *Syncer) *Rebuilder { return &Rebuilder{syncer: s} }

// Stepped reports how far the store has come with the step that [Actions.StepRebuild] asked for.
func (r *Rebuilder) Stepped(progress store.Rebuild) {
	s := r.syncer
	r.stepping, s.descent, s.clock.changed = false, nil, true
	if progress.Stage == store.FetchingHeaders {
		s.descent = &descent{next: progress.Missing.Height, hash: progress.Missing.Hash, whole: true}
	}
}

// StepAgainAt takes the place of [Rebuilder.Stepped] if the step needs a cold folder that does not answer.
func (r *Rebuilder) StepAgainAt(t time.Time) { r.stepping, r.stepAt = false, t }

// Step fetches the headers that the store waits for, or else has it take a step.
func (r *Rebuilder) Step(now time.Time) Actions {
	s := r.syncer
	s.clock.now, s.clock.wake = now, time.Time{}
	if s.pipeline.expire(&s.clock, s.tip, s.Chooser.giveUp); s.descent != nil {
		s.fastForward.link()
	}
	if r.needsHeaders() {
		s.fetcher.fetch(s.descent.need(s, 0))
	} else if !r.stepping && s.clock.due(r.stepAt) {
		r.stepping, s.out.StepRebuild = true, true
	}
	s.measure()
	return s.out.take(s.clock.wake)
}

func (r *Rebuilder) needsHeaders() bool { return r.syncer.descent != nil && r.syncer.descent.next > 0 }

// Progress is [Syncer.Progress] with the reasons that can hold up a rebuild.
func (r *Rebuilder) Progress() Progress {
	s, p := r.syncer, r.syncer.Progress()
	switch p.Reason = ""; {
	case !r.needsHeaders():
	case len(s.peers) == 0:
		p.Reason = "no peer is connected"
	case s.target.height < s.descent.next:
		p.Reason = fmt.Sprintf("no peer has shown that it has header %d", s.descent.next)
	case s.clock.now.Sub(s.meter.movedAt) > 2*timing.SyncTimeout:
		p.Reason = fmt.Sprintf("no peer has delivered header %d", s.descent.next)
	}
	return p
}
