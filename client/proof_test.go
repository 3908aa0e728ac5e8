package client_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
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
		must(0, node.Store.Backfill(chaintest.Outlines([]*chain.Header{b.Header()})))
		must(node.Store.PutSome(b.Header().Height, b.Header(), b.Blobs()))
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
	for name, lie := range map[string]func(*apitest.Network) transport{
		"another namespace": func(n *apitest.Network) transport { return rewriting(n, `rollup`, `others`) },
		"no certificates":   func(n *apitest.Network) transport { return rewriting(n, `,"certificate":\{.*?}`, ``) },
		"no header 3":       editingHeaders(func(h []*chain.Header) []*chain.Header { return slices.Delete(h, 2, 3) }),
		"no headers":        editingHeaders(func([]*chain.Header) []*chain.Header { return nil }),
		"another header 3": editingHeaders(func(h []*chain.Header) []*chain.Header {
			h[2] = new(*h[2])
			h[2].Time++
			return h
		}),
	} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node, receipt := withoutCertificates(ctx, n)
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			if block, err := connect(n, lie(n), node).Block(ctx, receipt.Height); err == nil {
				t.Errorf("with %s it returns %+v", name, block.Header())
			}
		})
	}
}

func editingHeaders(edit func([]*chain.Header) []*chain.Header) func(*apitest.Network) transport {
	return func(n *apitest.Network) transport {
		return func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) == "headers" {
				return replyWithHeaders(r, edit(headersOf(n.Blocks())))
			}
			return n.HTTP.Transport.RoundTrip(r)
		}
	}
}

// replyWithHeaders gives up to 500 of those that are asked for, out of some in rising order.
func replyWithHeaders(r *http.Request, headers []*chain.Header) (*http.Response, error) {
	top, from := must(strconv.Atoi(path.Base(path.Dir(r.URL.Path)))), must(strconv.Atoi(r.URL.Query().Get("from")))
	var page []byte
	for _, h := range slices.Backward(headers) {
		if height := int(h.Height); max(from, top-499) <= height && height <= top {
			page = h.Append(binary.BigEndian.AppendUint32(page, uint32(len(h.Append(nil)))))
		}
	}
	return reply(r, http.StatusOK, string(page))
}

// The node takes a second for 500 headers, so no one attempt is long enough.
func TestARunWithoutCertificatesOfAnyLengthCanBeProvedToAClient(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		const length = 17000
		var headers []*chain.Header
		var blocks []string
		parent := n.Anchor()
		for range length {
			h := n.Header(parent, "")
			headers, blocks = append(headers, h), append(blocks, string(must(json.Marshal(client.NewBlock(n.Genesis, chain.Proof{Header: h})))))
			parent = h.Anchor()
		}
		blocks = append(blocks, string(must(json.Marshal(client.NewBlock(n.Genesis, n.Block(parent, "").Proof())))))
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				return n.HTTP.Transport.RoundTrip(r)
			}
			switch last := path.Base(r.URL.Path); last {
			case "status":
				return reply(r, http.StatusOK, fmt.Sprintf(`{"height":%d}`, len(blocks)))
			case "events":
				return reply(r, http.StatusOK, "data: "+strings.Join(blocks[must(strconv.Atoi(r.URL.Query().Get("from")))-1:], "\n\ndata: ")+"\n\n")
			case "headers":
				if sleep(r.Context(), time.Second); r.Context().Err() != nil {
					return nil, r.Context().Err()
				}
				return replyWithHeaders(r, headers)
			default:
				return reply(r, http.StatusOK, blocks[must(strconv.Atoi(last))-1])
			}
		}, n.Add())
		ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
		defer cancel()
		next := 0
		for block, err := range c.Blocks(ctx, 1) {
			if err != nil || block.Hash() != headers[next].Hash() {
				t.Fatalf("block %d: %v", next+1, err)
			}
			if next++; next == length {
				break
			}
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
			must(0, node.Store.Backfill(chaintest.Outlines([]*chain.Header{b.Header()})))
		}
		must(0, node.Store.FastForward(blocks[5]))
		must(node.Store.PutSome(blocks[1].Header().Height, blocks[1].Header(), nil))
		node.Heal()
		if block, err := connect(n, nil, node).Block(ctx, 2); err != nil || block.Hash() != blocks[1].Hash() {
			t.Error(err)
		}
	})
}
