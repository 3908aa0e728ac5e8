package client_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// headersForBlock1 returns how many a client fetches to read the first of 2,000 blocks of a version, after an order that keeps them all.
func headersForBlock1(t *testing.T, version chain.Version) (fetched int) {
	n := chaintest.New(1)
	headers, parent := []*chain.Header{nil}, n.Anchor()
	for range 2000 {
		h := chaintest.InVersion(version, n.Header(parent, ""))
		headers, parent = append(headers, h), h.Anchor()
	}
	node := transport(func(r *http.Request) (*http.Response, error) {
		var at uint64
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/blocks/%d/headers", &at); err != nil {
			return reply(r, http.StatusOK, string(must(json.Marshal(client.NewBlock(n.Genesis, n.Commit(headers[1]).Proof())))))
		}
		var page []byte
		for ; at > 1; at = headers[at].Brief().Toward(1).Height {
			brief := headers[at].Brief().Append(nil)
			page, fetched = append(binary.BigEndian.AppendUint32(page, uint32(len(brief))), brief...), fetched+1
		}
		return reply(r, http.StatusOK, string(page))
	})
	c := must(client.New(client.Config{Genesis: n.Genesis.Copy(), Nodes: []string{"http://a"}, AllowStale: true, HTTP: &http.Client{Transport: node}}))
	c.Genesis().Obey(chain.Order{Era: 1, Height: parent.Height, Hash: parent.Hash})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(c.Block(ctx, 1))
	return fetched
}

func TestAfterAnOrderAnOldBlockTakesFewHeaders(t *testing.T) {
	bug := known.Open(t, 7102, "version 0")
	for version := range chain.Version(2) {
		if fetched := headersForBlock1(t, version); fetched > 2*chain.NearStride {
			bug.Errorf("it takes %d headers of version %d", fetched, version)
		}
	}
}

// Promise C3.
func TestANodeThatFreezesDuringSlowUploadsCostsUnderThreeSeconds(t *testing.T) {
	bug := known.Open(t, 7103, "the frozen node costs")
	took := map[time.Duration]time.Duration{}
	for _, frozenFor := range []time.Duration{0, time.Hour} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			_, took[frozenFor] = postThroughSockets(ctx, t, n, frozenFor, 0, func(isFirstNode bool) time.Duration {
				if isFirstNode {
					return frozenFor + 5*time.Second
				}
				return 5 * time.Second
			})
		})
	}
	if cost := took[time.Hour] - took[0]; cost >= 3*time.Second {
		bug.Errorf("the frozen node costs %v", cost)
	}
}
