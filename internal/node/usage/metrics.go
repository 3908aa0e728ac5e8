package usage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/barge-chain/barge/client"
)

// There are few buckets, because each is a series for every namespace that posts here.
var waitBuckets = [...]float64{.25, .5, 1, 1.5, 2, 3, 5, 10}

type histogram struct {
	count   uint64
	seconds float64
	atMost  [len(waitBuckets)]uint64
}

func (h *histogram) observe(wait time.Duration) {
	h.count, h.seconds = h.count+1, h.seconds+wait.Seconds()
	for i, bound := range waitBuckets {
		if wait.Seconds() <= bound {
			h.atMost[i]++
		}
	}
}

func (h *histogram) buckets() map[float64]uint64 {
	buckets := map[float64]uint64{}
	for i, bound := range waitBuckets {
		buckets[bound] = h.atMost[i]
	}
	return buckets
}

func series(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("namespace_"+name, help, append([]string{"namespace"}, labels...), nil)
}

var (
	blobsSeries     = series("blobs_total", "Blobs committed.")
	bytesSeries     = series("bytes_total", "Bytes of the blobs committed.")
	shareSeries     = series("share", "Blobs a second that the registry reserves.")
	shareUsedSeries = series("share_used_ratio", "The weight of the blobs committed in the chain's last minute, over what the share allows.")
	waitSeries      = series("post_wait_seconds", "From the end of a post's upload to its receipt, for posts that entered at this node.")
	refusalsSeries  = series("refusals_total", "Posts that entered at this node and got no receipt.", "code")
)

// Describe and [Meter.Collect] make a Meter a [prometheus.Collector].
func (m *Meter) Describe(out chan<- *prometheus.Desc) {
	for _, s := range []*prometheus.Desc{blobsSeries, bytesSeries, shareSeries, shareUsedSeries, waitSeries, refusalsSeries} {
		out <- s
	}
}

// Collect sends once it has let go of the lock, so that a slow scrape cannot hold up a commit.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	for _, metric := range m.metrics() {
		out <- metric
	}
}

func (m *Meter) metrics() (all []prometheus.Metric) {
	defer m.lock()()
	for ns, a := range m.accounts {
		add := func(s *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
			all = append(all, prometheus.MustNewConstMetric(s, kind, value, append([]string{string(ns)}, labels...)...))
		}
		add(blobsSeries, prometheus.CounterValue, float64(a.blobs))
		add(bytesSeries, prometheus.CounterValue, float64(a.bytes))
		add(shareSeries, prometheus.GaugeValue, perSecond(a.share))
		if used := m.shareUsed(a); used != nil {
			add(shareUsedSeries, prometheus.GaugeValue, *used)
		}
		// A full queue is the refusal to watch, and Prometheus misses the first increase of a series that did not start at zero.
		add(refusalsSeries, prometheus.CounterValue, float64(a.refusals[client.ErrOverloaded]), string(client.ErrOverloaded))
		for code, count := range a.refusals {
			if code != client.ErrOverloaded {
				add(refusalsSeries, prometheus.CounterValue, float64(count), string(code))
			}
		}
		if a.waits.count > 0 || ns == client.Commons { // Most namespaces never post at a given node.
			all = append(all, prometheus.MustNewConstHistogram(waitSeries, a.waits.count, a.waits.seconds, a.waits.buckets(), string(ns)))
		}
	}
	return all
}
