package chain_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// A repeat would otherwise get a receipt that its client must refuse as too old.
func TestALongStallEndsTheRetryWindowsOfAllCharters(t *testing.T) {
	n := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 20 * time.Second })
	tip := n.Anchor()
	for _, step := range []struct {
		version           chain.Version
		retention, counts time.Duration
	}{{1, 432 * time.Hour, 20 * time.Second}, {2, 432 * time.Hour, time.Hour}, {2, 20 * time.Second, time.Hour}} {
		blocks, next := n.Amend(tip, func(m *chain.Motion) { m.Retention.Duration, m.Version, m.Release = step.retention, step.version, "v2" })
		n = next
		tip = n.Header(blocks[len(blocks)-1].Header().Anchor(), "a").Anchor()
		if got := n.ElapsedAt(tip, tip.Time.Add(24*time.Hour)) - tip.Elapsed; got != step.counts {
			t.Errorf("under charter %d a stall of a day counts for %s", n.Number, got)
		}
	}
}
