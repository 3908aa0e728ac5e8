package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A handshake is two or three greetings:
//
//	dialer    hello ──▶
//	acceptor        ◀── hello
//	dialer    hello ──▶           only if the dialer has the lower key
//
// Any but the first may be a refusal instead. So the node with the lower key,
// the arbiter, always speaks last. It alone picks among connections that were
// made at the same time, and the other takes whichever it is given.

// refusal is why this node turns a peer away. The peer is told.
type refusal string

func (r refusal) Error() string { return string(r) }

const (
	otherProtocol refusal = "the two nodes speak different protocols; run the same release on both"
	otherGenesis  refusal = "the two nodes have different genesis files; copy the network's genesis.json to both"
	stranger      refusal = "the key is not a validator's and has no valid ticket; ask the operator for one"
	ownKey        refusal = "the two nodes have the same key; give each its own"
	banned        refusal = "banned for a few seconds"
	crowded       refusal = "no room for another follower"
	restless      refusal = "too many sessions in a short time"
	duplicate     refusal = "already connected"
)

// errRefused wraps a peer's refusal.
var errRefused = errors.New("the peer refused")

// helloOf checks that peers would admit this node.
func helloOf(cfg Config) (wire.Greeting, error) {
	g := cfg.Genesis
	hello := wire.Greeting{Protocol: wire.Protocol, Genesis: g.Hash(), Contact: cfg.Self}
	hello.Contact.Key = cfg.Key.Public()
	if cfg.Ticket != nil {
		hello.Contact.Name, hello.Ticket = cfg.Ticket.Name, cfg.Ticket.Signature
	}
	if err := identify(g, &hello); err != nil {
		return hello, fmt.Errorf("this node cannot join %s: %w", g.ChainID, err)
	}
	return hello, hello.Contact.Validate()
}

// identify checks a hello whose key is proven, and gives a validator its name from the genesis.
func identify(g *chain.Genesis, hello *wire.Greeting) error {
	c := &hello.Contact
	switch index := g.IndexOf(c.Key); {
	case hello.Protocol != wire.Protocol:
		return otherProtocol
	case hello.Genesis != g.Hash():
		return otherGenesis
	case index >= 0:
		c.Name = g.Validators[index].Name
	case g.VerifyTicket(chain.Ticket{Name: c.Name, Key: c.Key, Signature: hello.Ticket}) != nil:
		return stranger
	}
	return nil
}

