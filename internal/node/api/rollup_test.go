package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/sha3"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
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

func nitro(node *apitest.Node, body []byte) rpcReply { return nitroIn(node, "a", body) }

func nitroIn(node *apitest.Node, namespace string, body []byte) (reply rpcReply) {
	must(0, json.Unmarshal(ask(node, "POST /nitro/"+namespace, body).body, &reply))
	return reply
}

func recoverCall(method, pointer string) []byte {
	return call(method, "0x1", "0x"+unknown.String(), "0x"+strings.Repeat("00", 40)+pointer[2:])
}

// pointerTo spells out a pointer as docs/rollups.md does. With a first piece it is a payload's. A block that is still to come gets any hash.
func pointerTo(n *apitest.Network, namespace string, height uint64, commitment chain.Hash, firstPiece ...chain.Hash) string {
	genesis, block, form, piece := n.Genesis.Hash(), unknown, 0x42, ""
	if blocks := n.Blocks(); height >= 1 && height <= uint64(len(blocks)) {
		block = blocks[height-1].Header().Hash()
	}
	if len(firstPiece) > 0 {
		form, piece = 0x50, firstPiece[0].String()
	}
	scope := chain.Sum([]byte("barge/1/pointer\x00" + string(genesis[:]) + namespace))
	return fmt.Sprintf("0x0162%x%x%x%s%016x%s", form, scope[:4], block[:8], piece, height, commitment)
}

func shortPointer(height uint64, commitment chain.Hash) string {
	return fmt.Sprintf("0x0162%016x%s", height, commitment)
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
		want(node, pointerTo(n, "a", 1, unknown), client.ErrNotFound)
		want(node, shortPointer(1, unknown), client.ErrUnavailable)
		want(node, fmt.Sprintf("0x0162%016x%s", uint64(1<<64-1), unknown), client.ErrUnavailable)
		want(node, fmt.Sprintf("%#x", "certificate validation failed"), client.ErrInvalid)
		time.Sleep(retention)
		want(node, pointer, client.ErrExpired)
		want(behind, pointer, client.ErrUnavailable)
	})
}

// wantMeaning reads a pointer in every way that there is, and wants either the bytes or a refusal.
func wantMeaning(t *testing.T, node *apitest.Node, namespace, pointer string, data []byte, code client.Code) {
	t.Helper()
	status := http.StatusOK
	if data == nil {
		status = code.Status()
	}
	if a := ask(node, "GET /altda/"+namespace+"/get/"+pointer, nil); a.StatusCode != status || data != nil && !bytes.Equal(a.body, data) {
		t.Errorf("%.22s in %s: Alt-DA got %d %.100s, want %d", pointer, namespace, a.StatusCode, a.body, status)
	}
	for _, method := range []string{"recoverPayload", "collectPreimages", "recoverPayloadAndPreimages"} {
		reply := nitroIn(node, namespace, recoverCall(method, pointer))
		got, gotCode := reply.Result.Payload, client.Code("")
		for _, preimage := range reply.Result.Preimages[3] {
			got = preimage
		}
		if reply.Error != nil {
			gotCode = reply.Error.Data.Code
		}
		if !bytes.Equal(got, data) || gotCode != code {
			t.Errorf("%.22s in %s: %s got %.40q and %q, want %.40q and %q", pointer, namespace, method, got, gotCode, data, code)
		}
	}
}

func TestAPointerHasOneMeaningForAllTime(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, archive := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		data := []byte("a frame")
		at := func(height uint64) string { return pointerTo(n, "a", height, chain.Sum(data)) }
		short := func(height uint64) string { return shortPointer(height, chain.Sum(data)) }

		must(node.Post(ctx, "a", []byte("something else")))
		wantMeaning(t, node, "a", at(1), nil, client.ErrNotFound)
		elsewhere := must(node.Post(ctx, "b", data)).Height
		posted := must(node.Post(ctx, "a", data)).Height
		future := posted + 20
		wantMeaning(t, node, "a", at(posted), data, "")
		wantMeaning(t, node, "a", short(posted), data, "")
		wantMeaning(t, node, "a", at(future), nil, client.ErrUnavailable)
		wantNothingElse := func(node *apitest.Node) {
			t.Helper()
			wantMeaning(t, node, "a", at(0), nil, client.ErrNotFound)
			for _, height := range []uint64{1, elsewhere, posted + 1} {
				wantMeaning(t, node, "a", at(height), nil, client.ErrNotFound)
				wantMeaning(t, node, "a", short(height), nil, client.ErrUnavailable)
			}
			wantMeaning(t, node, "b", pointerTo(n, "b", posted, chain.Sum(data)), nil, client.ErrNotFound)
			wantMeaning(t, node, "b", short(posted), nil, client.ErrUnavailable)
		}
		time.Sleep(time.Second)
		wantNothingElse(node)

		// Expiry hides the bytes, and a later copy does not bring them back. What was nothing stays nothing.
		time.Sleep(2 * retention)
		must(node.Post(ctx, "c", data))
		wantMeaning(t, node, "a", at(posted), nil, client.ErrExpired)
		wantMeaning(t, node, "a", short(posted), nil, client.ErrExpired)
		wantMeaning(t, archive, "a", at(posted), data, "")
		for _, node := range []*apitest.Node{node, archive} {
			wantNothingElse(node)
			wantMeaning(t, node, "a", at(future), nil, client.ErrNotFound)
		}
	})
}

func TestAPointerToAHeightStillToComeIsDecidedByThatBlock(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), []byte("a frame")
		at := func(height uint64) string { return shortPointer(height, chain.Sum(data)) }
		var readers sync.WaitGroup
		readers.Go(func() { wantMeaning(t, node, "a", at(1), nil, client.ErrUnavailable) })
		readers.Go(func() { wantMeaning(t, node, "a", at(2), data, "") })
		readers.Go(func() { wantMeaning(t, node, "a", at(3), nil, client.ErrUnavailable) })
		time.Sleep(time.Second)
		must(node.Post(t.Context(), "a", data))
		readers.Wait()
	})
}

func TestOtherTypesOfCommitmentNeverMeanBytes(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), []byte("a frame")
		pointer := fmt.Sprintf("%#x", ask(node, "POST /altda/a/put", data).want(t, http.StatusOK).body)
		keccak := sha3.NewLegacyKeccak256()
		keccak.Write(data)
		for _, other := range []string{
			fmt.Sprintf("0x00%x", keccak.Sum(nil)), "0x00" + chain.Sum(data).String(),
			"0x010c" + pointer[6:], pointer + "00", pointer[:len(pointer)-2],
		} {
			wantMeaning(t, node, "a", other, nil, client.ErrInvalid)
		}
	})
}

func TestNitroErrors(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, extra := range []int{1, 1 << 20} {
			e := nitro(node, call("store", fmt.Sprintf("%#x", make([]byte, chain.MaxPayloadSize+extra)), "0x0")).Error
			if e == nil || !strings.Contains(e.Message, "message too large for current DA backend") {
				t.Errorf("%d bytes too many: %+v", extra, e)
			}
		}
		for body, code := range map[string]int{
			string(call("certificate validation failed")):      -32601,
			string(call("startChunkedStore")):                  -32601,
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
