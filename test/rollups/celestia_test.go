package rollups

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/filecoin-project/go-jsonrpc"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/test/harness"
)

// ev-node is not imported, so this makes its calls with the RPC client that it and Celestia build on.

type celestiaBlob struct {
	Namespace    []byte `json:"namespace"`
	Data         []byte `json:"data"`
	ShareVersion uint8  `json:"share_version"`
	Commitment   []byte `json:"commitment"`
	Index        int    `json:"index"`
}

type celestiaHeader struct {
	Height uint64 `json:"height,string"`
	Header struct{ Time time.Time }
}

type celestia struct {
	blob struct {
		Submit func(context.Context, []celestiaBlob, *struct{}) (uint64, error)
		GetAll func(context.Context, uint64, [][]byte) ([]celestiaBlob, error)
		Get    func(context.Context, uint64, []byte, []byte) (celestiaBlob, error)
	}
	header struct {
		GetByHeight func(context.Context, uint64) (celestiaHeader, error)
		NetworkHead func(context.Context) (celestiaHeader, error)
	}
}

func dialCelestia(t *testing.T, n *harness.Network, url, token string) *celestia {
	c := &celestia{}
	if _, err := jsonrpc.NewClient(n.Context(), strings.Replace(url, "http", "ws", 1), "blob", &c.blob, nil); err == nil {
		t.Fatal("ev-node polls only if a WebSocket is refused")
	}
	for name, methods := range map[string]any{"blob": &c.blob, "header": &c.header} {
		closer, err := jsonrpc.NewClient(n.Context(), url, name, methods, http.Header{"Authorization": {"Bearer " + token}})
		n.Must(err)
		t.Cleanup(closer)
	}
	return c
}

func celestiaBlobs(namespace []byte, sizes ...int) (blobs []celestiaBlob) {
	for _, size := range sizes {
		blobs = append(blobs, celestiaBlob{Namespace: namespace, Data: harness.RandomBytes(size), Commitment: harness.RandomBytes(32), Index: -1})
	}
	return blobs
}

func TestCelestiasClientPostsAndReadsAtAnotherNode(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	ctx, entry, other := n.Context(), n.Followers[0], n.Validators[0]
	token, err := harness.Barge(t, "token", "add", "sequencer", "--namespace", "rollup", "--home", string(entry.Dir))
	n.Must(err)
	poster, reader := dialCelestia(t, n, entry.API+"/celestia/rollup", strings.TrimSpace(token)), dialCelestia(t, n, other.API+"/celestia/rollup", "")

	headers, data := append(make([]byte, 28), 1), append(make([]byte, 28), 2)
	for _, blobs := range [][]celestiaBlob{celestiaBlobs(data, slices.Repeat([]int{500}, 50)...), celestiaBlobs(data, 1, 1_000_000, 200_000)} {
		all, height := append(celestiaBlobs(headers, 400), blobs...), uint64(0)
		n.Eventually("the blobs are saved", func() (err error) {
			height, err = poster.blob.Submit(ctx, all, nil)
			return err
		})
		if got := settle(n, func() ([]celestiaBlob, error) { return reader.blob.GetAll(ctx, height, [][]byte{data}) }); !reflect.DeepEqual(got, blobs) {
			t.Errorf("block %d has %d blobs, and not these %d", height, len(got), len(blobs))
		}
		if got := settle(n, func() (celestiaBlob, error) { return reader.blob.Get(ctx, height, data, blobs[1].Commitment) }); !reflect.DeepEqual(got, blobs[1]) {
			t.Errorf("Get gave another blob of %d bytes", len(got.Data))
		}
		block, err := harness.Client(other).Block(ctx, height)
		n.Must(err)
		header := settle(n, func() (celestiaHeader, error) { return reader.header.GetByHeight(ctx, height) })
		head := settle(n, func() (celestiaHeader, error) { return reader.header.NetworkHead(ctx) })
		if header.Height != height || !header.Header.Time.Equal(block.Time.Std()) || head.Height < height {
			t.Errorf("for block %d of %v it gave %+v, and the head %+v", height, block.Time, header, head)
		}
	}

	for phrase, call := range map[string]func() error{
		"given height is from the future": func() error { return errOf(reader.blob.GetAll(ctx, 1<<40, [][]byte{data})) },
		"blob: not found":                 func() error { return errOf(reader.blob.Get(ctx, 1, data, make([]byte, 32))) },
		"blob: over size limit":           func() error { return errOf(poster.blob.Submit(ctx, celestiaBlobs(data, chain.MaxPayloadSize), nil)) },
	} {
		n.Eventually("the node says "+phrase, func() error {
			err := call()
			if err == nil {
				t.Fatalf("it succeeded, and did not say %s", phrase)
			} else if strings.Contains(err.Error(), phrase) {
				return nil
			}
			return err
		})
	}
}

// settle asks again after an error, as a rollup does.
func settle[T any](n *harness.Network, ask func() (T, error)) (answer T) {
	n.Eventually("the node answers", func() (err error) {
		answer, err = ask()
		return err
	})
	return answer
}

func errOf[T any](_ T, err error) error { return err }
