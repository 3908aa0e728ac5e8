package rollups

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/test/harness"
)

// Nitro cannot be imported, so these make its calls with the same RPC client and Go types.

type recovered struct {
	Payload   []byte
	Preimages map[uint8]map[common.Hash][]byte
}

var nitro = rollup{
	path: "/nitro",
	put: func(ctx context.Context, url string, data []byte) ([]byte, error) {
		result, err := call[struct {
			Certificate hexutil.Bytes `json:"serialized-da-cert"`
		}](ctx, url, "store", hexutil.Bytes(data), hexutil.Uint64(time.Now().Add(15*24*time.Hour).Unix()))
		return result.Certificate, err
	},
	get: func(ctx context.Context, url string, certificate []byte) ([]byte, error) {
		result, err := recoverWith(ctx, url, "recoverPayload", certificate)
		return result.Payload, err
	},
	givesUp: func(err error) bool { return strings.Contains(err.Error(), "certificate validation failed") },
}

func recoverWith(ctx context.Context, url, method string, certificate []byte) (recovered, error) {
	message := append(bytes.Repeat([]byte{0xee}, 40), certificate...)
	return call[recovered](ctx, url, method, hexutil.Uint64(7), common.Hash{1}, hexutil.Bytes(message))
}

func call[T any](ctx context.Context, url, method string, params ...any) (result T, err error) {
	c, err := rpc.DialContext(ctx, url)
	if err != nil {
		return result, err
	}
	defer c.Close()
	err = c.CallContext(ctx, &result, "daprovider_"+method, params...)
	if refusal, ok := errors.AsType[rpc.HTTPError](err); ok {
		return result, withStatus(err, refusal.StatusCode)
	}
	if refusal, ok := errors.AsType[rpc.DataError](err); ok {
		problem, _ := refusal.ErrorData().(map[string]any)
		return result, fmt.Errorf("%w: %w", client.Code(fmt.Sprint(problem["code"])), err)
	}
	return result, err
}

func TestNitrosOtherMethods(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	ctx, url := n.Context(), nitro.url(n.All[0])

	header, err := call[struct{ HeaderBytes hexutil.Bytes }](ctx, url, "getSupportedHeaderBytes")
	n.Must(err)
	limit, err := call[struct{ MaxSize int }](ctx, url, "getMaxMessageSize")
	n.Must(err)
	data := harness.RandomBytes(limit.MaxSize)
	certificate := nitro.save(t, n, n.All[0], data)
	if !bytes.Equal(header.HeaderBytes, certificate[:1]) {
		t.Errorf("Nitro would not send %x to a provider of %s", certificate, header.HeaderBytes)
	}
	for _, size := range []int{limit.MaxSize + 1, limit.MaxSize + 1_000_000} {
		if _, err := nitro.put(ctx, url, make([]byte, size)); err == nil || !strings.Contains(err.Error(), "message too large for current DA backend") {
			t.Errorf("%d bytes: %v", size, err)
		}
	}

	preimages := map[uint8]map[common.Hash][]byte{3: {crypto.Keccak256Hash(certificate): data}}
	for method, want := range map[string]recovered{
		"collectPreimages":           {Preimages: preimages},
		"recoverPayloadAndPreimages": {data, preimages},
	} {
		if got, err := recoverWith(ctx, url, method, certificate); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave something else, %v", method, err)
		}
	}
}
