// Package flooder plays a member of the network that floods it and relays nothing, but
// votes and proposes by the rules. It is made of the parts of a real node: a
// replica that follows, votes and proposes, on the real store and transport. The
// flood is sent beside that replica, with the same key, so nodes need no test switch.
//
//	flood.go   each volley's aim and price, and a follower's posts
//	offers.go  a validator's offers, and the bytes that some of them have
//	litter.go  its stripes, shards, requests and blobs
package flooder

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
)

// member is the replica's host.
type member struct {
	*p2p.Network
	Options
	home    *home.Home
	store   *store.Store
	replica *replica.Replica
	turns   *proposers.Schedule
	index   int // as a validator, or -1
	sent    Sent

	asked chain.Position // the round of the last shard
	isOwn bool

	results    chan func() // of work in the background
	background sync.WaitGroup
	stopping   <-chan struct{}
}

// Options say when and how a member floods.
type Options struct {
	// From is when the flood begins. Until then the member only keeps the rules.
	From time.Time
	// Stay keeps the member from dropping its sessions again and again.
	Stay bool
	// Thrifty keeps its junk to about what each target reads without delay. Otherwise its votes and blocks can wait behind the junk.
	Thrifty bool
	// Region, if it is set, is where the member claims to be.
	Region string
}

// Run takes the place of a node that is not running, and floods some targets until ctx ends.
func Run(ctx context.Context, dir home.Dir, targets []wire.Contact, options Options) (sent Sent, err error) {
	h, err := home.Load(dir)
	if err != nil {
		return sent, err
	}
	h.Config.Region = cmp.Or(options.Region, h.Config.Region)
	m := &member{Options: options, home: h, turns: proposers.New(h.Charter()), index: h.Charter().IndexOf(h.Key.Public()), results: make(chan func())}
	quiet := slog.New(slog.DiscardHandler)
	if m.store, err = store.Open(vfs.Default, dir.Store(), h.Genesis, store.Options{Logger: quiet}); err != nil {
		return sent, err
	}
	defer func() { err = errors.Join(err, m.store.Close()) }()
	mark, _ := h.Mark() // It can do without.
	log, frames, err := h.OpenSigningLog(vfs.Default, mark)
	if err != nil {
		return sent, err
	}
	defer log.Close()
	if m.Network, err = p2p.Listen(p2p.Config{
		Charter: h.Charter(), Key: h.Key, Ticket: h.Ticket, Self: h.Self(), Logger: quiet, Listen: h.Config.P2P.Listen, Proxy: h.Config.P2P.Proxy,
	}); err != nil {
		return sent, err
	}
	defer m.Close()
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	if m.replica, err = replica.New(replica.Config{
		Charter: h.Charter(), Key: h.Key, Ticket: h.Ticket, Self: h.Self(), Contacts: h.Contacts(),
		Store: m.store, Vault: signer.Keep(log, frames, h.Key), Host: m, Logger: quiet, Rand: random,
	}); err != nil {
		return sent, err
	}
	f := newFlood(m, targets, random)
	err = m.loop(ctx, f)
	return m.sent, err
}

func (m *member) loop(ctx context.Context, f *flood) error {
	defer m.background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.stopping = ctx.Done()
	for volleys := time.Tick(volleyEvery); ; {
		wake, err := m.replica.Advance()
		if err != nil {
			return err
		}
		status := m.replica.Status()
		m.Reached(max(status.Height, status.Sync.Target), status.Round)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(wake)):
		case <-m.Ready():
		case then := <-m.results:
			then()
		case now := <-volleys:
			if now.After(m.From) {
				f.volley()
			}
		}
		for began := time.Now(); time.Since(began) < time.Millisecond && m.deliver(f); {
		}
	}
}

// deliver hands the replica one event, and reports whether there was one.
func (m *member) deliver(f *flood) bool {
	event, ok := m.Next()
	switch event.Kind {
	case p2p.Connected:
		f.connected(event.Peer)
		m.replica.Connected(event.Peer)
	case p2p.Disconnected:
		m.replica.Disconnected(event.Peer.Key)
	case p2p.Message:
		f.overhear(event.Peer.Key, event.Message)
		m.replica.Receive(event.Peer.Key, event.Message)
	}
	return ok
}

func (*member) Now() time.Time    { return time.Now() }
func (*member) Clock() chain.Time { return chain.TimeOf(time.Now()) }

func (m *member) Notify(event replica.Event) {
	if event.Kind == host.Committed {
		m.turns.Add(event.Header)
	}
}

// proposes reports whether a round is this member's. It remembers the last answer, since a proposer asks for each shard.
func (m *member) proposes(at chain.Position) bool {
	if at != m.asked {
		m.asked, m.isOwn = at, m.turns.Order(at.Height).Proposer(at.Round) == m.index
	}
	return m.isOwn
}

// Send carries the replica's messages. Once the flood has begun, it leaves out the shards and pieces of other proposers' blobs.
func (m *member) Send(message wire.Message, to ...chain.PublicKey) {
	relayed := false
	switch message := message.(type) {
	case *wire.Shard:
		relayed = !m.proposes(chain.Position{Height: message.Label.Height, Round: message.Label.Round})
	case *wire.Piece:
		relayed = true
	}
	if relayed && time.Now().After(m.From) {
		m.sent.Withheld++
	} else {
		m.Network.Send(message, to...)
	}
}

func (m *member) Background(work func() (then func())) {
	m.background.Go(func() {
		if then := work(); then != nil {
			select {
			case m.results <- then:
			case <-m.stopping:
			}
		}
	})
}

func (*member) HasLowDisk() bool { return false }
