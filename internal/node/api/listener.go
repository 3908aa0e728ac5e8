package api

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"
)

// listener makes a [connection] of each socket that it accepts, and knows which are open.
type listener struct {
	net.Listener
	limits   *limits
	stopping context.Context
	working  context.Context // see [Door]

	served sync.WaitGroup // the connections whose handlers may still run
	open   sync.Map       // the same, as keys
}

func (l *listener) Accept() (net.Conn, error) {
	runtime.Gosched() // A crowd must wait in the kernel's queue. As goroutines it would stand before every step of the node's own work.
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if tcp, ok := socket.(*net.TCPConn); ok {
		limitUnsent(tcp)
	}
	c := &connection{Conn: socket, door: l.Listener, limits: l.limits, stranger: strangerAt(socket.RemoteAddr())}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(cmp.Or(l.working, l.stopping), connectionKey{}, c))
	c.caller, c.purpose = l.limits.known.classify(c.stranger), connecting
	c.claim = l.limits.connections.Displace(c.client(), 1, c.evict) // An older one can always make way.
	return c, nil
}

// track is an [http.Server.ConnState].
func (l *listener) track(conn net.Conn, state http.ConnState) {
	switch c := unwrap(conn); state {
	case http.StateNew:
		l.served.Add(1)
		l.open.Store(c, nil)
	case http.StateActive:
		c.busy.Store(true)
	case http.StateIdle:
		c.received.Store(0)
		c.lines = 0
		if c.busy.Store(false); l.stopping.Err() != nil {
			_ = c.Close()
		}
	case http.StateClosed:
		c.handshake.pause()
		c.rest()
		c.claim.Release()
		c.cancel()
		l.open.Delete(c)
		l.served.Done()
	}
}

// drain closes idle connections at once, and the others after their answers or the grace. It returns when no handler runs.
//
// It closes the sockets themselves. [http.Server.Shutdown] would close their TLS, one after another, and a client can make that block.
func (l *listener) drain(grace time.Duration) {
	closeSockets := func(evenIfBusy bool) {
		for key := range l.open.Range {
			if c := key.(*connection); evenIfBusy || !c.busy.Load() {
				_ = c.Close()
				c.cancel()
			}
		}
	}
	closeSockets(false)
	defer time.AfterFunc(grace, func() { closeSockets(true) }).Stop()
	l.served.Wait()
}
