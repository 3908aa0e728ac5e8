package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/launch"
)

// The node refuses the first post and the first read. The test ends before the verification, which needs a chain.
func TestAPayloadIsAskedForAgainOnlyAfterA503(t *testing.T) {
	for _, c := range []struct {
		refusal         client.Problem
		refusals, saved int
	}{
		{client.Problem{Status: http.StatusServiceUnavailable, Code: client.ErrUnavailable}, 2, 1},
		{client.Problem{Status: http.StatusNotFound, Code: client.ErrNotFound}, 0, 0},
	} {
		ctx, stop := context.WithCancel(t.Context())
		var requests atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			switch requests.Add(1) {
			case 1, 3:
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(c.refusal.Status)
				json.NewEncoder(w).Encode(c.refusal)
			case 2, 4:
				json.NewEncoder(w).Encode(chain.PayloadReceipt{Namespace: "rollup"})
			default:
				stop()
			}
		}))
		s := PayloadSeries{Size: 1, CutBy: "node"}
		err := s.measure(ctx, Site{Network: &devnet.Network{Kit: launch.Kit{Genesis: chaintest.New(4).Genesis}}}, node.URL, node.URL)
		if s.Refusals != c.refusals || len(s.Waits) != c.saved {
			t.Errorf("after %s it asked again %d times and timed %d payloads: %v", c.refusal.Code, s.Refusals, len(s.Waits), err)
		}
		stop()
		node.Close()
	}
}
