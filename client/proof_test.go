package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// withoutCertificates returns a node that has lost those of the first five blocks, and the receipt of a blob in one of them.
func withoutCertificates(ctx context.Context, n *apitest.Network) (*apitest.Node, chain.Receipt) {
	node := n.Add()
	node.CutOff(client.Live)
	time.Sleep(time.Second)
	receipt := must(n.Add().Post(ctx, "rollup", []byte("data")))
	time.Sleep(6 * time.Second)
	blocks := n.Blocks()
	for _, b := range blocks[:5] {
		must(0, node.Store.Backfill([]*chain.Header{b.Header()}))
		must(node.Store.Shelve(b.Header().Height, b.Blobs()))
	}
	must(0, node.Store.Bridge(1, blocks[5]))
	node.Heal()
	return node, receipt
}

func TestABlockWhoseCertificateIsLostEverywhereCanBeProvedToAClient(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, receipt := withoutCertificates(ctx, n)
		c := connect(n, nil, node)
		if got, err := c.Receipt(ctx, receipt.Commitment); err != nil || got != receipt {
			t.Fatalf("its receipt is %+v: %v", got, err)
		}
		if blob, err := c.GetAt(ctx, receipt.Height, 0); err != nil || string(blob.Data) != "data" {
			t.Errorf("its blob is %q: %v", blob.Data, err)
		}
		next := 0
		for block, err := range c.Blocks(ctx, 1) {
			want := n.Blocks()[next]
			if err != nil || block.Hash() != want.Hash() || block.IsIndirect() != (next < 5) {
				t.Fatalf("block %d: %v", next+1, err)
			}
			if _, err := block.Fill(want.Blobs()); (err != nil) != block.IsIndirect() {
				t.Errorf("block %d, as one to commit: %v", next+1, err)
			}
			if next++; next == 10 {
				break
			}
		}
		if block, err := node.Block(ctx, receipt.Height); err == nil && len(block.Certificate.Signers) == 0 {
			t.Error("a reader that has not asked for it gets the block without its certificate")
		}
	})
}

func TestNoNodeCanChangeABlockThatHasNoCertificate(t *testing.T) {
	for pattern, lie := range map[string]string{
		`"namespace":"rollup"`:  `"namespace":"other"`,
		`id: 3-.*\ndata: .*\n`:  ``,
		`,"certificate":\{.*?}`: ``,
	} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node, receipt := withoutCertificates(ctx, n)
			if block, err := connect(n, rewriting(n, pattern, lie), node).Block(ctx, receipt.Height); err == nil {
				t.Errorf("without %s it returns %+v", pattern, block.Header())
			}
		})
	}
}

func TestARunWithoutCertificatesOfAnyLengthCanBeProvedToAClient(t *testing.T) {
	if known.Open(t, 232, "too much follows block 1 ") {
		return
	}
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var events strings.Builder
		parent := n.Anchor()
		for range 17000 {
			h := n.Header(parent, "")
			fmt.Fprintf(&events, "data: %s\n\n", must(json.Marshal(client.NewBlock(n.Genesis, chain.Proof{Header: h}))))
			parent = h.Anchor()
		}
		fmt.Fprintf(&events, "data: %s\n\n", must(json.Marshal(client.NewBlock(n.Genesis, n.Block(parent, "").Proof()))))
		ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		_, err := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/v1/events" {
				return reply(r, http.StatusOK, events.String())
			}
			return reply(r, http.StatusOK, "{}")
		}, n.Add()).Block(ctx, 1)
		if err != nil {
			t.Error(err)
		}
	})
}

// The node has skipped the blocks between that one and the next certificate.
func TestAGapHidesNoProofOfAnOlderBlockWithoutItsCertificate(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add(func(cfg *api.Config) { cfg.Archive = true })
		node.CutOff(client.Live)
		time.Sleep(7 * time.Second)
		blocks := n.Blocks()
		for _, b := range blocks[:5] {
			must(0, node.Store.Backfill([]*chain.Header{b.Header()}))
		}
		must(0, node.Store.Rebase(blocks[5]))
		must(node.Store.Shelve(2, nil))
		node.Heal()
		if block, err := connect(n, nil, node).Block(ctx, 2); err != nil || block.Hash() != blocks[1].Hash() {
			t.Error(err)
		}
	})
}
