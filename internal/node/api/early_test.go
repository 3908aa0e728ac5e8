package api_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	arbitrum "github.com/barge-chain/barge/internal/node/connector/nitro"
)

// runLagging gives a test a follower whose store stays at block 2, and fails it if that store has moved.
func runLagging(t *testing.T, test func(*testing.T, *apitest.Network, *apitest.Node), adjust ...func(*chain.Params)) {
	run(t, func(t *testing.T, n *apitest.Network) {
		time.Sleep(2 * time.Second)
		node := n.AddLagging()
		if test(t, n, node); node.Store.Bounds().Tip.Height != 2 {
			t.Errorf("the store is at %d", node.Store.Bounds().Tip.Height)
		}
	}, append(adjust, chaintest.WithBLSKeys, func(p *chain.Params) { p.Retention.Duration = time.Hour })...)
}

// atOnce fails a test if some requests take any time.
func atOnce(t *testing.T, what string, requests func()) {
	t.Helper()
	began := time.Now()
	if requests(); time.Since(began) > 100*time.Millisecond {
		t.Errorf("%s took %v", what, time.Since(began))
	}
}

func TestTheGoClientNeedsNoBlockOfALaggingFollower(t *testing.T) {
	key := chaintest.Key("writer")
	for name, key := range map[string]*chain.PrivateKey{"without a key": nil, "with a key": &key} {
		t.Run(name, func(t *testing.T) {
			runLagging(t, func(t *testing.T, n *apitest.Network, node *apitest.Node) {
				c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP, Key: key}))
				defer time.Sleep(5 * time.Second) // Its renewals end.
				ctx, data, large := t.Context(), []byte("x"), append(full(1), full(2)[:9]...)
				began := time.Now()
				receipt := must(c.Post(ctx, "a", data))
				if took := time.Since(began); took > time.Second {
					t.Errorf("the post took %v", took)
				}
				payload := must(c.PostPayload(ctx, "a", large))
				atOnce(t, "using the receipts", func() {
					if again := must(c.Post(ctx, "a", data)); again != receipt || must(c.Receipt(ctx, receipt.Commitment)) != receipt {
						t.Errorf("the receipt %+v has become %+v", receipt, again)
					}
					if !bytes.Equal(must(c.Get(ctx, receipt.Commitment)), data) || !bytes.Equal(must(c.GetAt(ctx, receipt.Height, receipt.Index)).Data, data) {
						t.Error("the blob has other bytes")
					}
					if !bytes.Equal(must(c.GetPayload(ctx, payload.Commitment)).Data, large) || must(c.PayloadReceipt(ctx, payload.Commitment)) != payload {
						t.Error("the payload has other bytes, or another receipt")
					}
					if block := must(c.Block(ctx, receipt.Height)); block.Hash() != receipt.BlockHash {
						t.Error("the block has another hash")
					}
				})
			}, func(p *chain.Params) {
				if key != nil {
					p.FirstRegistry.Namespaces = []chain.Registration{{Name: "a", Writers: []chain.PublicKey{key.Public()}}}
				}
			})
		})
	}
}

func TestRollupsNeedNoBlockOfALaggingFollower(t *testing.T) {
	runLagging(t, func(t *testing.T, n *apitest.Network, node *apitest.Node) {
		call := func(path, method string, params ...any) json.RawMessage {
			var reply struct{ Result, Error json.RawMessage }
			request := must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
			if err := json.Unmarshal(ask(node, "POST "+path, request).want(t, http.StatusOK).body, &reply); err != nil || reply.Error != nil {
				t.Fatalf("%s: %v %s", method, err, reply.Error)
			}
			return reply.Result
		}
		for _, data := range [][]byte{[]byte("frame"), append(full(1), 2)} {
			pointer := ask(node, "POST /altda/a/put", data).want(t, http.StatusOK).body
			atOnce(t, "Alt-DA's get", func() {
				if !bytes.Equal(ask(node, fmt.Sprintf("GET /altda/a/get/0x%x", pointer), nil).want(t, http.StatusOK).body, data) {
					t.Error("the frame has other bytes")
				}
			})
			call("/nitro/b", "daprovider_store", fmt.Sprintf("0x%x", data), "0x0")
			call(fmt.Sprint("/nitro/c?scope=", arbitrum.Scope(n.Genesis, "c", 1, 1)), "daprovider_store", fmt.Sprintf("0x%x", data), "0x0")
			name, encoded := make([]byte, 29), base64.StdEncoding.EncodeToString(data)
			height := call("/celestia/d", "blob.Submit", []any{map[string]any{"namespace": name, "data": encoded}}, nil)
			atOnce(t, "Celestia's GetAll", func() {
				if !bytes.Contains(call("/celestia/d", "blob.GetAll", height, []any{name}), []byte(encoded)) {
					t.Error("the submitted blob is missing")
				}
			})
		}
	})
}

