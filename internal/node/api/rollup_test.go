package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// test/rollups drives the same routes with the rollups' own clients.

func call(method string, params ...string) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 7, "method": "daprovider_" + method, "params": params}))
}

type rpcReply struct {
	ID     int
	Result struct {
		Certificate string `json:"serialized-da-cert"`
		Payload     []byte
		Preimages   map[int]map[string][]byte
	}
	Error *struct {
		Code    int
		Message string
		Data    client.Problem
	}
}

func nitro(node *apitest.Node, body []byte) (reply rpcReply) {
	must(0, json.Unmarshal(ask(node, "POST /nitro/a", body).body, &reply))
	return reply
}

func recoverCall(method, pointer string) []byte {
	return call(method, "0x1", "0x"+unknown.String(), "0x"+strings.Repeat("00", 40)+pointer[2:])
}

func TestRollupsHearAbsentOnlyForWhatNeverExisted(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind := n.Add(), n.Add()
		want := func(node *apitest.Node, pointer string, code client.Code) {
			t.Helper()
			ask(node, "GET /altda/a/get/"+pointer, nil).want(t, code.Status())
			e := nitro(node, recoverCall("recoverPayload", pointer)).Error
			if e == nil || e.Data.Code != code || strings.Contains(e.Message, "certificate validation failed") {
				t.Errorf("Nitro got %+v, want %s", e, code)
			}
		}
		behind.CutOff(client.Live)
		pointer := fmt.Sprintf("%#x", ask(node, "POST /altda/a/put", full(1)).want(t, http.StatusOK).body)
		if stored := nitro(node, call("store", fmt.Sprintf("%#x", full(1)), "0x0")); stored.ID != 7 || stored.Result.Certificate != pointer {
			t.Errorf("store gave %+v, and put gave %s", stored, pointer)
		}
		if !bytes.Equal(ask(node, "GET /altda/a/get/"+pointer, nil).want(t, http.StatusOK).body, full(1)) ||
			!bytes.Equal(nitro(node, recoverCall("recoverPayload", pointer)).Result.Payload, full(1)) {
			t.Error("other bytes came back")
		}
		want(behind, pointer, client.ErrUnavailable)
		want(node, fmt.Sprintf("0x0162%016x%s", 1, unknown), client.ErrNotFound)
		want(node, fmt.Sprintf("0x0162%016x%s", uint64(1<<64-1), unknown), client.ErrUnavailable)
		want(node, fmt.Sprintf("%#x", "certificate validation failed"), client.ErrInvalid)
		time.Sleep(retention)
		want(node, pointer, client.ErrExpired)
		want(behind, pointer, client.ErrUnavailable)
	})
}

func TestNitroErrors(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, extra := range []int{1, 1 << 20} {
			e := nitro(node, call("store", fmt.Sprintf("%#x", append(full(1), make([]byte, extra)...)), "0x0")).Error
			if e == nil || !strings.Contains(e.Message, "message too large for current DA backend") {
				t.Errorf("%d bytes too many: %+v", extra, e)
			}
		}
		for body, code := range map[string]int{
			string(call("certificate validation failed")):      -32601,
			string(call("generateReadPreimageProof")):          -32601,
			string(call("store")):                              -32602,
			string(call("store", "0x", "0x0")):                 -32602,
			string(call("store", "0xabc", "0x0")):              -32602,
			string(call("recoverPayload", "0x1", "0x", "0x0")): -32602,
			"[" + string(call("store", "0x01", "0x0")) + "]":   -32602,
			"": -32602,
		} {
			if e := nitro(node, []byte(body)).Error; e == nil || e.Code != code || strings.Contains(e.Message, "validation failed") {
				t.Errorf("%s: %+v, want %d", body, e, code)
			}
		}
		wantNoBlobs(t, n)
	})
}
