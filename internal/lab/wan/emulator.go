// Package wan makes nodes on one machine behave as if they were spread over the
// world. Each node dials through a SOCKS5 proxy of its own, so the emulator
// knows both ends of every connection, and the node needs no test switch.
//
// It is a model of byte streams, not of packets. It has distance, each node's
// uplink and downlink with a drop-tail queue that all of its connections share,
// and silent partitions. A proxy cannot take bytes out of a stream, so a drop
// is modelled by what TCP makes of it: the bytes pass the links again after the
// time that a retransmission takes, those behind them wait at the receiver, and
// the connection's window shrinks and regrows as cubic's does.
//
// It has no slow start, no acknowledgements, and no window before the first
// drop. Random loss stalls a stream but leaves its window alone. So it flatters
// large transfers on long or lossy links. Measure those on real machines.
package wan

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is one emulated machine.
type Node struct {
	Name   string
	Region string // one of [Regions]; or any other, if all nodes share it, for no distance
	P2P    string // the loopback address on which the node listens
	Proxy  string // the loopback address through which it dials, where the emulator listens
}

// Options may be left zero.
type Options struct {
	Mbit float64 // of each node's uplink and downlink; 100 by default
	// Except gives some nodes, by name, another speed.
	Except map[string]float64
}

// Conditions make links worse than the distance alone does.
type Conditions struct {
	Delay time.Duration // added each way
	Loss  float64       // the share of packets lost each way, from 0 to 1
}

// Emulator carries the connections between nodes. It is safe for concurrent use.
type Emulator struct {
	byName, byAddress map[string]*host

	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup

	// The process's other work must not run out of files.
	connections, unanswered quota
	warnOfFiles             sync.Once

	mu       sync.RWMutex
	impaired map[*host]Conditions
	sides    map[*host]int
	farLoss  float64 // between regions
}

type host struct {
	Node
	region   int // in [Regions], or -1
	up, down *line
	agenda   *agenda // of what is under way to it
}

const (
	spareFiles    = 1000
	maxUnanswered = 1024 // calls held in a partition; any more are refused at once
)

// Start listens on every node's proxy address.
func Start(nodes []Node, o Options) (*Emulator, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	e := &Emulator{
		byName: map[string]*host{}, byAddress: map[string]*host{}, impaired: map[*host]Conditions{},
	}
	limit := int64(min(files.Cur, 1<<30))
	e.connections.free.Store((limit - min(spareFiles, limit/4) - int64(len(nodes))) / 2)
	e.unanswered.free.Store(maxUnanswered)
	for _, node := range nodes {
		if err := e.add(node, nodes[0].Region, cmp.Or(o.Except[node.Name], o.Mbit, 100)); err != nil {
			return nil, fmt.Errorf("cannot emulate the link of %s: %w", node.Name, err)
		}
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	agendas := make([]*agenda, max(1, runtime.GOMAXPROCS(0)/3))
	for i := range agendas {
		agendas[i] = newAgenda()
		e.wg.Go(func() { agendas[i].run(e.ctx) })
	}
	for i, node := range nodes {
		e.byName[node.Name].agenda = agendas[i%len(agendas)]
	}
	for _, h := range e.byName {
		listener, err := net.Listen("tcp", h.Proxy)
		if err != nil {
			e.Close()
			return nil, fmt.Errorf("cannot emulate the link of %s: %w", h.Name, err)
		}
		context.AfterFunc(e.ctx, func() { listener.Close() })
		e.wg.Go(func() { e.acceptAll(h, listener) })
	}
	return e, nil
}

func (e *Emulator) add(node Node, firstRegion string, mbit float64) error {
	for _, address := range []string{node.P2P, node.Proxy} {
		if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
			return fmt.Errorf("%q is not a loopback address with a port", address)
		}
	}
	h := &host{Node: node, region: regionIndex(node.Region), up: newLine(mbit), down: newLine(mbit)}
	if node.Region != firstRegion && min(h.region, regionIndex(firstRegion)) < 0 {
		return fmt.Errorf("the distance from %q to %q is unknown; the regions are %v", node.Region, firstRegion, Regions)
	}
	e.byName[node.Name], e.byAddress[node.P2P] = h, h
	return nil
}

// Close breaks every connection and frees the ports.
func (e *Emulator) Close() {
	e.stop()
	e.wg.Wait()
}

// Impair sets the conditions of everything to and from the named nodes, in
// place of their earlier ones. It panics on an unknown name.
func (e *Emulator) Impair(c Conditions, names ...string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, name := range names {
		e.impaired[e.host(name)] = c
	}
}

// LoseBetweenRegions sets the share of packets that every link from one region to another loses each way.
func (e *Emulator) LoseBetweenRegions(share float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.farLoss = share
}

// Partition lets nothing pass between nodes of different sides, not even word
// that a connection was closed. A node on no side reaches all. It replaces the
// last partition, and panics on an unknown name.
func (e *Emulator) Partition(sides ...[]string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sides = map[*host]int{}
	for i, names := range sides {
		for _, name := range names {
			e.sides[e.host(name)] = i + 1
		}
	}
}

// Heal ends the partition. Conditions stay.
func (e *Emulator) Heal() { e.Partition() }

func (e *Emulator) host(name string) *host {
	h := e.byName[name]
	if h == nil {
		panic("wan: no node is called " + name)
	}
	return h
}

// path returns the state of the way between two hosts, which is the same in both directions.
func (e *Emulator) path(a, b *host) path {
	e.mu.RLock()
	defer e.mu.RUnlock()
	p := path{delay: RoundTrip(a.region, b.region) / 2}
	if a.region != b.region {
		p.loss = e.farLoss
	}
	p.add(e.impaired[a])
	p.add(e.impaired[b])
	p.cut = e.sides[a] != 0 && e.sides[b] != 0 && e.sides[a] != e.sides[b]
	return p
}

type quota struct{ free atomic.Int64 }

func (q *quota) take() bool {
	if q.free.Add(-1) < 0 {
		q.give()
		return false
	}
	return true
}

func (q *quota) give() { q.free.Add(1) }

// sleep reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
