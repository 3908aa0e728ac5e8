// Package express is a TCP listener with a second queue in the kernel, for the hosts that its server has come to trust.
//
// A server that is short of processor time leaves a crowd of new connections in the kernel's queue. That keeps its own work going,
// but a trusted caller would wait behind thousands, or have its first packet dropped. Nobody is refused here, and each queue gets half of the turns at least.
package express

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxHosts keeps the kernel's filter within the 20 kB that older kernels allow. The host that was favoured longest ago makes way.
const maxHosts = 128

// Listener accepts from both queues in turn.
type Listener struct {
	usual, second net.Listener
	accepted      chan accepted
	closed        chan struct{}
	close         func() error

	mu    sync.Mutex
	hosts []netip.Prefix // the most recent last
}

type accepted struct {
	conn net.Conn
	err  error
}

// Listen returns a [Listener], or a plain one where the system allows no second queue.
func Listen(address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	usual, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	second, err := listenBeside(config, usual.(*net.TCPListener), address)
	if err != nil {
		return usual, nil
	}
	l := &Listener{usual: usual, second: second, accepted: make(chan accepted), closed: make(chan struct{})}
	l.close = sync.OnceValue(func() error {
		close(l.closed)
		return errors.Join(second.Close(), usual.Close())
	})
	go l.drain(usual)
	go l.drain(second)
	return l, nil
}

// drain holds at most one connection, so the others stay in the kernel.
func (l *Listener) drain(queue net.Listener) {
	for {
		conn, err := queue.Accept()
		select {
		case l.accepted <- accepted{conn, err}:
		case <-l.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

// Accept returns a [net.TCPConn].
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close closes both queues.
func (l *Listener) Close() error { return l.close() }

// Addr is that of both queues.
func (l *Listener) Addr() net.Addr { return l.usual.Addr() }

// Favor sends a host's later connections to the second queue. A host is an IPv4 address, or an IPv6 /64.
func (l *Listener) Favor(remote net.Addr) {
	address := remote.(*net.TCPAddr).AddrPort().Addr().Unmap()
	host, _ := address.Prefix(min(address.BitLen(), 64))
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.hosts, host); i >= 0 {
		l.hosts = append(slices.Delete(l.hosts, i, i+1), host)
		return
	}
	l.hosts = append(l.hosts[max(0, len(l.hosts)+1-maxHosts):], host)
	_ = steer(l.usual.(*net.TCPListener), l.hosts) // The earlier filter then stays.
}
