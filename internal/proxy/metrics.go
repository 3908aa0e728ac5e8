package proxy

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type metrics struct {
	page     http.Handler
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

func newMetrics(p *Proxy) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(registry)
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, value)
	}
	gauge("barge_proxy_height", "The newest block that the proxy has verified.", nil, func() float64 {
		height, _ := p.watch.last()
		return float64(height)
	})
	gauge("barge_proxy_stalled_seconds", "For how long no node has shown a new block, or 0.", nil, func() float64 { return p.watch.stalledFor().Seconds() })
	for ns, a := range p.archives {
		labels := prometheus.Labels{"namespace": string(ns)}
		gauge("barge_proxy_archive_height", "The last height that the archive has stored.", labels, func() float64 { return float64(a.Report().Through) })
		gauge("barge_proxy_archive_missing_heights", "The heights in the archive's gaps, and those by which it is behind.", labels, func() float64 { return float64(p.reportOn(a).missing()) })
		gauge("barge_proxy_archive_unchecked_heights", "The stored heights that have yet to be read back.", labels, func() float64 { return float64(a.Report().Unchecked) })
		gauge("barge_proxy_archive_up", "1 while the archive's folder or bucket works.", labels, func() float64 {
			if a.Report().Failure != "" {
				return 0
			}
			return 1
		})
		add.NewCounterFunc(prometheus.CounterOpts{Name: "barge_proxy_archive_damaged_total", Help: "Reads and checks that found a stored object missing or damaged.", ConstLabels: labels},
			func() float64 { return float64(a.Report().Damaged) })
		add.NewCounterFunc(prometheus.CounterOpts{Name: "barge_proxy_archive_packs_total", Help: "Packs of blobs that were stored.", ConstLabels: labels},
			func() float64 { packs, _ := a.Packed(); return float64(packs) })
		add.NewCounterFunc(prometheus.CounterOpts{Name: "barge_proxy_archive_bytes_total", Help: "The bytes of those packs.", ConstLabels: labels},
			func() float64 { _, bytes := a.Packed(); return float64(bytes) })
	}
	return &metrics{
		page:     promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: add.NewCounterVec(prometheus.CounterOpts{Name: "barge_proxy_requests_total", Help: "Requests, by route and HTTP status."}, []string{"route", "code"}),
		seconds: add.NewHistogramVec(prometheus.HistogramOpts{
			Name: "barge_proxy_request_seconds", Help: "How long requests took, by route.", Buckets: []float64{0.01, 0.1, 0.5, 1, 2, 3, 5, 10, 30},
		}, []string{"route"}),
	}
}

func (m *metrics) count(pattern string, next http.Handler) http.Handler {
	route := prometheus.Labels{"route": pattern}
	return promhttp.InstrumentHandlerCounter(m.requests.MustCurryWith(route), promhttp.InstrumentHandlerDuration(m.seconds.MustCurryWith(route), next))
}

func (m *metrics) serve(w http.ResponseWriter, r *http.Request) error {
	m.page.ServeHTTP(w, r)
	return nil
}
