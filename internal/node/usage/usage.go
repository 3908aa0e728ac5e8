// Package usage counts what each namespace gets from the chain and from this node.
//
// Anybody can make up a name, so only registered ones are counted by themselves,
// and all others together as [client.Commons]. That bounds memory and metric labels.
package usage

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

const (
	// rateWindow is the stretch of the chain's time over which a rate is measured.
	rateWindow = time.Minute
	// recentWaits is how many saved posts the quantiles of the wait rest on.
	recentWaits = 256
)

// Meter counts from the node's start. It is safe for concurrent use.
type Meter struct {
	genesis  *chain.Genesis
	inForce  func() *chain.Registry
	mu       sync.Mutex
	registry *chain.Registry // that the accounts are for
	charter  *chain.Charter  // likewise
	accounts map[chain.Namespace]*account
	// first and last are the Elapsed of the first and the latest block that was counted.
	first, last time.Duration
	counting    bool
}

type account struct {
	share        chain.Rate
	blobs, bytes uint64
	committed    []volume // of each block within rateWindow
	refusals     map[client.Code]uint64
	waits        histogram
	latestWaits  []time.Duration
}

// volume is what a namespace has in one block.
type volume struct {
	elapsed       time.Duration
	blobs, weight int
}

// New returns a Meter that asks inForce which names are registered.
func New(g *chain.Genesis, inForce func() *chain.Registry) *Meter {
	return &Meter{genesis: g, inForce: inForce}
}

// lock brings the accounts in line with the registry and the charter. A name that has left it is forgotten.
func (m *Meter) lock() (unlock func()) {
	m.mu.Lock()
	if r, ch := m.inForce(), m.genesis.CharterInForce(); r != m.registry || ch != m.charter {
		old := m.accounts
		m.registry, m.charter, m.accounts = r, ch, map[chain.Namespace]*account{}
		for _, n := range append(slices.Clip(r.Namespaces), chain.Registration{Name: client.Commons, Share: ch.CommonsShare(r)}) {
			a := old[n.Name]
			if a == nil {
				a = &account{refusals: map[client.Code]uint64{}}
			}
			m.accounts[n.Name], a.share = a, n.Share
		}
	}
	return m.mu.Unlock
}

func (m *Meter) nameOf(ns chain.Namespace) chain.Namespace {
	if m.accounts[ns] == nil {
		return client.Commons
	}
	return ns
}

// Committed counts a block's blobs. A change of the registry belongs to no namespace.
func (m *Meter) Committed(h *chain.Header) {
	defer m.lock()()
	if m.last = h.Elapsed; !m.counting {
		m.first, m.counting = max(0, h.Elapsed-m.genesis.BlockInterval.Duration), true
	}
	ch := m.genesis.CharterAt(h.Height)
	for _, ref := range h.Blobs {
		if !ref.IsDocument() {
			a := m.accounts[m.nameOf(ref.Namespace)]
			a.blobs, a.bytes = a.blobs+1, a.bytes+uint64(ref.Size)
			if len(a.committed) == 0 || a.committed[len(a.committed)-1].elapsed != h.Elapsed {
				a.committed = append(m.withinWindow(a.committed), volume{elapsed: h.Elapsed})
			}
			v := &a.committed[len(a.committed)-1]
			v.blobs, v.weight = v.blobs+1, v.weight+ch.Weight(ref.Size)
		}
	}
}

func (m *Meter) withinWindow(volumes []volume) []volume {
	for len(volumes) > 0 && volumes[0].elapsed <= m.last-rateWindow {
		volumes = volumes[1:]
	}
	return volumes
}

// Saved counts a post that entered at this node and got its receipt.
func (m *Meter) Saved(ns chain.Namespace, wait time.Duration) {
	defer m.lock()()
	a := m.accounts[m.nameOf(ns)]
	a.waits.observe(wait)
	a.latestWaits = append(a.latestWaits[max(0, len(a.latestWaits)+1-recentWaits):], wait)
}

// Refused counts a post that entered at this node and got no receipt. ns may be any text.
func (m *Meter) Refused(ns chain.Namespace, code client.Code) {
	defer m.lock()()
	m.accounts[m.nameOf(ns)].refusals[code]++
}

// Of returns the usage of a registered name, or for any other that of the commons.
func (m *Meter) Of(ns chain.Namespace) client.Usage {
	defer m.lock()()
	return m.describe(m.nameOf(ns))
}

// All returns the usage of the commons, and then of each registered name in order.
func (m *Meter) All() (all []client.Usage) {
	defer m.lock()()
	for _, name := range slices.Sorted(maps.Keys(m.accounts)) {
		all = append(all, m.describe(name))
	}
	return all
}

func (m *Meter) describe(name chain.Namespace) client.Usage {
	a := m.accounts[name]
	u := client.Usage{
		Name: string(name), Blobs: a.blobs, Bytes: a.bytes, BlobsPerSecond: m.rate(a, func(v volume) int { return v.blobs }), ShareUsed: m.shareUsed(a),
		Saved: a.waits.count, Refusals: maps.Clone(a.refusals),
	}
	if waits := slices.Sorted(slices.Values(a.latestWaits)); len(waits) > 0 {
		u.WaitP50, u.WaitP99 = waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Seconds()
	}
	return u
}

func (m *Meter) rate(a *account, of func(volume) int) float64 {
	var sum float64
	for _, v := range m.withinWindow(a.committed) {
		sum += float64(of(v))
	}
	return sum / min(max(m.last-m.first, m.genesis.BlockInterval.Duration), rateWindow).Seconds()
}

// shareUsed returns nil if there is no share to compare with.
func (m *Meter) shareUsed(a *account) *float64 {
	if a.share == 0 {
		return nil
	}
	return new(m.rate(a, func(v volume) int { return v.weight }) / chain.MaxBlobSize / perSecond(a.share))
}

func perSecond(r chain.Rate) float64 { return float64(r) / float64(chain.BlobPerSecond) }
