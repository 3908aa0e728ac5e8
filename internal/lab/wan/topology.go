package wan

import (
	"cmp"
	"context"
	"fmt"
	"sync"
)

// topology is what the emulator and the router have in common: the hosts, and the state of the ways between them.
type topology struct {
	byName, byAddress map[string]*host

	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup

	mu                sync.RWMutex
	impaired          map[*host]Conditions
	sides             map[*host]int
	isOneWay          bool    // only what a side sends to later sides is lost
	farLoss, nearLoss float64 // between regions, and within one
}

type host struct {
	Node
	region   int // in [Regions], or -1
	up, down *line
	agenda   *agenda // of what is under way to it
}

// start places the nodes, and deals them to so many agendas.
func (t *topology) start(nodes []Node, o Options, agendas int) error {
	t.byName, t.byAddress, t.impaired = map[string]*host{}, map[string]*host{}, map[*host]Conditions{}
	for _, node := range nodes {
		mbit, first := cmp.Or(o.Except[node.Name], o.Mbit, 100), nodes[0].Region
		h := &host{Node: node, region: regionIndex(node.Region), up: newLine(mbit), down: newLine(mbit)}
		if node.Region != first && min(h.region, regionIndex(first)) < 0 {
			return fmt.Errorf("cannot emulate the link of %s: the distance from %q to %q is unknown; the regions are %v", node.Name, node.Region, first, Regions)
		}
		t.byName[node.Name], t.byAddress[node.P2P] = h, h
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	for first := range agendas {
		a := newAgenda()
		t.wg.Go(func() { a.run(t.ctx) })
		for i := first; i < len(nodes); i += agendas {
			t.byName[nodes[i].Name].agenda = a
		}
	}
	return nil
}

// Close breaks every connection and frees the ports.
func (t *topology) Close() {
	t.stop()
	t.wg.Wait()
}

// Impair sets the conditions of everything to and from the named nodes, in
// place of their earlier ones. It panics on an unknown name.
func (t *topology) Impair(c Conditions, names ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range names {
		t.impaired[t.host(name)] = c
	}
}

// Lose sets the shares of packets that are lost each way, on the links between regions and on those within one.
func (t *topology) Lose(between, within float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.farLoss, t.nearLoss = between, within
}

// Partition lets nothing pass between nodes of different sides, not even word
// that a connection was closed. A node on no side reaches all. It replaces the
// last partition, and panics on an unknown name.
func (t *topology) Partition(sides ...[]string) { t.partition(false, sides) }

func (t *topology) partition(isOneWay bool, sides [][]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sides, t.isOneWay = map[*host]int{}, isOneWay
	for i, names := range sides {
		for _, name := range names {
			t.sides[t.host(name)] = i + 1
		}
	}
}

// Heal ends the partition. Conditions stay.
func (t *topology) Heal() { t.Partition() }

func (t *topology) host(name string) *host {
	h := t.byName[name]
	if h == nil {
		panic("wan: no node is called " + name)
	}
	return h
}

// path returns the state of the way from one host to another.
func (t *topology) path(a, b *host) path {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := path{delay: RoundTrip(a.region, b.region) / 2, loss: t.nearLoss}
	if a.region != b.region {
		p.loss = t.farLoss
	}
	p.add(t.impaired[a])
	p.add(t.impaired[b])
	p.cut = t.sides[a] != 0 && t.sides[b] != 0 && (t.sides[a] < t.sides[b] || t.sides[a] > t.sides[b] && !t.isOneWay)
	return p
}
