package apitest

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// listener accepts one end of each pipe that [Node.Dial] makes.
type listener struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func newListener(address net.Addr) *listener {
	return &listener{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

type pipe struct {
	net.Conn
	remote net.Addr
}

func (p *pipe) RemoteAddr() net.Addr { return p.remote }

// Dial connects to the node as if from an IP address.
func (node *Node) Dial(from string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case node.listener.conns <- &pipe{far, &net.TCPAddr{IP: net.ParseIP(from), Port: 50000}}:
		return near, nil
	case <-node.listener.closed:
		return nil, net.ErrClosed
	}
}

func (n *Network) dial(_ context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	nodes := n.nodes
	n.mu.Unlock()
	for _, node := range nodes {
		if node.listener.address.String() == address {
			return node.Dial("198.51.100.1")
		}
	}
	return nil, fmt.Errorf("dial %s: connection refused", address)
}
