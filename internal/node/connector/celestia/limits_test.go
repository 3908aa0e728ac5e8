package celestia

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

func TestALargePayloadCountsThoughItGetsOneSlotABlock(t *testing.T) {
	bug := known.Open(t, 12904, "too far apart")
	for _, retention := range []time.Duration{90 * time.Second, 18 * 24 * time.Hour} {
		n := chaintest.New(1, chaintest.Current, func(p *chain.Params) {
			p.BlockInterval.Duration, p.Retention.Duration = 200*time.Millisecond, retention
		})
		takes := 14_000_000 / chain.MaxBlobSize * n.BlockInterval.Duration
		maxAge, _ := limitsOfPieces(n.Genesis, n.Header(n.Anchor(), "a"))
		if maxAge < takes && retention < time.Hour {
			bug.Errorf("with a retention of %v, pieces over %v are too far apart: %v is allowed", retention, takes, maxAge)
		} else if maxAge < takes {
			t.Errorf("pieces take %v, and only %v is allowed", takes, maxAge)
		}
	}
}
