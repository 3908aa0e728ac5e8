// Package addresses lets nodes find a member that has moved, and lets a key that runs in two places notice that.
//
// Each node signs its own address. A [Book] keeps the newest of each validator and contact, and compares
// itself with one peer's after another. A [Watch] deals with the presences that begin each session.
// Neither has a clock, a socket or a file, and neither is safe for concurrent use.
package addresses

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Config is what a [Book] is made from.
type Config struct {
	Genesis   *chain.Genesis
	Key       chain.PrivateKey
	Advertise string
	Region    string
	// Sequence is the least for a new address of this node's. The date serves, since it outlasts a lost disk.
	Sequence uint64
	// IsMember reports whether a key is a validator's, now or soon. Only their addresses are passed on.
	IsMember func(chain.PublicKey) bool
	// Contacts are other keys whose addresses are kept.
	Contacts []chain.PublicKey
	Send     func(wire.Message, ...chain.PublicKey)
	// Moved is called with each address that is taken.
	Moved func(chain.Address)
}

// Book is the addresses that a node knows.
type Book struct {
	config  Config
	newest  map[chain.PublicKey]chain.Address
	changed bool

	peers   []chain.PublicKey        // that have sessions, the next to ask first
	awaited map[chain.PublicKey]bool // whose list is welcome. Nobody else can have signatures checked.
	owed    []debt                   // at most one for each peer
}

// debt is a list that a peer is to be sent.
type debt struct {
	to       chain.PublicKey
	isAnswer bool
}

// NewBook returns a Book with the addresses that an earlier run has kept. It leaves out any that is not of this chain.
func NewBook(c Config, kept []chain.Address) *Book {
	b := &Book{config: c, newest: map[chain.PublicKey]chain.Address{}, awaited: map[chain.PublicKey]bool{}}
	for _, a := range kept {
		if c.Genesis.VerifyAddress(a) == nil {
			b.take(a)
		}
	}
	b.changed = false
	b.correctOwn()
	return b
}

// Own returns this node's address.
func (b *Book) Own() chain.Address { return b.newest[b.config.Key.Public()] }

// correctOwn signs a new address if the newest of this key is not where the node is now.
func (b *Book) correctOwn() {
	if own := b.Own(); own.Address != b.config.Advertise || own.Region != b.config.Region {
		b.take(b.config.Genesis.SignAddress(b.config.Key, max(own.Sequence+1, b.config.Sequence), b.config.Advertise, b.config.Region))
	}
}

func (b *Book) take(a chain.Address) {
	b.newest[a.Key], b.changed = a, true
	b.config.Moved(a)
}

// Learn takes those addresses that are wanted and newer than the known ones. An error means that one is forged.
func (b *Book) Learn(addresses ...chain.Address) error {
	defer b.correctOwn()
	for _, a := range addresses {
		known := b.newest[a.Key]
		if !b.wants(a.Key) || cmp.Or(cmp.Compare(a.Sequence, known.Sequence), cmp.Compare(a.Address, known.Address)) <= 0 {
			continue
		}
		if err := b.config.Genesis.VerifyAddress(a); err != nil {
			return err
		}
		b.take(a)
	}
	return nil
}

func (b *Book) wants(key chain.PublicKey) bool {
	return key == b.config.Key.Public() || b.config.IsMember(key) || leadsTo(b.config.Genesis.NewestCharter(), b.config.Contacts, key)
}

// list returns the addresses of some keys, in the order of the keys.
func (b *Book) list(includes func(chain.PublicKey) bool) []chain.Address {
	all := slices.SortedFunc(maps.Values(b.newest), func(a, b chain.Address) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return slices.DeleteFunc(all, func(a chain.Address) bool { return !includes(a.Key) })
}

func (b *Book) digest() chain.Hash {
	var signatures []byte
	for _, a := range b.list(b.config.IsMember) {
		signatures = append(signatures, a.Signature[:]...)
	}
	return chain.Sum(signatures)
}

// All returns the addresses, the lowest sequence number first.
func (b *Book) All() []chain.Address {
	return slices.SortedFunc(maps.Values(b.newest), func(a, b chain.Address) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// TakeChanges returns all the addresses, if they have changed since it was last called.
func (b *Book) TakeChanges() []chain.Address {
	if !b.changed {
		return nil
	}
	b.changed = false
	return b.All()
}

// Connected notes a new session. Its peer is asked next, since it may be this node's only way to the rest.
func (b *Book) Connected(peer chain.PublicKey) { b.peers = slices.Insert(b.peers, 0, peer) }

// Disconnected notes the end of a session.
func (b *Book) Disconnected(peer chain.PublicKey) {
	b.peers = slices.DeleteFunc(b.peers, func(key chain.PublicKey) bool { return key == peer })
	b.owed = slices.DeleteFunc(b.owed, func(d debt) bool { return d.to == peer })
	delete(b.awaited, peer)
}

// Peers returns those that have sessions. The caller must not change the list.
func (b *Book) Peers() []chain.PublicKey { return b.peers }

// Receive takes a peer's question or list. An error means that the list is forged.
func (b *Book) Receive(from chain.PublicKey, m *wire.Addresses) error {
	isList := len(m.List) > 0
	if isList {
		if !b.awaited[from] {
			return nil
		}
		delete(b.awaited, from)
		for i := 1; i < len(m.List); i++ { // Each address of a key could cost a check.
			if bytes.Compare(m.List[i-1].Key[:], m.List[i].Key[:]) >= 0 {
				return errors.New("its list of addresses is not in the order of the keys, each once")
			}
		}
		if err := b.Learn(m.List...); err != nil {
			return err
		}
	}
	if !m.Digest.IsZero() && !slices.ContainsFunc(b.owed, func(d debt) bool { return d.to == from }) && m.Digest != b.digest() {
		b.owed = append(b.owed, debt{from, !isList})
	}
	return nil
}

// Tick asks one peer, and sends one list that is owed. So no number of peers makes a node send more.
func (b *Book) Tick() {
	if len(b.peers) == 0 {
		return
	}
	next, digest := b.peers[0], b.digest()
	b.peers, b.awaited[next] = append(b.peers[1:], next), true
	b.config.Send(&wire.Addresses{Digest: digest}, next)
	if len(b.owed) == 0 {
		return
	}
	d, m := b.owed[0], &wire.Addresses{List: b.list(b.config.IsMember)}
	if b.owed = b.owed[1:]; d.isAnswer {
		m.Digest, b.awaited[d.to] = digest, true
	}
	b.config.Send(m, d.to)
}
