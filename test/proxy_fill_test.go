//go:build long

package test

import (
	"encoding/json"
	"flag"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/test/harness"
	"github.com/barge-chain/barge/test/harness/s3"
)

var (
	fillBlocks  = flag.Int("fill-blocks", 100, "how many blocks BenchmarkProxyFill posts, five for each second of twice Harbor's load")
	fillFull    = flag.Int("fill-full", 92, "how many full blobs each of them has, beside 120 of 2 KiB")
	bucketDelay = flag.Duration("bucket-delay", 100*time.Millisecond, "how long a request to its bucket takes")
	otherProxy  = flag.String("other-proxy", "", "a binary that it runs in turn with this one, three times each")
)

// BenchmarkProxyFill times a new proxy from its start until it has a history, which it fetches from 50 ms away. It then restarts it.
func BenchmarkProxyFill(b *testing.B) {
	const small, smallSize = 120, 2 << 10
	n := harness.Start(b, harness.Size(1, 0), func(o *devnet.Options) {
		o.BlockInterval, o.Pace, o.MaxBlobs, o.BlockBytes = time.Second, chain.Eager, 4096, 64<<20
	})
	var last uint64
	for range *fillBlocks {
		blobs := make([][]byte, small+*fillFull)
		for i := range blobs {
			blobs[i] = harness.RandomBytes(map[bool]int{true: smallSize, false: chain.MaxBlobSize}[i < small])
		}
		last = n.Post(n.Validators[0], "rollup", blobs...)[0].Height
	}
	far, binaries := distant(b, n.Validators[0].API, 50*time.Millisecond), []string{harness.Binary(b)}
	if *otherProxy != "" {
		binaries = []string{binaries[0], *otherProxy, binaries[0], *otherProxy, binaries[0], *otherProxy}
	}
	for _, binary := range binaries {
		b.Run(map[bool]string{true: "this", false: "other"}[binary != *otherProxy], func(b *testing.B) {
			bucket := s3.InMemory(b, *bucketDelay)
			p := n.Proxy("proxy", nil, "--namespace", "rollup", "--node", far, "--archive", bucket.URL)
			p.Command[0] = binary
			p.Env = []string{"AWS_ACCESS_KEY_ID=" + s3.KeyID, "AWS_SECRET_ACCESS_KEY=" + s3.Secret, "BARGE_CHECKPOINT=" + filepath.Join(b.TempDir(), "checkpoint")}
			defer n.Kill(p)
			took := timeUntilWhole(b, n, p, last).Seconds()
			b.ReportMetric(float64(*fillBlocks*(small*smallSize+*fillFull*chain.MaxBlobSize))/1e6/took, "MB/s")
			b.ReportMetric(float64(*fillBlocks*small)/took, "small/s")
			b.ReportMetric(float64(bucket.Traffic().Objects), "objects")
			b.ReportMetric(float64(bucket.Traffic().Requests), "requests")
			b.ReportMetric(p.PeakMemory()/1e6, "peak-MB")
			b.ReportMetric(n.Metric(p, "process_cpu_seconds_total"), "cpu-s")
			time.Sleep(12 * time.Second) // It notes what it has checked every 10 s.
			n.Kill(p)
			before := bucket.Traffic()
			b.ReportMetric(timeUntilWhole(b, n, p, last).Seconds(), "restart-s")
			b.ReportMetric(float64(bucket.Traffic().BytesRead-before.BytesRead)/1e6, "restart-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// timeUntilWhole starts a proxy, and waits until it has stored and checked all heights through one.
func timeUntilWhole(b *testing.B, n *harness.Network, p *devnet.Process, last uint64) time.Duration {
	began := time.Now()
	for n.Start(p); ; time.Sleep(50 * time.Millisecond) {
		var reports map[string]archive.Report
		_, body, _ := harness.Get(p.API + "/v1/archive")
		if json.Unmarshal([]byte(body), &reports) == nil {
			if r := reports["rollup"]; r.Through >= last && len(r.Gaps) == 0 && r.Unchecked == 0 {
				return time.Since(began)
			}
		}
		if time.Since(began) > 10*time.Minute {
			b.Fatalf("the proxy reports %s", body)
		}
	}
}

// distant returns a URL at which each request to a server takes a round trip longer. It has no slow start and no limit on its speed.
func distant(b *testing.B, server string, roundTrip time.Duration) string {
	target, err := url.Parse(server)
	if err != nil {
		b.Fatal(err)
	}
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.Transport = &http.Transport{MaxIdleConnsPerHost: 1024}
	relay.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(roundTrip)
		relay.ServeHTTP(w, r)
	}))
	b.Cleanup(s.Close)
	return s.URL
}