func (n *Network) acceptAll() {
	for n.ctx.Err() == nil {
		socket, err := n.endpoint.Accept()
		if err != nil {
			if n.ctx.Err() == nil {
				n.log.warn("cannot accept peers", "error", err)
				sleep(n.ctx, firstRedial) // Most likely the process is out of files.
			}
			continue
		}
		slot, err := n.handshakes.acquire(n.ctx, 1, func() { socket.Close() })
		if err != nil {
			socket.Close()
			return
		}
		n.wg.Go(func() {
			defer slot.release()
			if err := n.handshake(n.ctx, socket, nil); err != nil {
				n.log.Debug("an inbound handshake failed", "from", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

// handshake turns a socket into a running session, or closes it. dialed is nil if the peer called.
func (n *Network) handshake(ctx context.Context, socket net.Conn, dialed *chain.PublicKey) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	spare := context.AfterFunc(ctx, func() { socket.Close() })
	l, err := n.endpoint.secure(ctx, socket, dialed)
	if err != nil {
		return err
	}
	s, err := n.greet(l, dialed == nil)
	if reason, ok := errors.AsType[refusal](err); ok {
		if reason != duplicate {
			n.log.warn("refused a peer: "+string(reason), "key", l.key, "address", socket.RemoteAddr())
		}
		if writeGreeting(l, wire.Greeting{Refusal: string(reason)}) == nil {
			readGreeting(l) // Let the peer hang up first, or the refusal might be lost.
		}
	}
	if err != nil {
		return err
	}
	spare() // If it is too late for that, the session fails at its first read.
	s.start()
	return nil
}

func (n *Network) greet(l link, inbound bool) (*session, error) {
	self := n.Self().Key
	arbiter := bytes.Compare(self[:], l.key[:]) < 0
	if !inbound {
		if err := n.sayHello(l); err != nil {
			return nil, err
		}
	}
	hello, err := n.hearHello(l)
	if err != nil {
		return nil, err
	}
	if inbound && !arbiter {
		if err := n.awaitVerdict(l); err != nil {
			return nil, err
		}
	}
	s, err := n.admit(l, hello, inbound, arbiter)
	switch {
	case arbiter && err == nil:
		n.sayHello(l) // If this fails, so does the session.
	case !arbiter && err != nil:
		// The arbiter has begun its session, and would take a refusal for a malformed chunk.
		err = errors.New(err.Error())
	}
	return s, err
}

// awaitVerdict answers an arbiter's hello, and waits for its last word.
func (n *Network) awaitVerdict(l link) error {
	n.mu.Lock()
	err := n.vet(l.key, true)
	n.mu.Unlock()
	if err == nil {
		err = n.sayHello(l)
	}
	if err == nil {
		_, err = n.hearHello(l)
	}
	return err
}

func (n *Network) sayHello(l link) error {
	hello := n.hello
	n.mu.Lock()
	hello.Epoch += n.lost[l.key]
	n.mu.Unlock()
	return writeGreeting(l, hello)
}

func (n *Network) hearHello(l link) (wire.Greeting, error) {
	hello, err := readGreeting(l)
	switch {
	case err != nil:
		return hello, err
	case hello.Refusal == string(duplicate):
		return hello, errors.New(hello.Refusal)
	case hello.Refusal != "":
		n.log.warn("a peer refused this node", "key", l.key, "reason", hello.Refusal)
		return hello, fmt.Errorf("%w: %q", errRefused, hello.Refusal)
	}
	hello.Contact.Key = l.key
	err = identify(n.genesis, &hello)
	return hello, err
}

// admit begins a session. A hello from the same epoch as the current session's
// is a second call that crossed the first. One from another epoch means that
// the peer has restarted or given up on that session.
func (n *Network) admit(l link, hello wire.Greeting, inbound, arbiter bool) (*session, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.vet(l.key, inbound); err != nil {
		return nil, err
	}
	if old := n.sessions[l.key]; arbiter && old != nil && old.epoch == hello.Epoch {
		return nil, duplicate
	}
	s := n.newSession(l, hello, inbound)
	n.begin(s)
	return s, nil
}

// vet says whether a peer that belongs to the network is welcome now. n.mu is held.
func (n *Network) vet(key chain.PublicKey, inbound bool) error {
	switch {
	case key == n.Self().Key:
		return ownKey
	case time.Now().Before(n.bans[key]):
		return banned
	case n.inbox.swamped(key):
		return restless
	case !inbound || n.genesis.IndexOf(key) >= 0:
		return nil
	}
	others := 0
	for other, s := range n.sessions {
		if s.inbound && other != key && n.genesis.IndexOf(other) < 0 {
			others++
		}
	}
	if others >= maxFollowers {
		return crowded
	}
	return nil
}

func writeGreeting(l link, g wire.Greeting) error {
	data := wire.EncodeGreeting(g)
	_, err := l.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...))
	return err
}

func readGreeting(l link) (wire.Greeting, error) {
	var length uint16
	if err := binary.Read(l, binary.BigEndian, &length); err != nil {
		return wire.Greeting{}, err
	}
	if length > maxGreeting {
		return wire.Greeting{}, fmt.Errorf("%w greeting of %d bytes", chain.ErrMalformed, length)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(l, data); err != nil {
		return wire.Greeting{}, err
	}
	return wire.DecodeGreeting(data)
}
