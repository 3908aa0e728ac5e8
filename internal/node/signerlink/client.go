package signerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/dial"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// Client is a node's end of the connection. It is a [signer.Link], and is safe for concurrent use.
type Client struct {
	// Progress, if it is set before [Client.Run], lets the node go on without a signer that is too slow: see [pace].
	Progress func() Progress

	address string
	dialer  dial.Dialer
	config  *tls.Config
	log     *slog.Logger
	trouble atomic.Pointer[error] // why the signer was last out of use
	refusal atomic.Pointer[refusal]

	mu       sync.Mutex
	session  *stream       // nil if there is none
	lastRead chan struct{} // closed once the session's last request has its reply; nil before the first
	pace     pace

	sideline sideline
}

// Dial makes a first attempt to connect, and returns a Client whether or not that has worked.
func Dial(ctx context.Context, address string, key chain.PrivateKey, log *slog.Logger) (*Client, error) {
	config, err := tlsConfig(key)
	if err != nil {
		return nil, err
	}
	c := &Client{address: address, dialer: dial.Dialer{Socket: net.Dialer{Timeout: patience}}, config: config, log: log}
	ctx, cancel := context.WithTimeout(ctx, patience) // A slow look-up must not keep the node from starting.
	defer cancel()
	c.connect(ctx)
	return c, nil
}

// Run keeps a session until ctx ends. It calls changed whenever the signer has come into use, or gone out of it.
func (c *Client) Run(ctx context.Context, changed func()) {
	for hasSession, had := c.isConnected(), c.isConnected(); ctx.Err() == nil; monotonic.Sleep(ctx, pingEvery) {
		if hasSession {
			hasSession = c.ping()
		} else {
			hasSession = c.connect(ctx)
		}
		if has := hasSession && !c.isResting(); has != had {
			changed()
			had = has
		}
	}
}

var errSlow = errors.New("that answers so slowly that the node fell behind the chain; it is used again once it is quick, or the chain needs it")

// ping reports whether the session goes on, and begins or ends a rest.
func (c *Client) ping() (ok bool) {
	sent := monotonic.Now()
	if _, err := c.exchange(&signer.Request{}); err != nil || c.Progress == nil {
		return err == nil
	}
	now, progress := monotonic.Now(), c.Progress()
	c.mu.Lock()
	defer c.mu.Unlock()
	was := c.pace.isResting
	if c.pace.judge(now, progress, now.Sub(sent)); c.pace.isResting {
		c.note(errSlow)
	} else if was {
		c.log.Info("this validator uses its signer again", "address", c.address)
	}
	return true
}

func (c *Client) isResting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pace.isResting
}

func (c *Client) isConnected() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session != nil
}

