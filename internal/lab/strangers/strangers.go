// Package strangers attacks a node's two ports as anybody could who has no key
// of the network, no ticket and no token. It connects only over loopback.
package strangers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	maxAddresses = 150 // Their sockets fit a limit of 20,000 files.

	// Each address keeps this many sockets at a port. With 64 addresses that is 2,688
	// at the peer port, and at the API 4,608, which is more than a node serves.
	peerSockets = 42
	apiSockets  = 72

	// phase is how long the API is attacked in one way. A mix of tactics is weaker
	// than the best of them, so after the mix each has a phase to itself.
	phase = 15 * time.Second
	// probeInterval is how soon strangers notice that a node is back.
	probeInterval = 10 * time.Millisecond
)

// Attack is strangers at one node.
type Attack struct {
	Genesis   *chain.Genesis
	Peer, API netip.AddrPort
	TLS       bool // whether the API serves it
	// Addresses is how many the strangers have, each in a /24 of its own. At the peer
	// port one of them is 127.0.0.1, which the members use too. At the API none is the clients'.
	Addresses int
	// Pause is the mean time for which a socket stays closed before it is opened again.
	Pause time.Duration
}

// tactic is what a stranger does with a connection, until the node closes it.
type tactic func(conn net.Conn)

// Run attacks until ctx ends, and returns how many connections it made.
func (a Attack) Run(ctx context.Context) (connections int64, err error) {
	if !a.Peer.Addr().IsLoopback() || !a.API.Addr().IsLoopback() {
		return 0, fmt.Errorf("strangers attack only nodes on loopback, not at %s and %s", a.Peer, a.API)
	}
	if a.Addresses < 1 || a.Addresses > maxAddresses || a.Pause < 0 {
		return 0, fmt.Errorf("strangers need 1 to %d addresses, and a pause that is not negative", maxAddresses)
	}
	peer := &siege{port: a.Peer, addresses: a.Addresses, sockets: peerSockets, pause: a.Pause}
	api := &siege{port: a.API, firstAddress: 1, addresses: a.Addresses, sockets: apiSockets, pause: a.Pause}
	var both sync.WaitGroup
	both.Go(func() { peer.run(ctx, peerTactics(a.Genesis)) })
	tactics := apiTactics()
	if a.TLS {
		tactics = tlsTactics(tactics)
	}
	phases := slices.AppendSeq([][]tactic{tactics}, slices.Chunk(tactics, 1))
	for i := 0; ctx.Err() == nil; i++ {
		ctx, cancel := context.WithTimeout(ctx, phase)
		both.Go(func() {
			defer cancel()
			api.run(ctx, phases[i%len(phases)])
		})
		<-ctx.Done()
	}
	both.Wait()
	if peer.made.Load() == 0 || api.made.Load() == 0 {
		return 0, errors.New("the strangers could not connect: check that the node runs, and that this system has all of 127.0.0.0/8")
	}
	return peer.made.Load() + api.made.Load(), nil
}

// siege is the strangers at one port.
type siege struct {
	port                             netip.AddrPort
	firstAddress, addresses, sockets int
	pause                            time.Duration

	made    atomic.Int64 // connections
	probing sync.RWMutex // held by the one socket that keeps trying a closed port
}

// run deals the tactics to each address's sockets, and keeps those open until ctx ends.
func (s *siege) run(ctx context.Context, tactics []tactic) {
	var all sync.WaitGroup
	for address := range s.addresses {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(s.firstAddress+address), 1)}, KeepAlive: -1}
		for socket := range s.sockets {
			all.Go(func() { s.hold(ctx, dialer, tactics[socket%len(tactics)]) })
		}
	}
	all.Wait()
}

func (s *siege) hold(ctx context.Context, dialer *net.Dialer, play tactic) {
	for lasts(ctx, rand.N(2*s.pause+1)) {
		conn, err := s.connect(ctx, dialer)
		if err != nil {
			return
		}
		s.made.Add(1)
		_ = conn.(*net.TCPConn).SetLinger(0) // Closed sockets would otherwise use up the address's ports.
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		play(conn)
		stop()
		conn.Close()
	}
}

// connect fails only once ctx has ended. While the node is down one socket
// keeps trying, and when that gets in, all the others follow at once.
func (s *siege) connect(ctx context.Context, dialer *net.Dialer) (net.Conn, error) {
	dial := func() (net.Conn, error) { return dialer.DialContext(ctx, "tcp", s.port.String()) }
	conn, err := dial()
	for err != nil && ctx.Err() == nil {
		if s.probing.TryLock() {
			for err != nil && lasts(ctx, probeInterval) {
				conn, err = dial()
			}
			s.probing.Unlock()
		} else {
			s.probing.RLock()
			//lint:ignore SA2001 Taking the lock only waits for the probe to get in.
			s.probing.RUnlock()
			conn, err = dial()
		}
	}
	return conn, err
}

// lasts waits, and reports whether ctx is still alive.
func lasts(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
