package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestTheGaugeOfFillingCountsDamage(t *testing.T) {
	g, disk := chaintest.New(1), vfs.NewMem()
	s, err := store.Open(disk, "store", g.Genesis, store.Options{SegmentBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	n := &node{home: &home.Home{Dir: home.Dir(t.TempDir()), Genesis: g.Genesis, Key: g.Keys[0]}, log: slog.New(slog.DiscardHandler), store: s}
	all := prometheus.NewRegistry()
	var status replica.Status
	registry{promauto.With(all)}.addWholeness(n, func() replica.Status { return status })
	want := func(err error, filling, lost float64) {
		t.Helper()
		families, errGather := all.Gather()
		got := map[string]float64{}
		for _, f := range families {
			got[f.GetName()] = f.GetMetric()[0].GetGauge().GetValue()
		}
		if err := errors.Join(err, errGather); err != nil || len(got) != 2 || got["filling"] != filling || got["lost_blocks"] != lost {
			t.Errorf("the gauges are %v: %v", got, err)
		}
	}
	status.Sync.Target = 100 // It has yet to take a base, or is an archive.
	want(nil, 1, 0)
	status.Height = 99
	want(s.Commit(g.Block(g.Anchor(), "a", chaintest.Blob([]byte("blob")))), 0, 0)
	want(errors.Join(disk.Remove("store/blobs/0000000001.seg"), s.NoteDamage(1)), 1, 0)
	want(s.NoteLost([]uint64{1}), 0, 1)
}
