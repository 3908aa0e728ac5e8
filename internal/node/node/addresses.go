package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/addresses"
)

// gossipEvery is how often a node compares its addresses with one peer's.
const gossipEvery = time.Second

// processStart outlasts the restarts of a node within its process.
var processStart = sync.OnceValue(monotonic.Now)

// locator carries the messages of package addresses.
type locator struct {
	node *node
	twin chan error // gets why this node must stop

	mu    sync.Mutex
	book  *addresses.Book
	watch *addresses.Watch
	// warnedAt is when the log last spoke of a newer copy of this node.
	warnedAt time.Time
	carried  addresses.Carried
	height   uint64 // of the tip, at the last tick
}

func (n *node) newLocator() *locator {
	l := &locator{carried: addresses.Carried{}, node: n, twin: make(chan error, 1)}
	l.setKey(n.home.Key)
	return l
}

// setKey has the node sign its address and its presence with a key. It must have no session.
func (l *locator) setKey(key chain.PrivateKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, h, began := l.node, l.node.home, processStart()
	kept, err := h.Addresses()
	if l.book != nil {
		kept, err = l.book.All(), nil
	}
	if err != nil {
		n.log.Warn("cannot read where nodes have moved to, so this node knows only its contacts until a peer tells it", "error", err.Error())
	}
	config := addresses.Config{
		Genesis: h.Genesis, Key: key, Advertise: n.network.Self().Address, Region: h.Config.Region, Sequence: uint64(max(1, n.clock.read().Time)), Send: n.network.Send,
		IsMember: func(key chain.PublicKey) bool {
			return h.Genesis.NewestCharter().IndexOf(key) >= 0 || n.charter().IndexOf(key) >= 0
		},
		Moved: func(a chain.Address) { n.network.Relocate(a.Key, a.Address) },
	}
	for _, c := range h.Contacts() {
		config.Contacts = append(config.Contacts, c.Key)
	}
	l.book = addresses.NewBook(config, kept)
	l.watch = addresses.NewWatch(h.Genesis, key, max(1, rand.Uint64()), func() time.Duration { return monotonic.Now().Sub(began) })
}

// contacts returns whom a replica is to dial under a charter.
func (n *node) contacts(charter *chain.Charter) []wire.Contact {
	n.locator.mu.Lock()
	contacts := n.locator.book.ContactsUnder(charter, n.home.Contacts(), n.home.Twins())
	n.locator.mu.Unlock()
	n.locator.followKeys(charter)
	return contacts
}

// followKeys has a member that has replaced its key dialed where its last key was, until it has signed an address of its own.
func (l *locator) followKeys(charter *chain.Charter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.book.All()
	for _, a := range all {
		name, _ := charter.NameOf(a.Key)
		if i := charter.IndexOfName(name); i >= 0 && !slices.ContainsFunc(all, func(own chain.Address) bool { return own.Key == charter.Validators[i].Key }) {
			l.node.network.Relocate(charter.Validators[i].Key, a.Address)
		}
	}
}

