// Package wan makes nodes on one machine behave as if they were spread over the
// world, with no test switch in the node. A [Router] carries the packets of real
// TCP between network namespaces, which takes Linux and root. An [Emulator] runs
// anywhere: each node dials through a SOCKS5 proxy of its own, so it knows both
// ends of every connection.
//
// The emulator is a model of byte streams, not of packets. It has distance, each node's
// uplink and downlink with a drop-tail queue that all of its connections share,
// and silent partitions. A proxy cannot take bytes out of a stream, so a drop
// is modelled by what TCP makes of it: the bytes pass the links again after the
// time that a retransmission takes, those behind them wait at the receiver, and
// the connection's window shrinks and regrows as cubic's does.
//
// It has no slow start, no acknowledgements, and no window before the first
// drop. Random loss stalls a stream but leaves its window alone. So it flatters
// large transfers on long or lossy links. Measure those with the router.
package wan

import (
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
	P2P    string // where peers reach the node: on loopback for the emulator, and at an IPv4 address of its own for the router
	Proxy  string // the loopback address through which it dials; behind the router only one that runs in this process needs that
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
	topology

	// The process's other work must not run out of files.
	connections, unanswered quota
	warnOfFiles             sync.Once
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
	e := &Emulator{}
	limit := int64(min(files.Cur, 1<<30))
	e.connections.free.Store((limit - min(spareFiles, limit/4) - int64(len(nodes))) / 2)
	e.unanswered.free.Store(maxUnanswered)
	for _, node := range nodes {
		for _, address := range []string{node.P2P, node.Proxy} {
			if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
				return nil, fmt.Errorf("cannot emulate the link of %s: %q is not a loopback address with a port", node.Name, address)
			}
		}
	}
	if err := e.start(nodes, o, max(1, runtime.GOMAXPROCS(0)/3)); err != nil {
		return nil, err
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
