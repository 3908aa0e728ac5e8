package p2p

import (
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A peer may go by another key than this node thinks, if either has missed a rotation, or an order that undoes one.
// A dialer that is told so calls the same address by the key that the peer's forwards lead to, or else by another that the charters have given it.
// A caller that is refused as a stranger knocks again with its own forwards, in a [wire.Introduction].
//
// Neither changes whom the node dials or admits. The two exchange charters and orders, as guests if need be, and those settle which key counts.

// succession has the keys that no charter lists, and that members' or ticket holders' forwards lead to.
type succession struct {
	mu    sync.Mutex
	named map[chain.PublicKey]successor // by the key that has named it

	unaware sync.Map // has the keys of the peers at which the next knock is to have an introduction
}

// successor is the last that a key has named. It seldom changes, so that forwards cannot make any number of identities.
type successor struct {
	key     chain.PublicKey
	changes limit.Bucket
}

// nameSuccessor reports whether a key may have that successor now. It keeps one that has a session.
func (n *Network) nameSuccessor(old, key chain.PublicKey) bool {
	n.succession.mu.Lock()
	defer n.succession.mu.Unlock()
	last := n.succession.named[old]
	if last.key == key {
		return true
	}
	if n.session(last.key) != nil || !last.changes.Take(monotonic.Now(), successorEvery, successorBurst*successorEvery) {
		return false
	}
	n.identity.Load().expected.Delete(last.key) // It needs a new introduction.
	n.succession.named[old] = successor{key, last.changes}
	return true
}

// isSuccessor reports whether a key is that of one which is not revoked.
func (n *Network) isSuccessor(key chain.PublicKey) bool {
	n.succession.mu.Lock()
	defer n.succession.mu.Unlock()
	for old, s := range n.succession.named {
		if s.key == key && !n.isRevoked(old) {
			return true
		}
	}
	return false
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

// hasOtherKey is a peer's refusal for [otherKey], with the forwards that it has added. They are not verified.
type hasOtherKey struct {
	error
	forwards []chain.Forward
}

func (e *hasOtherKey) Unwrap() error { return e.error }

func readForwards(from io.Reader) []chain.Forward {
	data, _ := io.ReadAll(io.LimitReader(from, int64(wire.MaxForwards*chain.ForwardSize))) // The other side resets the connection.
	forwards, _ := chain.DecodeForwards(data)
	return forwards
}

// aliasOf returns the key by which to call a contact or a member that does not go by the dialed one.
func (n *Network) aliasOf(dialed chain.PublicKey, forwards []chain.Forward) (_ chain.PublicKey, found bool) {
	newest := n.rules.Load().newest
	name, isMember := newest.NameOf(dialed)
	if !isMember && !slices.Contains(n.contacts, dialed) {
		return dialed, false
	}
	keys := []chain.PublicKey{dialed} // and then the others of its name, the newest first
	for ch := newest.CharterNumbered(0); isMember && ch != nil; ch = ch.Successor() {
		if i := ch.IndexOfName(name); i >= 0 && !slices.Contains(keys, ch.Validators[i].Key) {
			keys = slices.Insert(keys, 1, ch.Validators[i].Key)
		}
	}
	for _, key := range keys {
		if last := newest.Follow(key, forwards); last != key {
			_, isListed := newest.NameOf(last)
			return last, slices.Contains(keys, last) || !isListed && n.nameSuccessor(key, last)
		}
	}
	if len(keys) == 1 {
		return dialed, false
	}
	return keys[1+rand.N(len(keys)-1)], true
}
