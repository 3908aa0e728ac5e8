package timing

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// Clocks tells the time.
type Clocks interface {
	// Now is the monotonic clock, for timeouts.
	Now() time.Time
	// Clock is the date, for block time, as package clock keeps it. It may be wrong, and may jump.
	Clock() chain.Time
}

// Alarm collects the earliest moment at which any rule wants to be looked at
// again. A rule that waits is a condition, "if DueOrWake(deadline)", and not a
// timer with a callback, so nothing has to be cancelled when the facts change.
type Alarm struct {
	clocks Clocks
	next   time.Time
}

// NewAlarm returns an Alarm that is due at once.
func NewAlarm(clocks Clocks) *Alarm { return &Alarm{clocks: clocks} }

// ResetWake forgets all requests, so that the next wake-up is an [IdleTick] away.
func (a *Alarm) ResetWake() { a.next = a.clocks.Now().Add(IdleTick) }

// NextWake returns the earliest moment that was asked for since [Alarm.ResetWake].
func (a *Alarm) NextWake() time.Time { return a.next }

// WakeAt asks to be woken no later than a moment.
func (a *Alarm) WakeAt(moment time.Time) {
	if moment.Before(a.next) {
		a.next = moment
	}
}

// DueOrWake reports whether a moment has come, and otherwise asks to be woken then.
func (a *Alarm) DueOrWake(moment time.Time) bool {
	if !a.clocks.Now().Before(moment) {
		return true
	}
	a.WakeAt(moment)
	return false
}

// ClockDueOrWake is [Alarm.DueOrWake] for a date.
func (a *Alarm) ClockDueOrWake(t chain.Time) bool {
	return a.DueOrWake(a.clocks.Now().Add(min(t.Sub(a.clocks.Clock()), 2*IdleTick)))
}
