package usage

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

// newMeter registers acme with half a blob a second, and spare with no share. The registry can be replaced through the pointer.
func newMeter() (*Meter, **chain.Registry) {
	g := chaintest.New(1, func(p *chain.Params) { p.BlockInterval.Duration = time.Second }).Genesis
	r := new(g.FirstRegistry.With(chain.Registration{Name: "acme", Share: chain.BlobPerSecond / 2}).With(chain.Registration{Name: "spare"}))
	return New(g, func() *chain.Registry { return r }), &r
}

func commit(m *Meter, second int, namespaces ...chain.Namespace) {
	h := &chain.Header{Elapsed: time.Duration(second) * time.Second}
	for _, ns := range namespaces {
		h.Blobs = append(h.Blobs, chain.BlobRef{Namespace: ns, Size: 100})
	}
	m.Committed(h)
}

func TestTheShareUsedIsOfTheLastMinute(t *testing.T) {
	m, _ := newMeter()
	for second := 1001; second <= 1100; second++ {
		commit(m, second, "acme", "spare", chain.RegistryNamespace)
		if u := m.Of("acme"); *u.ShareUsed != 2 {
			t.Fatalf("after second %d, a blob a second used %v of half that", second, *u.ShareUsed)
		}
	}
	commit(m, 1145)
	if u := m.Of("acme"); u.Blobs != 100 || u.Bytes != 10_000 || *u.ShareUsed != 0.5 {
		t.Errorf("after a pause of 45 s: %+v, with %v of the share", u, *u.ShareUsed)
	}
	if spare, commons := m.Of("spare"), m.Of("other"); spare.ShareUsed != nil || spare.BlobsPerSecond != 0.25 || commons.Blobs != 0 {
		t.Errorf("without a share: %+v; the commons: %+v", spare, commons)
	}
}

func TestWaitsAreOfTheLatestPosts(t *testing.T) {
	m, _ := newMeter()
	for range 1000 {
		m.Saved("acme", time.Hour)
	}
	for i := range recentWaits {
		m.Saved("acme", time.Duration(i)*time.Second)
	}
	if u := m.Of("acme"); u.Saved != 1256 || u.WaitP50 != 128 || u.WaitP99 != 253 {
		t.Errorf("got %+v", u)
	}
}

func TestLabelsAreBoundedByTheRegistry(t *testing.T) {
	m, registry := newMeter()
	metrics := prometheus.NewPedanticRegistry()
	metrics.MustRegister(m)
	expectLabels := func(want string) {
		t.Helper()
		families, err := metrics.Gather()
		names := map[string]bool{}
		for _, family := range families {
			for _, metric := range family.Metric {
				names[metric.Label[len(metric.Label)-1].GetValue()] = true
			}
		}
		if got := fmt.Sprint(names); err != nil || got != want {
			t.Errorf("the labels are %s, %v", got, err)
		}
	}
	for i := range 1000 {
		ns := chain.Namespace(fmt.Sprint("made-up-", i))
		commit(m, i, ns, "acme", "spare")
		m.Saved(ns, time.Second)
		m.Refused(ns+"\xff", client.ErrInvalid)
	}
	expectLabels("map[(commons):true acme:true spare:true]")
	if u := m.Of("made-up-1"); u.Name != client.Commons || u.Blobs != 1000 || u.Saved != 1000 || u.Refusals[client.ErrInvalid] != 1000 {
		t.Errorf("the commons has %+v", u)
	}
	*registry = new((*registry).Without("spare"))
	expectLabels("map[(commons):true acme:true]")
	if u := m.Of("acme"); u.Blobs != 1000 {
		t.Errorf("a new registry left acme with %+v", u)
	}
}
