package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// Expose listens at a loopback address, and relays each connection to the same address in a node's namespace.
// So programs outside reach the node as if they sat on its machine, whatever is done to its link.
func (r *Router) Expose(name, address string) error {
	r.exposed.Store(address, name)
	return r.listen(address, func(caller *net.TCPConn) {
		if callee, err := r.dial(name, address); err == nil {
			r.relay(caller, callee)
		}
	})
}

// DialExposed reaches an exposed address without the relay, which would take two more files for each connection.
func (r *Router) DialExposed(_ context.Context, _, address string) (net.Conn, error) {
	name, ok := r.exposed.Load(address)
	if !ok {
		return nil, fmt.Errorf("no node is exposed at %s", address)
	}
	conn, err := r.dial(name.(string), address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// serveProxy lets a node that runs in this process dial from its namespace.
func (r *Router) serveProxy(h *host) error {
	return r.listen(h.Proxy, func(caller *net.TCPConn) {
		address, err := readRequest(caller)
		if err != nil || r.byAddress[address] == nil {
			reply(caller, socksNotAllowed)
			return
		}
		callee, err := r.dial(h.Name, address)
		if err != nil {
			reply(caller, socksRefused)
			return
		}
		reply(caller, socksSucceeded)
		caller.SetDeadline(time.Time{})
		r.relay(caller, callee)
	})
}

func (r *Router) listen(address string, serve func(*net.TCPConn)) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("cannot relay to a node: %w", err)
	}
	r.wg.Go(func() {
		<-r.ctx.Done()
		listener.Close()
	})
	r.wg.Go(func() {
		for r.ctx.Err() == nil {
			caller, err := listener.Accept()
			if err != nil {
				sleep(r.ctx, 10*time.Millisecond)
				continue
			}
			r.wg.Go(func() {
				defer caller.Close()
				defer context.AfterFunc(r.ctx, func() { caller.Close() })()
				serve(caller.(*net.TCPConn))
			})
		}
	})
	return nil
}

// dial connects from a node's namespace. Only the socket is made there, so a dial that waits holds no thread.
func (r *Router) dial(name, address string) (*net.TCPConn, error) {
	dialer := net.Dialer{Timeout: socksTimeout, Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) { err = r.machines[r.host(name)].replaceSocket(int(fd)) })
		return errors.Join(closed, err)
	}}
	c, err := dialer.DialContext(r.ctx, "tcp4", address)
	conn, _ := c.(*net.TCPConn)
	return conn, err
}

// relay copies both ways until both have ended, and closes the callee.
func (r *Router) relay(caller, callee *net.TCPConn) {
	defer callee.Close()
	defer context.AfterFunc(r.ctx, func() { callee.Close() })()
	var both sync.WaitGroup
	for _, way := range [][2]*net.TCPConn{{caller, callee}, {callee, caller}} {
		both.Go(func() {
			// The wrappers keep Go from splicing, which would hold a pipe for each idle connection.
			_, _ = io.Copy(struct{ io.Writer }{way[1]}, struct{ io.Reader }{way[0]}) // The other end learns of any failure from the close.
			way[1].CloseWrite()
		})
	}
	both.Wait()
}
