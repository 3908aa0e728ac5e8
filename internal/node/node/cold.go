package node

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// tendCold looks after each cold disk by itself, so that one which hangs holds up no other. Nor does it hold up the node's end.
func (n *node) tendCold(ctx context.Context) error {
	context.AfterFunc(ctx, n.store.StopCold)
	disks, ctx := errgroup.WithContext(ctx)
	for _, path := range n.store.ColdPaths() {
		disks.Go(func() error {
			return n.repeat(ctx, "tend the cold folder "+path, func() error {
				for {
					if moved, err := n.store.TendCold(path); errors.Is(err, store.ErrOffline) { // The store logs how the disk is doing.
						return nil
					} else if err != nil || !moved {
						return err
					}
				}
			})
		})
	}
	return disks.Wait()
}

func (n *node) coldFolders() (all []client.ColdFolder) {
	for _, s := range n.store.ColdStatus() {
		all = append(all, client.ColdFolder{Path: s.Path, State: string(s.State), Files: s.Files, FreeBytes: s.Usage.AvailBytes})
	}
	return all
}

var (
	coldState   = prometheus.NewDesc("cold_state", "1 for the state that a cold folder is in.", []string{"path", "state"}, nil)
	coldFree    = prometheus.NewDesc("cold_free_bytes", "Room left on its disk, as last measured.", []string{"path"}, nil)
	coldFiles   = prometheus.NewDesc("cold_segments", "Segments that it has.", []string{"path"}, nil)
	coldMoved   = prometheus.NewDesc("cold_moved_bytes_total", "Bytes moved to cold folders.", nil, nil)
	coldWaiting = prometheus.NewDesc("cold_waiting_segments", "Segments that are older than storage.hot, and still on the fast disk.", nil, nil)
)

// coldMetrics is a [prometheus.Collector] that touches no cold disk. A node without any has none of these series.
type coldMetrics struct{ node *node }

func (coldMetrics) Describe(to chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{coldState, coldFree, coldFiles, coldMoved, coldWaiting} {
		to <- d
	}
}

func (m coldMetrics) Collect(to chan<- prometheus.Metric) {
	s := m.node.store
	if !s.HasCold() {
		return
	}
	for _, disk := range s.ColdStatus() {
		for _, state := range store.ColdStates {
			to <- prometheus.MustNewConstMetric(coldState, prometheus.GaugeValue, float64(one(disk.State == state)), disk.Path, string(state))
		}
		to <- prometheus.MustNewConstMetric(coldFiles, prometheus.GaugeValue, float64(disk.Files), disk.Path)
		if disk.Usage.TotalBytes > 0 {
			to <- prometheus.MustNewConstMetric(coldFree, prometheus.GaugeValue, float64(disk.Usage.AvailBytes), disk.Path)
		}
	}
	to <- prometheus.MustNewConstMetric(coldMoved, prometheus.CounterValue, float64(s.ColdMoved()))
	if waiting, err := s.ColdWaiting(); err == nil {
		to <- prometheus.MustNewConstMetric(coldWaiting, prometheus.GaugeValue, float64(waiting))
	}
}
