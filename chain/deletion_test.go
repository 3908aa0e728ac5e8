package chain_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
)

// Promise D7. A store deletes a block once the headers say that it has expired.
func TestBlobsLeaveTheDiskAboutTwoHoursPastTheWindow(t *testing.T) {
	if known.Open(t, 1001, "past its window") {
		return
	}
	const window = 18 * 24 * time.Hour
	s := newSchedule(chain.Steady, func(p *chain.Params) { p.Retention.Duration = window })
	for range 10 { // The first blocks come early.
		s.seal(s.Due(s.tip, s.MaxBlobs), s.MaxBlobs)
	}
	next, tip := s.tip, s.tip
	s.seal(s.Due(s.tip, s.MaxBlobs), s.MaxBlobs)
	for !s.Expired(next, tip) { // Every block takes as long as that one.
		tip.Height++
		tip.Time = tip.Time.Add(s.tip.Time.Sub(next.Time))
		tip.Elapsed += s.tip.Elapsed - next.Elapsed
		tip.Uptime += s.tip.Uptime - next.Uptime
	}
	if late := tip.Time.Sub(next.Time) - window; late > 2*time.Hour {
		t.Errorf("with no fault, a block may be deleted only %s past its window", late)
	}
}
