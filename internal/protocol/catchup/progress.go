package catchup

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Progress says how far a node is from having caught up.
type Progress struct {
	Target      uint64        // the highest height known to be committed
	Rate        float64       // heights a second, lately; zero unless far behind
	Remaining   time.Duration // at that rate; while headers are left, for those alone
	HeadersLeft uint64        // of the expired heights that are being crossed by their headers
	Repairs     int           // damaged blocks that are still to be fetched
	Unavailable int           // damaged blocks that every connected peer has pruned
	Older       Older
	Filling     Filling
	Crawls      bool   // It has gained little or nothing on the chain in the last trial.
	NeedsLink   bool   // It has crawled while it was far behind, and has not caught up since. Live traffic only takes its link.
	Reason      string // why nothing moves, if that is known
}

// Progress describes the state as of the last Step.
func (s *Syncer) Progress() Progress {
	p := Progress{Target: s.Target(), Rate: s.meter.rate, Older: s.backlog.progress(), Unavailable: s.backlog.unavailable()}
	p.Filling = s.backlog.debt.progress()
	p.Repairs = s.backlog.damaged.count() - p.Unavailable
	p.Crawls, p.NeedsLink = s.meter.crawls, s.meter.needsLink
	left := p.Target - s.tip
	if left > 0 {
		p.Reason = s.obstacle()
	}
	if s.descent != nil {
		left = max(s.descent.next, s.tip) - s.tip
		if d := s.descent; d.toBase {
			left = min(left, d.leftToBase(s.charter))
		}
		p.HeadersLeft = left
	}
	if p.Rate > 0 {
		p.Remaining = time.Duration(min(float64(left)/p.Rate, 1e9) * float64(time.Second))
	}
	return p
}

func (s *Syncer) obstacle() string {
	switch stuck := s.meter.isStuck(s.clock.now); {
	case len(s.peers) == 0:
		return "no peer is connected"
	case !s.fastForward.mayJump() && !slices.ContainsFunc(s.peers, func(p *peer) bool { return p.pruned <= s.tip }):
		return fmt.Sprintf("every peer has pruned block %d, and an archive waits for it: "+
			"add another archive to its contacts, or see \"An archive that stands still\" in docs/troubleshooting.md", s.tip+1)
	case stuck && !s.fastForward.mayJump():
		return fmt.Sprintf("no peer has delivered what follows block %d: if that lasts, see \"An archive that stands still\" in docs/troubleshooting.md", s.tip)
	case stuck:
		return fmt.Sprintf("no peer has delivered what follows block %d: if no node has that, see docs/recovery.md", s.tip)
	}
	return ""
}

// goodPace is how many times faster than the chain a node must go to count as catching up. Peers can hold it to just that.
const goodPace = 4

// outruns reports whether so many heights in some time are a [goodPace].
func outruns(charter *chain.Charter, heights uint64, took time.Duration) bool {
	return float64(heights) >= goodPace*took.Seconds()/charter.BlockInterval.Seconds()
}

// pace is what trials have shown of the node's gain on the chain, since it was last at the tip.
type pace struct {
	trialEnds         time.Time
	trialFrom         uint64 // the tip at the start of the current one
	crawls, needsLink bool
}

// meter measures how fast the tip rises or, in a descent, how fast headers are linked.
type meter struct {
	descending bool
	position   uint64
	movedAt    time.Time
	sampled    uint64 // the position at sampledAt
	sampledAt  time.Time
	rate       float64
	pace
}

func (s *Syncer) measure() {
	s.watchPace()
	m, position := &s.meter, s.tip
	if s.descent != nil {
		position = -s.descent.next // Only differences matter, and this one rises too.
	}
	if !m.sampledAt.IsZero() && m.descending == (s.descent != nil) && s.out.Bridged == nil && s.target.height > s.tip {
		m.advance(position, s.clock.now)
		return
	}
	*m = meter{descending: s.descent != nil, position: position, movedAt: s.clock.now, sampled: position, pace: m.pace}
	if s.target.height > s.tip {
		m.sampledAt = s.clock.now
	}
}

func (s *Syncer) watchPace() {
	m := &s.meter
	m.needsLink = m.needsLink && s.target.height > s.tip+2 // By sync alone it may get no closer.
	if s.target.height <= s.tip+1 || s.descent != nil {
		m.pace, s.Sharer.alone = pace{}, false
	} else if s.clock.due(m.trialEnds) {
		if risen := s.tip - m.trialFrom; !m.trialEnds.IsZero() {
			m.crawls = !outruns(s.charter, risen, timing.SyncTrial)
			m.needsLink = m.needsLink || m.crawls && s.target.height > s.tip+timing.MaxLag
			s.Sharer.judge(risen, m.crawls)
		}
		m.trialEnds, m.trialFrom = s.clock.now.Add(timing.SyncTrial), s.tip
		s.clock.wakeAt(m.trialEnds)
	}
}

func (m *meter) isStuck(now time.Time) bool {
	return !m.movedAt.IsZero() && now.Sub(m.movedAt) > 2*timing.SyncTimeout
}

func (m *meter) advance(position uint64, now time.Time) {
	if position != m.position {
		m.position, m.movedAt = position, now
	}
	if elapsed := now.Sub(m.sampledAt); elapsed >= timing.SyncTimeout/2 {
		rate := float64(max(0, int64(position-m.sampled))) / elapsed.Seconds() // A descent may have begun again.
		if m.rate > 0 {
			rate = (rate + 2*m.rate) / 3
		}
		m.rate, m.sampled, m.sampledAt = rate, position, now
	}
}
