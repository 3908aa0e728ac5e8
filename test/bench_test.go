package test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/bench/report"
	"github.com/barge-chain/barge/test/harness"
)

// runBench measures a small, quick network, and fails unless every post is saved and every answer right.
func runBench(t *testing.T, args ...string) (r report.Report) {
	t.Helper()
	out := t.TempDir()
	text, err := harness.Barge(t, append([]string{"bench", "--block-interval=250ms", "--duration=4s", "--reads=20", "--out", out}, args...)...)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	data, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil || r.Wait.Count == 0 || r.Unsaved > 0 || r.Reads.Count == 0 {
		t.Fatalf("%v\n%s", err, text)
	}
	return r
}

// This also keeps the names of metrics and traced events in step with the node's.
func TestBenchExplainsTheWaitAndTheCost(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--seed=1", "--rate=6")
	if len(r.Stages) == 0 || r.SealToCommit.Count == 0 || len(r.Usage) != 2 {
		t.Fatalf("a part of the report is missing:\n%s", r.Text())
	}
	for _, u := range r.Usage {
		if u.CPUPerBlock.Mean == 0 || u.MemoryPeak.Mean == 0 || u.Received.Mean == 0 || u.Sent.Mean == 0 {
			t.Errorf("a metric of the %ss is missing:\n%s", u.Role, r.Text())
		}
	}
}

func TestBenchCausesFaults(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"--proposer-fault=kill", "--fault-every=2s"},
		{"--proposer-fault=freeze", "--fault-every=2s"},
		{"--kill-validators=1", "--kill-at=1s"},
	} {
		t.Run(args[0], func(t *testing.T) {
			if r := runBench(t, append(args, "--seed=1")...); len(r.Faults) == 0 {
				t.Errorf("there was no fault:\n%s", r.Text())
			}
		})
	}
}

// BenchmarkRead reads the same full blobs over loopback from a node, and from Go's file server.
func BenchmarkRead(b *testing.B) {
	node, dir := harness.Start(b, harness.Size(1, 0)).All[0], b.TempDir()
	var names []string
	for range 20 {
		blobs := make([][]byte, 6)
		for i := range blobs {
			blobs[i] = harness.RandomBytes(chain.MaxBlobSize)
			names = append(names, chain.Sum(blobs[i]).String())
			if err := os.WriteFile(filepath.Join(dir, names[len(names)-1]), blobs[i], 0o644); err != nil {
				b.Fatal(err)
			}
		}
		if _, err := harness.Client(node).PostBatch(b.Context(), "reads", blobs...); err != nil {
			b.Fatal(err)
		}
	}
	files := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer files.Close()
	b.Run("barge", func(b *testing.B) { readAtFullSpeed(b, node.API+"/v1/blobs/", names) })
	b.Run("FileServer", func(b *testing.B) { readAtFullSpeed(b, files.URL+"/", names) })
}

func readAtFullSpeed(b *testing.B, base string, names []string) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	defer client.CloseIdleConnections()
	read := func() error {
		response, err := client.Get(base + names[rand.IntN(len(names))])
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if n, err := io.Copy(io.Discard, response.Body); err != nil || n != chain.MaxBlobSize {
			return fmt.Errorf("%s with %d bytes: %v", response.Status, n, err)
		}
		return nil
	}
	b.SetBytes(chain.MaxBlobSize)
	b.SetParallelism(4) // Enough at once that the rate is bound by work, not by the round trip.
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := read(); err != nil {
				b.Error(err)
				return
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
}
