package p2p

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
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

// maxForwards is how many of its earlier network keys a node can be found by.
const maxForwards = 16

// succession lets a node that has been away reach a contact that has replaced its network key. A knock at
// the old key is refused, and the refusal comes with that key's own word for the new one.
type succession struct {
	changed func()
	keys    sync.Map // chain.PublicKey to chain.PublicKey: the successors of contacts
}

// explain returns what follows the byte of a knock's refusal.
func (id *identity) explain(reason refusal) (data []byte) {
	if reason == otherKey {
		for _, f := range id.forwards[max(0, len(id.forwards)-maxForwards):] {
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
	data, _ := io.ReadAll(io.LimitReader(from, int64(maxForwards*chain.ForwardSize))) // The other side resets the connection.
	forwards, _ := chain.DecodeForwards(data)
	successor := newest.Follow(key, forwards)
	if _, isKnown := newest.NameOf(successor); successor == key || isKnown {
		return
	}
	if _, had := n.succession.keys.LoadOrStore(key, successor); !had && n.succession.changed != nil {
		if address, known := n.moves.Load(key); known {
			n.moves.LoadOrStore(successor, address)
		}
		n.succession.changed()
	}
}

// Successor returns the key that a contact has named in the place of its own, or else that one.
func (n *Network) Successor(key chain.PublicKey) chain.PublicKey {
	if successor, named := n.succession.keys.Load(key); named {
		return successor.(chain.PublicKey)
	}
	return key
}

func (s *succession) includes(key chain.PublicKey) bool {
	for _, successor := range s.keys.Range {
		if successor == key {
			return true
		}
	}
	return false
}
