package node

import (
	"net/http"
	"slices"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/usage"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// metrics are the series that the node updates as things happen. The others
// are read when asked for. docs/metrics.md lists them all.
type metrics struct {
	handler http.Handler
	usage   *usage.Meter

	events, posts, equivocations                      *prometheus.CounterVec
	blobs, blobBytes, failedRounds, scrubbed, damaged prometheus.Counter
	loopBusy                                          prometheus.Counter
	postWait, sealToCommit                            prometheus.Histogram
	scrubSkipped                                      prometheus.Counter
	scrubLate                                         *prometheus.GaugeVec
	slowness                                          prometheus.Gauge
}

func newMetrics(n *node) *metrics {
	all := prometheus.NewRegistry()
	all.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	ours, meter := prometheus.WrapRegistererWithPrefix("barge_", all), usage.New(n.home.Genesis, n.Registry)
	ours.MustRegister(meter, rosterMetrics{n}, infoMetric{n})
	r := registry{promauto.With(ours)}
	r.addChain(n)
	r.addStatus(n)
	r.addClock(n)
	r.addResources(n)
	r.addCold(n)

	var validators []string
	for _, v := range n.home.Charter().Validators {
		validators = append(validators, v.Name)
	}
	return &metrics{
		handler: promhttp.HandlerFor(all, promhttp.HandlerOpts{DisableCompression: true}),
		usage:   meter,

		events:        r.counters("events_total", "Things that the replica did.", "kind"),
		posts:         r.counters("posts_total", "Posts, batches and payloads that entered at this node.", "outcome", "saved", "pending", "overloaded", "unavailable", "refused"),
		equivocations: r.counters("equivocations_total", "Pairs of conflicting signatures seen.", "validator", validators...),
		blobs:         r.counter("committed_blobs_total", "Blobs committed."),
		blobBytes:     r.counter("committed_bytes_total", "Bytes of the blobs committed."),
		failedRounds:  r.counter("failed_rounds_total", "Rounds before the one that decided and since the last skip, of blocks committed while not syncing."),
		scrubbed:      r.counter("scrubbed_blocks_total", "Blocks that the background scrub has checked."),
		scrubSkipped:  r.counter("scrub_skipped_blocks_total", "Blocks that it left to its next pass, since their disk did not answer."),
		scrubLate:     r.NewGaugeVec(prometheus.GaugeOpts{Name: "scrub_late_seconds", Help: "How far the scrub is behind the pace at which it reads every block twice a window."}, []string{"pass"}),
		damaged:       r.counter("damaged_reads_total", "Times that a read or the scrub met a damaged block and asked for its repair."),
		loopBusy:      r.counter("loop_busy_seconds_total", "Time in which the protocol's goroutine was not waiting for input."),
		slowness:      r.NewGauge(prometheus.GaugeOpts{Name: "slowness", Help: "The factor by which this node stretched the waits of the last height."}),
		postWait: r.histogram("post_wait_seconds", "From a post's arrival to its receipt.",
			.05, .1, .2, .3, .4, .5, .6, .8, 1, 1.2, 1.4, 1.6, 1.8, 2, 2.5, 3, 4, 6, 10, 30),
		sealToCommit: r.histogram("seal_to_commit_seconds", "From a block's time, by its proposer's clock, to its commit here.",
			.005, .01, .025, .05, .1, .15, .2, .25, .3, .35, .4, .5, .75, 1, 2, 5),
	}
}

var info = prometheus.NewDesc("info", "Always 1; the labels say which node this is.", []string{"name", "role", "region", "chain_id", "version"}, nil)

// infoMetric is a [prometheus.Collector], since a charter may change the role.
type infoMetric struct{ node *node }

func (infoMetric) Describe(to chan<- *prometheus.Desc) { to <- info }

func (m infoMetric) Collect(to chan<- prometheus.Metric) {
	h := m.node.home
	to <- prometheus.MustNewConstMetric(info, prometheus.GaugeValue, 1, h.Config.Name, string(m.node.role()), h.Config.Region, h.Genesis.ChainID, version.String())
}

type registry struct{ promauto.Factory }

func (r registry) addChain(n *node) {
	r.gauge("validators", "Validators in the charter that is in force.", func() int { return len(n.charter().Validators) })
	r.NewGaugeFunc(prometheus.GaugeOpts{Name: "power_ratio", Help: "This node's share of the voting power under that charter."}, func() float64 {
		if ch, key := n.charter(), n.key(); ch.IndexOf(key) >= 0 {
			return ch.PowerShare(ch.IndexOf(key))
		}
		return 0
	})
	r.gauge("charter", "The number of that charter; 0 for that of the genesis.", func() int { return int(n.charter().Number) })
	r.gauge("height", "The last committed height.", func() int { return int(n.store.Bounds().Tip.Height) })
	r.gauge("attested_height", "The highest height whose attestation this node has.", func() int { return int(n.attester.Attested()) })
	r.gauge("earliest_height", "The first height inside this node's window.", func() int { return int(max(n.store.Bounds().Earliest, n.FirstInWindow())) })
	for _, stage := range []store.Stage{store.ReadingCatalog, store.FetchingHeaders, store.LocatingBlobs} {
		r.gauge("rebuild_heights_left", "Heights that this stage of a rebuild of the index still has to pass; 0 unless it is under way.", func() int {
			progress, _ := n.store.Rebuilding()
			return int(progress.Left) * one(progress.Stage == stage)
		}, "stage", string(stage))
	}
	r.NewGaugeFunc(prometheus.GaugeOpts{Name: "block_timestamp_seconds", Help: "The time of the last committed block."},
		func() float64 { return float64(n.store.Bounds().Tip.Time) / 1000 })
}

func (r registry) addStatus(n *node) {
	for _, state := range []client.State{client.Live, client.Filling, client.Syncing, client.Stalled} {
		r.gauge("state", "1 for the state that the node is in.", func() int { return one(n.Status().State == state) }, "state", string(state))
	}
	status := n.view.status
	r.gauge("round", "The round of the height being decided.", func() int { return status().Round })
	r.gauge("voting", "1 if this node is a validator that votes for new blocks.", func() int { return one(status().Counts()) })
	for _, v := range n.home.Charter().Validators {
		r.gauge("awaited", "1 while validators whose starts are not proved wait for this one's answer, or for barge resume.", func() int {
			s := status()
			return one(s.Resume != nil && slices.Contains(s.Charters.Charter.Names(s.Resume.Without), v.Name))
		}, "validator", v.Name)
	}
	r.gauge("peers", "Connected peers.", func() int { return status().Peers })
	r.gauge("neighbours", "Followers that this follower trades slices of new blocks with.", func() int { return status().Neighbours })
	r.gauge("streams", "Proposal streams held in memory.", func() int { return status().Streams })
	r.gauge("stream_bytes", "Bytes of uncommitted blobs and shards held in memory.", func() int { return status().StreamBytes })
	r.gauge("pending_blobs", "Blobs posted here and not yet committed.", func() int { return status().PendingBlobs })
	r.gauge("offers", "Offers of posts that this validator keeps for its turns to propose; 0 on a follower.", func() int { return status().Offers })
	r.gauge("sync_target_height", "The highest height known to be committed.", func() int { s := status(); return int(max(s.Height, s.Sync.Target)) })
	r.addWholeness(n, status)
	r.gauge("filling_bytes_left", "About how many bytes of its window the node has yet to fetch.", func() int { return int(status().Sync.Filling.Bytes) })
	r.gauge("repairs_pending", "Damaged blocks that are still to be fetched again.", func() int { return status().Sync.Repairs })
	r.gauge("repairs_unavailable", "Damaged blocks that every connected peer has pruned.", func() int { return status().Sync.Unavailable })
}

func (r registry) addWholeness(n *node, status func() replica.Status) {
	r.gauge("filling", "1 while the node does not have its whole window, whatever its state. Lost blocks do not count.", func() int {
		s := status() // The store knows only of the blocks below its tip.
		return one(s.Sync.Target > s.Height+timing.MaxLag || !n.wholeness().IsWhole())
	})
	r.gauge("lost_blocks", "Blocks of its window that the node lacks a part of, and that every peer has said it lacks too.", func() int { return int(n.wholeness().Lost) })
}

func (r registry) addClock(n *node) {
	r.NewGaugeFunc(prometheus.GaugeOpts{Name: "clock_seconds", Help: "The time that this node keeps."},
		func() float64 { return float64(n.Clock().Time) / 1000 })
	r.NewGaugeFunc(prometheus.GaugeOpts{Name: "clock_step_seconds", Help: "How far this machine's clock has stepped without the node following it."},
		func() float64 { return n.Clock().Step.Seconds() })
}

func (r registry) addResources(n *node) {
	r.total("p2p_sent_bytes_total", "Bytes sent to peers, before encryption.", func() uint64 { return n.network.Counters().BytesSent })
	r.total("p2p_received_bytes_total", "Bytes received from peers, after decryption.", func() uint64 { return n.network.Counters().BytesReceived })
	r.total("p2p_sent_messages_total", "Messages sent to peers.", func() uint64 { return n.network.Counters().MessagesSent })
	r.total("p2p_received_messages_total", "Messages received from peers.", func() uint64 { return n.network.Counters().MessagesReceived })
	r.total("disk_written_bytes_total", "Bytes that this process sent to disks, in whole pages, as Linux counts them.", func() uint64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
		return uint64(usage.Oublock) * 512
	})
	r.gauge("disk_free_bytes", "Room left on the fullest file system under data/.", func() int {
		disk, _ := n.fullestDisk() // A disk that cannot be asked counts as full.
		return int(disk.AvailBytes)
	})
	r.gauge("expiry_pause_seconds", "For how much longer no blob expires, because block time was set back.", func() int { return int(n.store.Bounds().Tip.Pause.Seconds()) })
	r.gauge("no_room", "1 while the chain takes no posts because its validators' disks are nearly full.", func() int { return min(1, len(n.Status().NoRoom)) })
}

// gauge takes its labels as pairs of name and value.
func (r registry) gauge(name, help string, read func() int, labels ...string) {
	options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{}}
	for i := 0; i < len(labels); i += 2 {
		options.ConstLabels[labels[i]] = labels[i+1]
	}
	r.NewGaugeFunc(options, func() float64 { return float64(read()) })
}

func (r registry) total(name, help string, read func() uint64) {
	r.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
}

func (r registry) counter(name, help string) prometheus.Counter {
	return r.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// counters starts the known values at zero, or Prometheus would miss their first increase.
func (r registry) counters(name, help, label string, known ...string) *prometheus.CounterVec {
	vector := r.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	for _, value := range known {
		vector.WithLabelValues(value)
	}
	return vector
}

func (r registry) histogram(name, help string, buckets ...float64) prometheus.Histogram {
	return r.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
}

func one(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
