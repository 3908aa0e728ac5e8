package store

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

// Promise D7. A store deletes a block once the headers say that it has expired.
func TestBlobsLeaveTheDiskAboutTwoHoursPastTheWindow(t *testing.T) {
	bug := known.Open(t, 1001, "past its window")
	const window = 18 * 24 * time.Hour
	n := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = window })
	next := n.AnchorAt(1)
	tip := next
	for !n.Expired(next, tip) { // Every block comes on time.
		tip.Height++
		tip.Time = tip.Time.Add(time.Second)
		tip.Elapsed += time.Second
		tip.Uptime += time.Second
	}
	if late := tip.Time.Sub(next.Time) - window; late > 2*time.Hour {
		bug.Errorf("with no fault, a block may be deleted only %s past its window", late)
	}
}
