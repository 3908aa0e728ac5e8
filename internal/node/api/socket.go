package api

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
)

var errOverBudget = errors.New("the request has had all the bytes that one may")

// meteredListener gives each request of each connection a budget of bytes.
type meteredListener struct {
	net.Listener
	budget int
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn, budget: int64(l.budget)}, nil
}

// socket counts below HTTP and TLS, because their framing can be many times what it carries.
type socket struct {
	net.Conn
	budget int64
	spent  atomic.Int64
}

func socketOf(conn net.Conn) *socket {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*socket)
}

func (s *socket) refill() { s.spent.Store(0) }

func (s *socket) Read(p []byte) (int, error) {
	left := s.budget - s.spent.Load()
	if left <= 0 {
		return 0, errOverBudget
	}
	n, err := s.Conn.Read(p[:min(int64(len(p)), left)])
	s.spent.Add(int64(n))
	return n, err
}

// CloseWrite lets [net/http] end its own refusals, such as of a long header, without a reset.
func (s *socket) CloseWrite() error {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