func TestALaggingFollowerShowsItsLagAndRefusesNothingForGood(t *testing.T) {
	runLagging(t, func(t *testing.T, _ *apitest.Network, node *apitest.Node) {
		receipt := must(node.Post(t.Context(), "a", []byte("x")))
		if status := must(node.Status(t.Context())); status.Height != 2 || status.CertifiedHeight != receipt.Height {
			t.Errorf("the status has the heights %d and %d", status.Height, status.CertifiedHeight)
		}
		absent := chain.Sum([]byte("absent"))
		for _, path := range []string{"/readyz", "/v1/blocks/latest", fmt.Sprint("/v1/blobs/", absent), fmt.Sprint("/v1/blobs/", absent, "/receipt"), fmt.Sprint("/v1/payloads/", absent)} {
			ask(node, "GET "+path, nil).want(t, http.StatusServiceUnavailable)
		}
	})
}

func TestACertifiedHeaderIsReadByHeightOnlyOnAQuorumsWord(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		b := new(fedByALiar)
		node := n.AddLagging(func(c *api.Config) { b.Backend, c.Backend = c.Backend, b })
		b.isCut.Store(true)
		receipt := must(node.Post(t.Context(), "a", []byte("x")))
		for _, path := range []string{"", "/blobs/0", "/blobs/0/receipt", "/headers"} {
			path = fmt.Sprint("GET /v1/blocks/", receipt.Height, path)
			ask(node, path, nil).want(t, http.StatusServiceUnavailable)
			ask(node, path+"?stale=true", nil).want(t, http.StatusOK)
		}
	}, func(p *chain.Params) { p.Retention.Duration = time.Hour })
}

func TestTheLatestBlockAndAListWithoutAnEndHaveWhatTheNodeGaveAReceiptFor(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.AddLagging()
		for _, path := range []string{"/v1/blocks/latest", "/v1/namespaces/a/blobs", "/v1/namespaces/a/blobs/latest"} {
			node.CutOff(client.Live)
			receipt := must(node.Post(t.Context(), "a", []byte(path)))
			time.AfterFunc(200*time.Millisecond, node.Heal)
			if body := ask(node, "GET "+path, nil).want(t, http.StatusOK).body; !bytes.Contains(body, []byte(receipt.Commitment.String())) {
				t.Errorf("%s lacks the post: %s", path, body)
			}
		}
	})
}

// A client that follows the node's store dates its posts by a block that is older than a signature lasts. See bug 11103.
func TestALaggingFollowerTellsTheChainsTimeToAPostThatIsDatedByItsStore(t *testing.T) {
	runLagging(t, func(t *testing.T, n *apitest.Network, node *apitest.Node) {
		const route = "POST /v1/namespaces/a/blobs"
		time.Sleep(2 * time.Minute)
		data := []byte("frame")
		old := signNow(n, node, writer, "a", data)
		told := problemIn(ask(node, route, data, pairs(old)...).want(t, http.StatusBadRequest)).ChainTime
		if told == nil {
			t.Fatal("it is not told the chain's time")
		}
		ask(node, route, data, pairs(n.SignPost(writer, nil, old.Refs, time.Duration(*told)*time.Millisecond))...).want(t, http.StatusOK)
	}, ownedByWriter)
}
