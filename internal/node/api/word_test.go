package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// fedByALiar is a live node that still gets blocks. While isCut is set, it gets no quorum's word.
type fedByALiar struct {
	api.Backend
	isCut atomic.Bool
}

func (b *fedByALiar) Confirm() <-chan struct{} {
	if b.isCut.Load() {
		return nil
	}
	return b.Backend.Confirm()
}

func runFedByALiar(t *testing.T, test func(*testing.T, *apitest.Node, *fedByALiar)) {
	run(t, func(t *testing.T, n *apitest.Network) {
		b := new(fedByALiar)
		test(t, n.Add(func(c *api.Config) { b.Backend, c.Backend = c.Backend, b }), b)
	}, chaintest.WithBLSKeys, apitest.Ordered("log"), func(p *chain.Params) { p.Retention.Duration = time.Hour })
}

// The routes are taken from the node's own description, so a new one cannot be left out.
func TestWithoutAQuorumsWordANodeAnswersOnlyByHashOrIfAsked(t *testing.T) {
	runFedByALiar(t, func(t *testing.T, node *apitest.Node, b *fedByALiar) {
		data := []byte("x")
		pointer := ask(node, "POST /altda/a/put", data).want(t, http.StatusOK).body
		payload := must(node.PostPayload(t.Context(), "a", []byte("y")))
		must(node.PostRecord(t.Context(), "log", must(node.OpenEpoch(t.Context(), "log")).Epoch, 1, []byte("z")))
		must(node.Block(t.Context(), 1))
		b.isCut.Store(true)
		time.Sleep(timing.OrderWait)

		var doc struct {
			Paths map[string]struct {
				Get *struct {
					OperationID string
					Parameters  []struct{ Name string }
				}
			}
		}
		must(0, json.Unmarshal(ask(node, "GET /openapi.json", nil).body, &doc))
		fill := strings.NewReplacer("{namespace}/records/{number}", "log/records/1", "{namespace}", "a", "payloads/{commitment}", "payloads/"+payload.Commitment.String(), "{commitment}", chain.Sum(data).String(),
			"{key}", chain.Sum(nil).String(), "{pointer}", fmt.Sprintf("%#x", pointer), "{height}", "1", "{index}", "0", "{nonce}", chain.Sum(nil).String())
		served := strings.Fields("getBlob getPayload altDAGet getEndorsements getStatus getPeers getGenesis getLive getReady getMetrics getOpenAPI")
		for path, ops := range doc.Paths {
			if ops.Get == nil || ops.Get.OperationID == "getTestimony" { // That is a quorum's word.
				continue
			}
			want := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[slices.Contains(served, ops.Get.OperationID)]
			if got := ask(node, "HEAD "+fill.Replace(path), nil).StatusCode; got != want {
				t.Errorf("%s gets %d, want %d", path, got, want)
			}
			takesStale := slices.Contains(ops.Get.Parameters, struct{ Name string }{"stale"})
			if got := ask(node, "HEAD "+fill.Replace(path)+"?stale=true", nil).StatusCode; takesStale && got != http.StatusOK || !takesStale && got != want {
				t.Errorf("%s with stale=true gets %d", path, got)
			}
		}
		for _, from := range []string{"0", "1"} {
			if got := ask(node, "HEAD /v1/events?from="+from, nil).StatusCode; got != http.StatusServiceUnavailable {
				t.Errorf("a stream from %s gets %d", from, got)
			}
		}
		for _, request := range []string{"GET /v1/blocks?from=1&to=1", "GET /v1/blocks/1/blobs/9", "GET /v1/blocks/1?stale=false",
			"GET /v1/namespaces/a/blobs?from=1&to=1", "GET /v1/namespaces/a/blobs/latest?to=1", "POST /v1/namespaces/a/blobs"} {
			ask(node, request, map[bool][]byte{true: data}[request[0] == 'P']).want(t, http.StatusServiceUnavailable)
		}
		ask(node, "GET /v1/blocks/1/blobs/0", nil, "If-None-Match", `"`+chain.Sum(data).String()+`"`).want(t, http.StatusServiceUnavailable)
		ask(node, "POST /v1/namespaces/a/blobs?stale=true", data).want(t, http.StatusOK)
		ask(node, "GET /v1/blocks/1?stale=1", nil).want(t, http.StatusBadRequest)

		for _, call := range []string{`"blob.GetAll","params":[1,[]]`, `"header.GetByHeight","params":[1]`, `"header.NetworkHead"`} {
			body := []byte(`{"id":1,"method":` + call + `}`)
			if a := ask(node, "POST /celestia/a", body); !bytes.Contains(a.body, []byte("No quorum has confirmed")) {
				t.Errorf("%s gets %s", call, a.body)
			}
			if a := ask(node, "POST /celestia/a?stale=true", body); !bytes.Contains(a.body, []byte(`"result"`)) {
				t.Errorf("%s with stale=true gets %s", call, a.body)
			}
		}
		b.isCut.Store(false)
		time.Sleep(timing.ReadPatience(time.Second))
		must(node.Block(t.Context(), 1))
	})
}

