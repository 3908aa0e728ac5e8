package bench_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

func (c *toyChain) postBatch(w http.ResponseWriter, r *http.Request) {
	form, err := r.MultipartReader()
	if err != nil {
		return
	}
	var blobs [][]byte
	for part, err := form.NextPart(); err == nil; part, err = form.NextPart() {
		data, _ := io.ReadAll(part)
		blobs = append(blobs, data)
	}
	_ = json.NewEncoder(w).Encode(client.Batch{Receipts: c.commit(r, blobs...)})
}

// postPayload commits only a stand-in for the manifest.
func (c *toyChain) postPayload(w http.ResponseWriter, r *http.Request) {
	data := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, data); err != nil || len(data) > chain.MaxPayloadSize {
		refuse(w, client.ErrTooLarge)
		return
	}
	manifest := data[:min(len(data), 64)]
	c.mu.Lock()
	c.blobs["payload"+chaintest.Blob(manifest).Commitment().String()] = data
	c.mu.Unlock()
	own := c.commit(r, manifest)[0]
	_ = json.NewEncoder(w).Encode(chain.Manifest{Size: len(data)}.Receipt(own, nil))
}

func (c *toyChain) getPayload(w http.ResponseWriter, r *http.Request) {
	c.serve(w, "payload"+r.PathValue("commitment"))
}

func (c *toyChain) getAt(w http.ResponseWriter, r *http.Request) {
	var height, index int
	fmt.Sscan(r.PathValue("height")+" "+r.PathValue("index"), &height, &index)
	c.mu.Lock()
	blob := c.blocks[height-1].Blobs[index]
	c.mu.Unlock()
	c.serve(w, blob.Commitment.String())
}

// inTwoRegions is [newToyNetwork] with the followers apart, and large blocks.
func inTwoRegions(t testing.TB, first, second lie) *devnet.Network {
	network := newToyNetwork(t, first, second, func(p *chain.Params) { p.MaxBlobs = chain.MaxBlobsPerBlock })
	network.Nodes[1].Region, network.Nodes[2].Region = "europe", "tokyo"
	return network
}

var harborPlan = bench.Plan{Seed: 1, Rate: 1, Duration: 2, Drain: 30, Harbor: bench.Harbor{Load: 12, Warmup: 0.2, Scanners: 2, Scan: 0.5}}

func TestEveryByteOfHarborIsReadBackInAnotherRegion(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var mu sync.Mutex
	var posted, served [2]int64
	counting := func(node int) lie {
		return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			path, counter := r.URL.Path, &countingWriter{ResponseWriter: w}
			honest.ServeHTTP(counter, r)
			mu.Lock()
			defer mu.Unlock()
			if strings.HasPrefix(path, "/v1/blobs/") || strings.HasPrefix(path, "/v1/payloads/") {
				served[node] += counter.bytes
			}
		}
	}
	network := inTwoRegions(t, counting(0), counting(1))
	r, records := play(t, harborPlan, network, "v000", "f000", "f001")
	split := false
	for i, record := range records[1:] {
		for _, post := range record.Posts {
			posted[i], split = posted[i]+int64(post.Size), split || post.Size > record.MaxPayload
		}
	}
	if len(r.Failures) > 0 || r.Unsaved > 0 || len(r.Harbor.Classes) != 3 || r.Harbor.Scanned == 0 || !split && chain.MaxPayloadSize < 16<<20 {
		t.Errorf("an honest network gave:\n%s", r.Text())
	}
	mu.Lock()
	defer mu.Unlock()
	if posted[0] > served[1] || posted[1] > served[0] { // A busy machine may have had a read repeated.
		t.Errorf("the followers took %d bytes, and served %d", posted, served)
	}
}

// withReaders gives each follower a reader, as on several machines.
func withReaders(t *testing.T, network *devnet.Network) *devnet.Network {
	base, release, err := devnet.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	for i := range network.Nodes {
		network.Nodes[i].Reader = fmt.Sprint("127.0.0.1:", base+i)
	}
	return network
}

