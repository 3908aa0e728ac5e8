package p2p

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

var errNoAddress = errors.New("no address is known for it")

// Relocate gives the address that a peer has signed. Whenever that peer is dialed, this takes turns with the address
// that [Network.Dial] was given, which may be out of date, but may also be the only one that works from here.
func (n *Network) Relocate(key chain.PublicKey, address string) { n.moves.Store(key, address) }

// nextAddress returns where to try next, or nothing if no address is known.
func (d *dialer) nextAddress() string {
	d.tries++
	if signed, known := d.network.moves.Load(d.peer.Key); known && (d.tries%2 == 0 || d.peer.Address == "") {
		return signed.(string)
	}
	return d.peer.Address
}

// succession lets a node that has been away reach a contact that has replaced its network key. A knock at
// the old key is refused, and the refusal comes with that key's own word for the new one.
//
// It works the other way too: a caller that is refused as a stranger knocks again with a [wire.Introduction].
// A key can name one successor in each way, so that forwards make no more identities than tickets do.
type succession struct {
	heard   func(successor chain.PublicKey)
	keys    sync.Map // chain.PublicKey to chain.PublicKey: the successors of contacts
	callers sync.Map // the same for those that have called
	unaware sync.Map // has the keys of the peers at which the next knock is to have an introduction
}

func (id *identity) lastForwards() []chain.Forward {
	return id.forwards[max(0, len(id.forwards)-wire.MaxForwards):]
}

// explain returns what follows the byte of a knock's refusal.
func (id *identity) explain(reason refusal) (data []byte) {
	if reason == otherKey {
		for _, f := range id.lastForwards() {
			data = f.Append(data)
		}
	}
	return data
}

// hearForwards reads what follows the refusal of a knock at a key. Each contact and validator may name a successor once.
func (n *Network) hearForwards(key chain.PublicKey, from io.Reader) {
	newest := n.rules.Load().newest
	if _, isMember := newest.NameOf(key); !isMember && !slices.Contains(n.contacts, key) {
		return
	}
	data, _ := io.ReadAll(io.LimitReader(from, int64(wire.MaxForwards*chain.ForwardSize))) // The other side resets the connection.
	forwards, _ := chain.DecodeForwards(data)
	successor := newest.Follow(key, forwards)
	if _, isKnown := newest.NameOf(successor); successor == key || isKnown && newest.LastKey(successor) != newest.LastKey(key) {
		return
	}
	if named, _ := n.succession.keys.LoadOrStore(key, successor); named == successor && n.succession.heard != nil {
		if address, known := n.moves.Load(key); known {
			n.moves.LoadOrStore(successor, address)
		}
		n.succession.heard(successor)
	}
}

// Successor returns the key that a contact has named in the place of its own, or else that one.
func (n *Network) Successor(key chain.PublicKey) chain.PublicKey {
	if successor, named := n.succession.keys.Load(key); named {
		return successor.(chain.PublicKey)
	}
	return key
}

func predecessorIn(successors *sync.Map, key chain.PublicKey) (_ chain.PublicKey, found bool) {
	for old, successor := range successors.Range {
		if successor == key {
			return old.(chain.PublicKey), true
		}
	}
	return chain.PublicKey{}, false
}
