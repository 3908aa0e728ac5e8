package api

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
)

// crowd is a socket at which another connection is always waiting.
type crowd struct{ net.Listener }

func (crowd) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

// Go runs goroutines in the order in which they become ready, so each that has yet to run delays every step of the node's loop.
func TestACrowdOfConnectionsWaitsInTheKernelAndNotForTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l := &listener{Listener: crowd{}, limits: newLimits(Config{Genesis: chaintest.New(1).Genesis}), stopping: t.Context()}
	var served sync.WaitGroup
	defer served.Wait()
	var waiting atomic.Int32
	for range 2000 {
		if _, err := l.Accept(); err != nil || waiting.Add(1) > 20 {
			t.Fatalf("%d connections are waiting to run; %v", waiting.Load(), err)
		}
		served.Go(func() { waiting.Add(-1) })
	}
}
