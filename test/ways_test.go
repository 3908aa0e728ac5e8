//go:build long

package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// way prepares a post of some bytes. That returns how to read them, and the read returns how many bytes it got.
type way func(data []byte) (post func() (read func() int))

// BenchmarkWays times each way in and out, one request at a time, at the one follower of a chain with large blocks.
// Building a request does not count, and an answer in JSON is not decoded.
func BenchmarkWays(b *testing.B) {
	n := harness.Start(b, harness.Size(1, 1), func(o *devnet.Options) {
		o.BlockInterval, o.Pace, o.MaxBlobs, o.BlockBytes, o.Retention = time.Second, chain.Eager, 4096, 64<<20, 30*time.Second
	})
	proxy := n.Proxy("proxy", n.Followers, "--namespace", "proxied")
	n.Start(proxy)
	n.WaitReady(proxy)
	w := &ways{Network: n, b: b, node: n.Followers[0]}
	var err error
	w.client, err = client.New(client.Config{Genesis: n.Genesis, Nodes: []string{w.node.API}})
	n.Must(err)
	small, large := []int{2 << 10}, []int{2 << 10, 3_000_000, 16_000_000}
	for _, c := range []struct {
		name  string
		way   way
		sizes []int
	}{
		{"blob", w.blob, append(small, chain.MaxBlobSize)}, {"batch", w.batch(chain.MaxBlobSize), large}, {"tiny-batch-and-list", w.batch(1000), []int{3_000_000}},
		{"payload", w.payload, large}, {"altda", w.altDA(w.node, "a"), large}, {"nitro", w.nitro, large}, {"celestia", w.celestia, large},
		{"proxy", w.altDA(proxy, "proxied"), large}, {"client", w.library, large}, {"follow", w.follow, large[1:]}, {"command", w.command, large},
	} {
		for _, size := range c.sizes {
			b.Run(fmt.Sprint(c.name, "/", size), func(b *testing.B) { w.time(b, c.way, size) })
		}
	}
}

type ways struct {
	*harness.Network
	b      *testing.B
	node   *devnet.Process
	client *client.Client
}

// time reports the medians, and the follower's CPU time for a post and its read.
func (w *ways) time(b *testing.B, prepare way, size int) {
	var posts, reads []time.Duration
	cpu := w.Metric(w.node, "process_cpu_seconds_total")
	for b.Loop() {
		post := prepare(harness.RandomBytes(size))
		time.Sleep(time.Duration(size) * time.Second / (32 << 20)) // The chain's schedule has room again.
		began := time.Now()
		read := post()
		saved := time.Now()
		if got := read(); got < size/10 {
			b.Fatalf("it read %d bytes", got)
		}
		posts, reads = append(posts, saved.Sub(began)), append(reads, time.Since(saved))
	}
	for unit, times := range map[string][]time.Duration{"post-ms": posts, "read-ms": reads} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, unit)
	}
	b.ReportMetric((w.Metric(w.node, "process_cpu_seconds_total")-cpu)*1000/float64(len(posts)), "cpu-ms")
	b.ReportMetric(0, "ns/op")
}

func (w *ways) send(url string, body []byte) []byte {
	resp, err := http.Post(url, "application/octet-stream", bytes.NewReader(body))
	w.Must(err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if w.Must(err); resp.StatusCode != http.StatusOK || bytes.Contains(answer, []byte(`"error"`)) {
		w.b.Fatalf("%s: %s", url, answer)
	}
	return answer
}

// fetch posts a body if there is one, and counts the answer's bytes.
func (w *ways) fetch(url, body string) func() int {
	return func() int {
		request, err := http.NewRequest(map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""], url, bytes.NewBufferString(body))
		w.Must(err)
		resp, err := http.DefaultClient.Do(request)
		w.Must(err)
		defer resp.Body.Close()
		count, err := io.Copy(io.Discard, resp.Body)
		w.Must(err)
		return int(count)
	}
}

func (w *ways) route(name string) way {
	return func(data []byte) func() func() int {
		return func() func() int {
			var r struct{ Commitment string }
			w.Must(json.Unmarshal(w.send(w.node.API+"/v1/namespaces/a/"+name, data), &r))
			return w.fetch(w.node.API+"/v1/"+name+"/"+r.Commitment, "")
		}
	}
}