func TestAStalledNodeRefusesAtOnceAndServesStaleCelestiaHeights(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		node.Stall()
		began := time.Now()
		if wantCode(t, "a block", errOf(node.Block(t.Context(), r.Height)), client.ErrUnavailable); time.Since(began) > 0 {
			t.Errorf("the refusal took %v", time.Since(began))
		}
		for height, want := range map[uint64]string{r.Height: `"result"`, r.Height + 1: "This node is stalled"} {
			if a := ask(node, "POST /celestia/a?stale=true", fmt.Appendf(nil, `{"id":1,"method":"blob.GetAll","params":[%d,[]]}`, height)); !bytes.Contains(a.body, []byte(want)) {
				t.Errorf("height %d gets %s", height, a.body)
			}
		}
	})
}

func TestAnOpenStreamHoldsItsEventsBackWithoutAQuorumsWord(t *testing.T) {
	runFedByALiar(t, func(t *testing.T, node *apitest.Node, b *fedByALiar) {
		cut := time.Now().Add(20 * time.Second)
		healed := cut.Add(time.Minute)
		time.AfterFunc(time.Until(cut), func() { b.isCut.Store(true) })
		time.AfterFunc(time.Until(healed), func() { b.isCut.Store(false) })
		height := uint64(1)
		for block, err := range node.Events(t.Context(), 1, "") {
			if err != nil || block.Height != height {
				t.Fatalf("event %d is block %d: %v", height, block.Height, err)
			} else if time.Since(cut) >= timing.OrderWait && time.Until(healed) > 0 {
				t.Fatalf("block %d came %v after the cut", height, time.Since(cut))
			} else if height++; height > 100 {
				break
			}
		}
	})
}

func TestACacheKeepsAnAnswerByHeightNoLongerThanTheQuorumsWord(t *testing.T) {
	runFedByALiar(t, func(t *testing.T, node *apitest.Node, b *fedByALiar) {
		must(node.Post(t.Context(), "a", []byte("x")))
		must(node.Block(t.Context(), 1))
		b.isCut.Store(true)
		time.Sleep(11 * time.Second)
		for _, path := range []string{"/v1/blocks/1", "/v1/blocks/1/blobs/0", "/v1/blocks/1/blobs/0/receipt"} {
			if got := ask(node, "GET "+path, nil).want(t, http.StatusOK).Header.Get("Cache-Control"); got != "public, max-age=4, must-revalidate" {
				t.Errorf("%s has %s", path, got)
			}
		}
	})
}

// slowQuorum takes a while to answer, as it seems to a process that was paused meanwhile.
type slowQuorum struct {
	api.Backend
	takes time.Duration
	asked atomic.Int32
}

func (b *slowQuorum) Confirm() <-chan struct{} {
	b.asked.Add(1)
	confirmed := make(chan struct{})
	time.AfterFunc(b.takes, func() { close(confirmed) })
	return confirmed
}

func (b *slowQuorum) Testify(ctx context.Context, nonce chain.Hash) (chain.Testimony, bool) {
	defer time.Sleep(b.takes)
	return b.Backend.Testify(ctx, nonce)
}

func TestTheWordDatesFromWhenTheQuorumWasAsked(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = &slowQuorum{Backend: c.Backend, takes: timing.OrderWait} })
		ask(node, "GET /v1/testimony/"+chain.Sum(nil).String(), nil).want(t, http.StatusOK)
		ask(node, "GET /v1/blocks/1", nil).want(t, http.StatusServiceUnavailable)
		time.Sleep(timing.OrderWait)
	})
}

func TestOnlyReadsHaveTheWordRenewedAndABusyReaderWaitsOnce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		b := &slowQuorum{takes: 2 * time.Second}
		node := n.Add(func(c *api.Config) { b.Backend, c.Backend = c.Backend, b })
		time.Sleep(time.Minute)
		if ask(node, "GET /v1/blocks/latest?stale=true", nil).want(t, http.StatusOK); b.asked.Load() > 0 {
			t.Fatal("the quorum was asked with no need")
		}
		var waited time.Duration
		for range 600 {
			began := time.Now()
			must(node.Latest(t.Context()))
			waited += time.Since(began)
			time.Sleep(100 * time.Millisecond)
		}
		if waited != b.takes || b.asked.Load() > 9 {
			t.Errorf("in a minute the reader waited %v, and the quorum was asked %d times", waited, b.asked.Load())
		}
		time.Sleep(b.takes)
	})
}

// No time passes for a machine that is paused with both of its clocks, while an order gives its blocks up.
func TestAPausedMachineServesNoBlockByAWordFromBeforeThePause(t *testing.T) {
	bug := known.Open(t, 13356, "is served")
	runFedByALiar(t, func(t *testing.T, node *apitest.Node, b *fedByALiar) {
		must(node.PostPayload(t.Context(), "a", []byte("y")))
		ask(node, "GET /v1/blocks/1", nil).want(t, http.StatusOK)
		b.isCut.Store(true)
		if got := ask(node, "GET /v1/blocks/1", nil); got.StatusCode == http.StatusOK {
			bug.Error("the block is served")
		}
	})
}
