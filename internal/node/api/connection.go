package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

var errOverBudget = errors.New("the request has had all the bytes that one may")

// listener makes a [connection] of each socket that it accepts.
type listener struct {
	net.Listener
	limits   *limits
	stopping context.Context
	open     sync.WaitGroup // the connections whose handlers may still run
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if tcp, ok := socket.(*net.TCPConn); ok {
		limitUnsent(tcp)
	}
	c := &connection{Conn: socket, limits: l.limits, stranger: strangerAt(socket.RemoteAddr())}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(l.stopping, connectionKey{}, c))
	c.caller, c.purpose = c.stranger, connecting
	c.claim = l.limits.connections.Displace(c.client(), 1, c.evict) // An older one can always make way.
	return c, nil
}

// track is an [http.Server.ConnState].
func (l *listener) track(conn net.Conn, state http.ConnState) {
	switch c := unwrap(conn); state {
	case http.StateNew:
		l.open.Add(1)
	case http.StateIdle:
		c.received.Store(0)
	case http.StateClosed:
		c.rest()
		c.claim.Release()
		c.cancel()
		l.open.Done()
	}
}

// connection is a client's socket, and what its current request holds of the [limits].
// It lies below HTTP and TLS, so it sees every byte of their framing and every write that may block.
type connection struct {
	net.Conn
	limits   *limits
	ctx      context.Context // ends when the connection is evicted or the node stops
	cancel   context.CancelFunc
	claim    *fair.Claim // on the connections
	stranger caller      // who it is without a token

	received atomic.Int64 // bytes of the current request
	turn     atomic.Pointer[fair.Turn]

	// Only the goroutine that serves the connection uses these.
	caller  caller
	purpose purpose
	answer  *fair.Claim
}

type connectionKey struct{}

// connectionOf takes a request's context.
func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

func unwrap(conn net.Conn) *connection {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*connection)
}

func (c *connection) client() fair.Client { return c.caller.client(c.purpose) }

// chargeTo says who pays for the connection and its work, until the next call.
func (c *connection) chargeTo(who caller, why purpose) {
	c.caller, c.purpose = who, why
	c.claim.Renew(c.client())
}

// work waits until the request may compute an answer: it needs a turn, and room
// to hold the answer. The turn ends with the first write to the socket, so that
// a slow client holds up nobody. The room is held until [connection.rest].
func (c *connection) work() error {
	c.rest()
	for deadline := monotonic.Now().Add(turnTimeout); c.takeTurn(deadline); {
		if c.answer = c.limits.answers.Take(c.client(), 1, c.evict); c.answer != nil {
			return nil
		}
		c.endTurn()
		if !c.sleep(answerPoll) || time.Until(deadline) <= 0 {
			break
		}
	}
	if c.ctx.Err() != nil {
		return refuse(client.ErrUnavailable, "This node is stopping. Ask another node.")
	}
	return refuse(client.ErrOverloaded, "You are asking for more than your share of this node. Slow down, or ask another node.")
}

// rest gives back what work took. A request calls it before it waits for anything.
func (c *connection) rest() {
	c.endTurn()
	if c.answer != nil {
		c.answer.Release()
		c.answer = nil
	}
}

func (c *connection) takeTurn(deadline time.Time) bool {
	turn := c.limits.turnsFor(c.purpose).Take(c.ctx, c.client(), deadline)
	c.turn.Store(turn)
	return turn != nil
}

func (c *connection) endTurn() {
	if turn := c.turn.Swap(nil); turn != nil {
		turn.End()
	}
}

// sleep reports whether the connection lasted that long.
func (c *connection) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-c.ctx.Done():
		return false
	}
}

// evict closes the socket itself, because closing TLS writes to it and so can block.
func (c *connection) evict() {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // Or the kernel would keep what the client has not read.
	}
	_ = c.Close()
	c.cancel()
}

// allowBody raises the current request's budget of bytes to what a body of that length needs.
func (c *connection) allowBody(length int) {
	c.received.Add(min(0, c.limits.requestBytes-withFraming(length)))
}

// Read fails once the current request has had its budget of bytes.
func (c *connection) Read(p []byte) (int, error) {
	left := c.limits.requestBytes - c.received.Load()
	if left <= 0 {
		return 0, errOverBudget
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), left)])
	c.received.Add(int64(n))
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

// CloseWrite lets [net/http] end its own refusals, such as of a long header, without a reset.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