func TestAReaderBesideTheFarNodeChecksEveryByte(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	plan := harborPlan
	plan.Drain, plan.Harbor.Scanners = 8, 0
	for name, c := range map[string]struct {
		lie
		want string
	}{
		"honest nodes":        {honest, ""},
		"a payload's bytes":   {rewriting("/v1/payloads/", ""), "returned wrong bytes"},
		"a blob's bytes":      {rewriting("/v1/blobs/", ""), "returned wrong bytes"},
		"a payload's absence": {refusing("/v1/payloads/", client.ErrNotFound), "not_found"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := play(t, plan, withReaders(t, inTwoRegions(t, c.lie, c.lie)), "v000", "f000", "f001")
			isUnread := slices.ContainsFunc(r.Harbor.Classes, func(s report.Score) bool { return s.Unread > 0 || s.Read.Count == 0 })
			if failures := strings.Join(r.Failures, "\n"); !strings.Contains(failures, c.want) || c.want == "" && (failures != "" || isUnread) {
				t.Errorf("the run gave:\n%s", r.Text())
			}
		})
	}
}

type countingWriter struct {
	http.ResponseWriter
	bytes int64
}

func (w *countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.bytes += int64(len(data))
	return w.ResponseWriter.Write(data)
}

func TestEveryLieAboutHarborsPostsFailsTheRun(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		lie
		want string
	}{
		"a payload's bytes":   {rewriting("/v1/payloads/", ""), "returned wrong bytes"},
		"an old blob's bytes": {rewriting("/v1/blocks/", ""), "returned wrong bytes"},
		"a payload's absence": {refusing("/v1/payloads/", client.ErrNotFound), "not_found"},
		"a payload's size":    {rewriting("/v1/namespaces/large-", `"size":`), "is about"},
		"a payload's height":  {rewriting("/v1/namespaces/large-", `"height":`), "does not bear out"},
		"a batch's receipt":   {rewriting("/v1/namespaces/rollup-", `"commitment":"`), "is about"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := harborPlan
			plan.Drain = 5
			if r, _ := play(t, plan, inTwoRegions(t, c.lie, c.lie), ""); !strings.Contains(strings.Join(r.Failures, "\n"), c.want) {
				t.Errorf("the failures are %q", r.Failures)
			}
		})
	}
}

// BenchmarkHarborsGenerator plays 100 MB and 1,000 small posts a second against a chain that does
// next to nothing. The cores include that chain's.
func BenchmarkHarborsGenerator(b *testing.B) {
	plan := bench.Plan{Seed: 1, Rate: 1, Duration: 10, Drain: 30, Harbor: bench.Harbor{Load: 100, Warmup: 1, Scanners: 3, Scan: 1}}
	for b.Loop() {
		r, _ := play(b, plan, inTwoRegions(b, honest, honest), "")
		if len(r.Failures) > 0 || r.Unsaved > 0 {
			b.Fatal(r.Text())
		}
		b.ReportMetric(r.Harbor.Saved, "MB/s")
		b.ReportMetric(float64(r.Wait.Count)/float64(r.Length), "posts/s")
		b.ReportMetric(1e3*float64(r.Lateness.P99), "late-p99-ms")
		b.ReportMetric(1e3*float64(r.Lateness.Max), "late-max-ms")
		b.ReportMetric(r.DriverCores, "cores")
	}
}

// The readers of the other hosts go with their nodes at the end of the drain, and whoever started this host waits only a little longer.
func TestAHostHasItsRecordSoonAfterTheDrainThoughNobodyAnswersItsReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	plan := harborPlan
	plan.Drain, plan.Harbor.Load, plan.Harbor.Scanners = 2, 1, 0
	network := withReaders(t, inTwoRegions(t, honest, honest))
	r, records := play(t, plan, network, "f000")
	if late := time.Since(r.Plan.End()); late > 8*time.Second {
		t.Errorf("the record came %v after the drain", late)
	}
	if !slices.ContainsFunc(records[0].Posts, func(p bench.Post) bool { return p.Height > 0 && p.Read == bench.Never }) {
		t.Errorf("no post is saved and unread:\n%s", r.Text())
	}
}