// observe sees each event of the network, and reports whether it is a message for the locator alone.
func (l *locator) observe(e p2p.Event) (taken bool) {
	switch e.Message.(type) {
	case *wire.Addresses, *wire.Presence:
		taken = true
	default:
		if e.Kind == p2p.Message {
			return false
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	peer := e.Peer.Key
	switch e.Kind {
	case p2p.Connected:
		l.book.Connected(peer)
		l.introduce(peer)
	case p2p.Disconnected:
		l.book.Disconnected(peer)
	case p2p.Message:
		if err := l.receive(peer, e.Message); err != nil {
			l.node.network.Ban(peer, err)
		}
	}
	return taken
}

func (l *locator) introduce(peer chain.PublicKey) {
	l.node.network.Send(&wire.Presence{Presence: l.watch.Presence(l.book.Own())}, peer)
}

func (l *locator) receive(from chain.PublicKey, m wire.Message) error {
	presence, ok := m.(*wire.Presence)
	if !ok {
		return l.book.Receive(from, m.(*wire.Addresses))
	}
	switch key := presence.Address.Key; {
	case key == from:
		if l.rendezvous(key) == l.node.key() {
			l.relay(from, presence)
		} else if other, found := l.watch.Relay(presence.Presence); found {
			l.node.network.Send(&wire.Presence{Presence: other}, from)
		}
		if ch := l.node.charter(); ch.IndexOf(key) < 0 && ch.IndexOf(l.node.key()) >= 0 && l.carried.Take(key) {
			l.node.network.Send(presence, l.rendezvous(key))
		}
		return l.book.Learn(presence.Address)
	case key != l.node.key():
		l.carry(from, presence)
		return nil
	}
	switch l.watch.Judge(presence.Presence) {
	case addresses.Forged:
		return errors.New("it shows a presence that this node's key has not signed")
	case addresses.Older:
		select {
		case l.twin <- addresses.TwinError(presence.Presence):
		default:
		}
	case addresses.Newer:
		if now := monotonic.Now(); now.Sub(l.warnedAt) >= reportEvery {
			l.warnedAt = now
			l.node.log.Warn("a newer process has this node's key too, and is being told to stop", "its_address", presence.Address.Address)
		}
	}
	// An earlier run, or a copy, may have signed another address with a higher number.
	err := l.book.Learn(presence.Address)
	l.introduce(from)
	return err
}

// relay has a rendezvous show two processes each other's presence. Both answer at once, for an age that has lain here would make the older seem the newer.
func (l *locator) relay(from chain.PublicKey, p *wire.Presence) {
	if other, via, found := l.watch.RelayVia(from, p.Presence); found {
		if l.node.network.Send(&wire.Presence{Presence: other}, from); via != from {
			l.node.network.Send(p, via)
		}
	}
}

func (l *locator) rendezvous(follower chain.PublicKey) chain.PublicKey {
	return addresses.Rendezvous(l.node.charter(), follower, l.height)
}

// carry takes a follower's presence from a validator, on its way to the rendezvous or back.
func (l *locator) carry(from chain.PublicKey, p *wire.Presence) {
	switch ch, key := l.node.charter(), p.Address.Key; {
	case ch.IndexOf(from) < 0 || ch.IndexOf(key) >= 0 || ch.VerifyPresence(p.Presence) != nil:
	case l.rendezvous(key) == l.node.key():
		l.relay(from, p)
	case l.rendezvous(key) == from && l.carried.Take(key):
		l.node.network.Send(p, key)
	}
}

// beginPeriod has a follower send its presence toward its rendezvous.
func (l *locator) beginPeriod() {
	clear(l.carried)
	ch, peers := l.node.charter(), l.book.Peers()
	validators := slices.DeleteFunc(slices.Clone(peers), func(key chain.PublicKey) bool { return ch.IndexOf(key) < 0 })
	if len(validators) > 0 && ch.IndexOf(l.node.key()) < 0 {
		l.introduce(validators[rand.N(len(validators))])
	}
}

// run passes addresses on and keeps them, until the node stops or must stop.
func (l *locator) run(ctx context.Context) error {
	defer l.keep()
	for ticks := 1; ; ticks++ {
		select {
		case <-ctx.Done():
			return nil
		case err := <-l.twin:
			return err
		case <-time.After(monotonic.UntilBeat(gossipEvery)):
		}
		l.mu.Lock()
		l.book.Tick()
		l.watch.Forget()
		if l.height = l.node.store.Bounds().Tip.Height; ticks%addresses.TicksPerPeriod == 0 {
			l.beginPeriod()
		}
		l.mu.Unlock()
		l.keep()
	}
}

func (l *locator) keep() {
	l.mu.Lock()
	changed := l.book.TakeChanges()
	l.mu.Unlock()
	if changed == nil {
		return
	}
	l.node.call(l.node.replica.Locate)
	if err := l.node.home.KeepAddresses(changed); err != nil {
		l.node.log.Warn("cannot keep where nodes have moved to, so this node would forget that at a restart", "error", err.Error())
	}
}