func (c *Client) connect(ctx context.Context) (ok bool) {
	session, err := c.dial(ctx)
	if err != nil {
		c.note(err)
		return false
	}
	c.log.Info("connected to the signer", "address", c.address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session, c.lastRead = session, nil
	return true
}

func (c *Client) dialStream(ctx context.Context, config *tls.Config) (*stream, error) {
	socket, err := c.dialer.DialContext(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return newStream(secured), nil
}

func (c *Client) dial(ctx context.Context) (*stream, error) {
	session, err := c.dialStream(ctx, c.config)
	if errors.Is(err, errOtherKey) {
		return nil, errOtherKey
	} else if isOfNoProtocol(err) {
		return nil, fmt.Errorf("the signer runs release 5fd37a32 or an earlier one, and the node runs %s: upgrade the signer", version.String())
	} else if err != nil {
		return nil, failure("no connection can be made", err)
	}
	welcome := new(signer.Reply)
	session.allow(patience)
	if err = session.read(welcome); err != nil {
		err = failure("the connection has ended", err)
	} else if welcome.Refusal != "" {
		err = errors.New(welcome.Refusal)
	}
	if err != nil {
		session.socket.Close()
		return nil, err
	}
	return session, nil
}

// isOfNoProtocol reports whether the other side has ended a handshake for its protocol. Signers after 5fd37a32 never do that.
func isOfNoProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Err.Error() == noApplicationProtocol.Error() // Over TCP, package tls does not export the alert's type.
}

// networkError keeps its cause apart, because that may name the signer's address.
type networkError struct{ what, cause string }

func failure(what string, cause error) error {
	if op, ok := errors.AsType[*net.OpError](cause); ok {
		cause = op.Err // The rest has a port that changes each time.
	}
	return networkError{what, cause.Error()}
}

func (e networkError) Error() string { return e.what + ": " + e.cause }

// note keeps why the signer is out of use, and logs that unless it is the same as before.
func (c *Client) note(reason error) {
	if old := c.trouble.Swap(&reason); old == nil || (*old).Error() != reason.Error() {
		c.log.Warn("this validator cannot use its signer, and only reads until it can", "address", c.address, "reason", reason.Error())
	}
}

// absence is the error of a Client whose signer is out of use. It gives the latest reason whenever it is read.
// Anybody can read it in the status, so it has no address.
type absence struct{ client *Client }

func (a absence) Error() string {
	reason := *a.client.trouble.Load()
	if e, ok := errors.AsType[networkError](reason); ok {
		return fmt.Sprintf("it cannot use its signer: %s, and the log says why", e.what)
	}
	return fmt.Sprintf("it cannot use its signer: %v", reason)
}

// Call implements [signer.Link].
func (c *Client) Call(request *signer.Request) (*signer.Reply, error) {
	if c.isResting() {
		return nil, absence{c}
	}
	sent := monotonic.Now()
	reply, err := c.exchange(request)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pace.count(monotonic.Now().Sub(sent))
	return reply, err
}

// exchange sends a request without waiting for earlier replies, so that a ping delays no signature. The replies come in order.
func (c *Client) exchange(request *signer.Request) (*signer.Reply, error) {
	c.mu.Lock()
	session, earlier, read := c.session, c.lastRead, make(chan struct{})
	if session == nil {
		c.mu.Unlock()
		return nil, absence{c}
	}
	defer close(read)
	c.lastRead = read
	deadline := monotonic.Now().Add(patience)
	session.socket.SetWriteDeadline(deadline)
	err := session.encoder.Encode(request)
	c.mu.Unlock()

	if earlier != nil {
		<-earlier
	}
	reply := new(signer.Reply)
	if err == nil {
		session.socket.SetReadDeadline(deadline)
		err = session.read(reply)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session == session && err != nil {
		c.end(failure("the connection has ended", err))
	}
	if c.session != session { // After a failed read, this may be the reply to another request.
		return nil, absence{c}
	}
	return reply, nil
}

// refusal is one that has ended a session.
type refusal struct {
	reason error
	at     time.Time
}

// Reset implements [signer.Link].
func (c *Client) Reset(reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refusal.Store(&refusal{reason, monotonic.Now()})
	c.end(reason)
}

// TakeRefusal returns the signer's latest refusal since the last call, or nil.
func (c *Client) TakeRefusal() error {
	if last := c.refusal.Swap(nil); last != nil {
		return last.reason
	}
	return nil
}

// RecentRefusal returns the one that [Client.TakeRefusal] would, unless it is old. A new session begins at once, so one that recurs would otherwise hardly show.
func (c *Client) RecentRefusal() error {
	if last := c.refusal.Load(); last != nil && monotonic.Now().Sub(last.at) < refusalLasts {
		return last.reason
	}
	return nil
}

func (c *Client) end(reason error) {
	if c.session != nil {
		c.note(reason)
		c.session.socket.Close()
		c.session = nil
	}
}

// Close ends the session, once [Client.Run] has returned.
func (c *Client) Close() error {
	c.sideline.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session == nil {
		return nil
	}
	return c.session.socket.Close()
}
