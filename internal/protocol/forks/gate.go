package forks

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// gate keeps a starting validator from signing at a height that the chain has left.
// A quorum of validators cannot tell it that if they were all restored with it,
// but a follower can. Only a certificate counts: no peer's claim delays the validator.
type gate struct {
	listenUntil time.Time
	passed      bool
}

// newGate returns the gate of a validator that starts now.
func newGate(now time.Time) gate { return gate{listenUntil: now.Add(timing.ListenForFollowers)} }

// pass reports whether the validator may begin to sign: it holds the highest commit that it
// was shown, and has listened long enough. A fresh tip spares it nothing, since a snapshot can be put back at once.
// Once it has passed, it always does. If only time is lacking, wake is when to retry.
func (g *gate) pass(now time.Time, tip, highest uint64) (passed bool, wake time.Time) {
	switch {
	case g.passed || highest > tip:
	case now.Before(g.listenUntil):
		wake = g.listenUntil
	default:
		g.passed = true
	}
	return g.passed, wake
}

// BeginListening starts the time for listening, and that of a new order, afresh. No peer is heard while a replica reads its disk, however long that takes.
func (g *Guard) BeginListening(now time.Time) {
	if g.uptake.signsFrom = now.Add(timing.OrderWait); !g.gate.listenUntil.IsZero() {
		g.gate = newGate(now)
	}
}
