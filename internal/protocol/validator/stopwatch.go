package validator

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// Stopwatch keeps the chain's uptime from outrunning this validator's monotonic clock: a fresh header gets
// no prevote until the uptime that it adds has really passed. Uptime expires blobs, and it is worked out from
// dates, in which a small jump of the wall clocks looks like a block that is a little late.
//
// A validator that has just started has no time in hand, since a restart is how such a jump gets in.
type Stopwatch struct {
	env    *host.Env
	uptime time.Duration // of the tip
	spent  time.Time     // the real time up to this moment has been counted in it
}

// NewStopwatch returns that of a node that starts now.
func NewStopwatch(env *host.Env, tip chain.Anchor) *Stopwatch {
	s := &Stopwatch{env: env, uptime: tip.Uptime, spent: env.Now()}
	if tip.Height == 0 { // A chain is launched only once, and the first sync of an older one uses this up.
		s.spent = s.spent.Add(-env.Charter.UptimeLead())
	}
	return s
}

// handTo returns a copy for a replica with a tip, or a new one if s is nil.
func (s *Stopwatch) handTo(env *host.Env, tip chain.Anchor) *Stopwatch {
	if s == nil {
		return NewStopwatch(env, tip)
	}
	next := &Stopwatch{env: env, uptime: s.uptime, spent: s.spent}
	next.TipMoved(tip)
	return next
}

// reaches returns when an uptime beyond the tip's will have passed. It allows for dates that run a hundredth fast, as those of package clock may.
func (s *Stopwatch) reaches(uptime time.Duration) time.Time {
	gain := uptime - s.uptime
	return s.spent.Add(gain - gain/100)
}

// TipMoved counts the new blocks. They leave no debt, since others have vouched for them.
func (s *Stopwatch) TipMoved(tip chain.Anchor) {
	now := s.env.Now()
	inHand := min(max(0, now.Sub(s.reaches(tip.Uptime))), s.env.Charter.UptimeLead())
	s.uptime, s.spent = tip.Uptime, now.Add(-inHand)
}

func (s *Stopwatch) hasPassedOrWake(uptime time.Duration) bool {
	return s.env.DueOrWake(s.reaches(uptime))
}