func (w *ways) blob(data []byte) func() func() int    { return w.route("blobs")(data) }
func (w *ways) payload(data []byte) func() func() int { return w.route("payloads")(data) }

// batch reads each blob by its place, or lists them if they are small.
func (w *ways) batch(blobSize int) way {
	return func(data []byte) func() func() int {
		return func() func() int {
			receipts, err := harness.Client(w.node).PostBatch(w.b.Context(), "a", slices.Collect(slices.Chunk(data, blobSize))...)
			if w.Must(err); blobSize < chain.MaxBlobSize {
				return w.fetch(fmt.Sprintf("%s/v1/namespaces/a/blobs?from=%d&to=%[2]d", w.node.API, receipts[0].Height), "")
			}
			return func() (count int) {
				for _, r := range receipts {
					count += w.fetch(fmt.Sprintf("%s/v1/blocks/%d/blobs/%d", w.node.API, r.Height, r.Index), "")()
				}
				return count
			}
		}
	}
}

func (w *ways) altDA(server *devnet.Process, ns string) way {
	return func(data []byte) func() func() int {
		return func() func() int {
			return w.fetch(fmt.Sprintf("%s/altda/%s/get/0x%x", server.API, ns, w.send(server.API+"/altda/"+ns+"/put", data)), "")
		}
	}
}

func (w *ways) nitro(data []byte) func() func() int {
	url, call := w.node.API+"/nitro/a", fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"daprovider_store","params":["0x%x","0x0"]}`, data)
	return func() func() int {
		var answer struct{ Result map[string]string }
		w.Must(json.Unmarshal(w.send(url, call), &answer))
		return w.fetch(url, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"daprovider_recoverPayload","params":["0x1","0x%064d","0x%080d%s"]}`, 0, 0, answer.Result["serialized-da-cert"][2:]))
	}
}

func (w *ways) celestia(data []byte) func() func() int {
	url, namespace := w.node.API+"/celestia/c", make([]byte, 29)
	call := func(method string, params ...any) []byte {
		text, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
		w.Must(err)
		return text
	}
	submit := call("blob.Submit", []map[string][]byte{{"namespace": namespace, "data": data}})
	return func() func() int {
		var answer struct{ Result uint64 }
		w.Must(json.Unmarshal(w.send(url, submit), &answer))
		return w.fetch(url, string(call("blob.GetAll", answer.Result, [][]byte{namespace})))
	}
}

func (w *ways) library(data []byte) func() func() int {
	return func() func() int {
		r, err := w.client.PostPayload(w.b.Context(), "a", data)
		w.Must(err)
		return func() int {
			got, err := w.client.GetPayload(w.b.Context(), r.Commitment)
			w.Must(err)
			return len(got.Data)
		}
	}
}

// follow posts a batch through package client, and reads it from the stream of events.
func (w *ways) follow(data []byte) func() func() int {
	return func() func() int {
		receipts, err := w.client.PostBatch(w.b.Context(), "followed", slices.Collect(slices.Chunk(data, chain.MaxBlobSize))...)
		w.Must(err)
		return func() (count int) {
			for blob, err := range w.client.Follow(w.b.Context(), "followed", receipts[0].Height) {
				if w.Must(err); count+len(blob.Data) == len(data) {
					break
				}
				count += len(blob.Data)
			}
			return count
		}
	}
}

func (w *ways) command(data []byte) func() func() int {
	file, flags := filepath.Join(w.b.TempDir(), "input"), []string{"--node", w.node.API, "--genesis", w.node.Dir.Path(home.GenesisFile)}
	w.Must(os.WriteFile(file, data, 0o600))
	return func() func() int {
		printed, err := harness.Barge(w.b, append([]string{"post", "a", file, "--json"}, flags...)...)
		w.Must(err)
		var r struct{ Commitment string }
		w.Must(json.Unmarshal([]byte(printed), &r))
		return func() int {
			got, err := harness.Barge(w.b, append([]string{"get", r.Commitment}, flags...)...)
			w.Must(err)
			return len(got)
		}
	}
}
