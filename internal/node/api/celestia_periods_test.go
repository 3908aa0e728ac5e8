package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// every calls a method at the URL with periods of some length.
func every[T any](node *apitest.Node, length, method string, params ...any) (T, error) {
	var reply struct {
		Result T
		Error  *celestiaError
	}
	must(0, json.Unmarshal(ask(node, "POST /celestia/a/every/"+length, celestiaCall(method, params...)).body, &reply))
	if reply.Error != nil {
		return reply.Result, reply.Error
	}
	return reply.Result, nil
}

type periodHeader struct {
	Height uint64 `json:",string"`
	Header struct{ Time chain.Time }
}

func TestAPeriodHasTheBlobsOfItsBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		writer, reader, space := n.Add(), n.Add(), [][]byte{celestiaNamespace(1)}
		var blobs []celestiaBlob
		var own []uint64
		for i := range 25 {
			blobs = append(blobs, celestiaBlobOf(1, 100+i/24*chain.MaxBlobSize))
			own = append(own, must(submit(writer, blobs[i])))
			if i == 10 {
				n.Halt(10 * time.Minute)
				time.Sleep(10*time.Minute + 5*time.Second)
			}
		}
		time.Sleep(10 * time.Second)
		blocks := n.Blocks()
		for _, length := range []time.Duration{400 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
			want := map[uint64][]celestiaBlob{}
			for i, blob := range blobs {
				height := uint64(blocks[own[i]-1].Header().Uptime/length) + 1
				want[height] = append(want[height], blob)
				if got, err := every[celestiaBlob](reader, length.String(), "blob.Get", height, space[0], blob.Commitment); !reflect.DeepEqual(got, blob) {
					t.Errorf("every %v, Get at height %d: %v", length, height, err)
				}
			}
			head := must(every[periodHeader](reader, length.String(), "header.NetworkHead"))
			if most := uint64(time.Minute / length); head.Height > most || head.Height < most/2 {
				t.Fatalf("every %v, the head is %d, though the chain has run for under a minute", length, head.Height)
			}
			for height := range head.Height + 1 {
				if got, err := every[[]celestiaBlob](reader, length.String(), "blob.GetAll", height, space); err != nil || !reflect.DeepEqual(got, want[height]) {
					t.Errorf("every %v, height %d has %d blobs, want %d: %v", length, height, len(got), len(want[height]), err)
				}
				wantHeader := periodHeader{Height: height}
				wantHeader.Header.Time = n.Genesis.Time
				for _, b := range blocks {
					if b.Header().Uptime < time.Duration(height)*length {
						wantHeader.Header.Time = b.Header().Time
					}
				}
				if got, err := every[periodHeader](reader, length.String(), "header.GetByHeight", height); got != wantHeader || height == head.Height && got != head {
					t.Errorf("every %v: got %+v, want %+v: %v", length, got, wantHeader, err)
				}
			}
			for _, height := range []uint64{head.Height + 10, 1<<64 - 1} {
				if _, err := every[any](reader, length.String(), "blob.GetAll", height, space); !strings.Contains(fmt.Sprint(err), "from the future") {
					t.Errorf("every %v, height %d: %v", length, height, err)
				}
			}
		}
	}, func(p *chain.Params) { p.Retention.Duration = time.Hour })
}

func TestAPeriodIsReadableOnlyOnceItHasEndedAndASubmitWaitsForThat(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		writer, reader, space := n.Add(), n.Add(), [][]byte{celestiaNamespace(1)}
		early, late := celestiaBlobOf(1, 100), celestiaBlobOf(1, 100)
		must(submit(writer, early))
		if _, err := every[any](reader, "10s", "blob.GetAll", 1, space); !strings.Contains(fmt.Sprint(err), "from the future") {
			t.Errorf("an open period: %v", err)
		}
		height := must(every[uint64](writer, "10s", "blob.Submit", []celestiaBlob{late}, nil))
		if got, err := every[[]celestiaBlob](reader, "10s", "blob.GetAll", height, space); height != 1 || !reflect.DeepEqual(got, []celestiaBlob{early, late}) {
			t.Errorf("height %d has %d blobs: %v", height, len(got), err)
		}
		if again := must(every[uint64](reader, "10s", "blob.Submit", []celestiaBlob{late}, nil)); again != height {
			t.Errorf("a retry got height %d", again)
		}
		for _, length := range []string{"2", "0s", "-2s", "99ms", "61s", "soon"} {
			if got := ask(reader, "POST /celestia/a/every/"+length, celestiaCall("header.NetworkHead")); got.StatusCode != http.StatusBadRequest {
				t.Errorf("%s: %s", length, got.body)
			}
		}
	})
}

func TestAPeriodOfManyFramesIsWhole(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, space := n.Add(), [][]byte{celestiaNamespace(1)}
		first, last := celestiaBlobOf(1, 100), celestiaBlobOf(1, 100)
		must(submit(node, first))
		for range 5 {
			var others [][]byte
			for range 300 {
				others = append(others, randomBytes(10))
			}
			must(node.PostBatch(t.Context(), "a", others...))
		}
		height := must(every[uint64](node, "20s", "blob.Submit", []celestiaBlob{last}, nil))
		if got, err := every[[]celestiaBlob](node, "20s", "blob.GetAll", height, space); !reflect.DeepEqual(got, []celestiaBlob{first, last}) {
			t.Errorf("it has %d blobs: %v", len(got), err)
		}
		for _, blob := range []celestiaBlob{first, last} {
			if got, err := every[celestiaBlob](node, "20s", "blob.Get", height, space[0], blob.Commitment); !reflect.DeepEqual(got, blob) {
				t.Errorf("Get: %v", err)
			}
		}
	}, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 300, 1<<20 })
}

func TestASubmitAtALaggingFollowerWaitsForItsPeriod(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		writer, reader, blob := n.AddLagging(), n.Add(), celestiaBlobOf(1, 100)
		height := must(every[uint64](writer, "10s", "blob.Submit", []celestiaBlob{blob}, nil))
		if got, err := every[[]celestiaBlob](reader, "10s", "blob.GetAll", height, [][]byte{celestiaNamespace(1)}); !reflect.DeepEqual(got, []celestiaBlob{blob}) {
			t.Errorf("height %d has %d blobs: %v", height, len(got), err)
		}
	})
}
