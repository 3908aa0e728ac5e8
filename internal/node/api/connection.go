package api

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

var errOverBudget = errors.New("the request has had all the bytes that one may")

// connection is a client's socket, and what its current request holds of the [limits].
// It lies below HTTP and TLS, so it sees every byte of their framing.
type connection struct {
	net.Conn
	outer    net.Conn     // what HTTP is spoken on: this connection, or TLS over it
	door     net.Listener // that has accepted it
	limits   *limits
	ctx      context.Context // ends when the connection is evicted, its client has gone or the node stops
	cancel   context.CancelFunc
	claim    *fair.Claim // on the connections
	stranger caller      // who it is without a token

	received atomic.Int64 // bytes of the current request
	timedOut atomic.Bool  // whether the last read of the socket did
	busy     atomic.Bool  // from a request's header to the end of its answer

	lines int // that [lineLimit] has handed over since the last request ended

	// Only the goroutine that serves the connection changes these.
	caller    caller
	purpose   purpose
	turn      *fair.Turn // the current request's
	answer    *fair.Claim
	lists     lists
	handshake handshake
	late      bool // a request's body has not arrived in time, so the connection takes no other
}

type connectionKey struct{}

// connectionOf takes a request's context.
func connectionOf(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// contextOf is an [http.Server.ConnContext].
func contextOf(_ context.Context, conn net.Conn) context.Context {
	c := unwrap(conn)
	c.outer = conn
	return c.ctx
}

func unwrap(conn net.Conn) *connection { return conn.(*lineLimit).socket }

func (c *connection) client() fair.Client { return c.caller.client(c.purpose) }

// chargeTo says who pays for the connection and its work, until the next call.
func (c *connection) chargeTo(who caller, why purpose) {
	if who.class == strangers {
		who = c.limits.known.classify(c.stranger)
	} else {
		c.limits.known.note(c.stranger, who)
		if door, ok := c.door.(interface{ Favor(net.Addr) }); ok { // See package express.
			door.Favor(c.RemoteAddr())
		}
	}
	c.caller, c.purpose = who, why
	c.claim.Renew(c.client())
}

// work waits until the request may compute an answer: it needs a turn, and room
// to hold the answer. The turn ends before the request next reads or writes: see
// [answerWriter]. The room can be evicted, so it is held until [connection.rest].
func (c *connection) work() error {
	c.rest()
	if !c.claimLists() {
		return overShare()
	}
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
		return stopping()
	}
	return overShare()
}

// goOn is work between the steps of a request that may have thousands. It keeps a turn that is not spent, and stops if the client has gone.
func (c *connection) goOn() error {
	switch {
	case c.turn == nil:
	case !c.turn.IsSpent():
		return nil
	case c.ctx.Err() != nil:
		return stopping()
	}
	return c.work()
}

func stopping() error {
	return refuse(client.ErrUnavailable, "This node is stopping. Ask another node.")
}

func overShare() error {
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
	c.turn = c.limits.turnsFor(c.purpose).Take(c.ctx, c.client(), deadline)
	return c.turn != nil
}

func (c *connection) endTurn() {
	if c.turn != nil {
		c.turn.End()
		c.turn = nil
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
	c.received.Add(min(0, c.limits.requestBytes.Load()-withFraming(length)))
}

// Read fails once the current request has had its budget of bytes.
func (c *connection) Read(p []byte) (int, error) {
	left := c.limits.requestBytes.Load() - c.received.Load()
	if left <= 0 {
		return 0, errOverBudget
	}
	c.handshake.pause()
	n, err := c.Conn.Read(p[:min(int64(len(p)), left)])
	c.received.Add(int64(n))
	c.timedOut.Store(errors.Is(err, os.ErrDeadlineExceeded))
	if err == nil && c.handshake.costly {
		if err := c.resumeHandshake(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.handshake.pause()
	return c.Conn.Write(p)
}

// SetReadDeadline corrects one that lies years ahead. [net/http] takes a body's from the wall clock
// while that is past 2157, as package [monotonic] explains, and the clock may be set right before the header ends.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	if time.Until(deadline) > idleTimeout+time.Minute { // No timeout is so long.
		deadline = monotonic.Now().Add(requestTimeout)
	}
	return c.Conn.SetReadDeadline(deadline)
}

// CloseWrite lets [net/http] end its own refusals, such as of a long header, without a reset.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
