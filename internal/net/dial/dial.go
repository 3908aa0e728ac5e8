// Package dial connects to a host name although a name server, or some of the name's addresses, are silent.
//
// A [net.Dialer] with a short timeout does not. Its look-up counts towards that time, and it tries the addresses of
// one family in turn, for at least 2 s each. So every attempt fails at the same point.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookUpTimeout lets a resolver wait 5 s for each of three servers, twice.
	lookUpTimeout = 30 * time.Second
	// headStart is how long a look-up has before the name's last addresses are used, and an address before the next is tried beside it.
	headStart = 250 * time.Millisecond
	// allStarted is by when every address is being tried, however many there are.
	allStarted = time.Second
)

// Dialer is safe for concurrent use.
type Dialer struct {
	// Socket connects to one address. Its timeout begins after the look-up.
	Socket net.Dialer

	mu    sync.Mutex
	names map[string]*name
}

// maxNames bounds the names that are remembered, since peers can name hosts.
const maxNames = 1024

type name struct {
	addresses []string      // by the last look-up that has found any
	err       error         // of the last look-up
	done      chan struct{} // of the one under way, or nil
}

// DialContext is like that of a [net.Dialer].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notLiteral := netip.ParseAddr(host); err != nil || host == "" || notLiteral == nil {
		return d.Socket.DialContext(ctx, network, address)
	}
	addresses, err := d.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.race(ctx, network, addresses, port)
}

// resolve looks a host up. The look-up outlasts ctx, so that a later call can use what it finds.
func (d *Dialer) resolve(ctx context.Context, host string) ([]string, error) {
	d.mu.Lock()
	n := d.lookUp(host)
	done, isKnown := n.done, len(n.addresses) > 0
	d.mu.Unlock()
	var late <-chan time.Time
	if isKnown {
		late = time.After(headStart)
	}
	select {
	case <-done:
	case <-late:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no answer yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(n.addresses) == 0 {
		return nil, n.err
	}
	return n.addresses, nil
}

// lookUp begins one, unless one is under way. d.mu is held.
func (d *Dialer) lookUp(host string) *name {
	n := d.names[host]
	if n == nil {
		if d.names == nil || len(d.names) >= maxNames {
			d.names = map[string]*name{}
		}
		n = new(name)
		d.names[host] = n
	}
	if n.done != nil {
		return n
	}
	n.done = make(chan struct{})
	resolver := cmp.Or(d.Socket.Resolver, net.DefaultResolver)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookUpTimeout)
		defer cancel()
		found, err := resolver.LookupHost(ctx, host)
		d.mu.Lock()
		defer d.mu.Unlock()
		if n.err = err; err == nil {
			n.addresses = found
		}
		close(n.done)
		n.done = nil
	}()
	return n
}

type answer struct {
	socket net.Conn
	err    error
}

// race tries each address once the one before it has failed or has had its head start. It returns the first socket, or else the first error.
func (d *Dialer) race(ctx context.Context, network string, addresses []string, port string) (winner net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	for begun, ended := 0, 0; ended < begun || winner == nil && begun < len(addresses); {
		var next <-chan time.Time
		if winner == nil && begun < len(addresses) {
			address := net.JoinHostPort(addresses[begun], port)
			go func() {
				socket, err := d.Socket.DialContext(ctx, network, address)
				answers <- answer{socket, err}
			}()
			begun, next = begun+1, time.After(min(headStart, allStarted/time.Duration(len(addresses))))
		}
		select {
		case <-next:
		case a := <-answers:
			switch ended++; {
			case a.err != nil:
				err = cmp.Or(err, a.err)
			case winner != nil:
				a.socket.Close()
			default:
				winner = a.socket
				cancel()
			}
		}
	}
	if winner != nil {
		return winner, nil
	}
	return nil, err
}
