package p2p

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A guest is a key that this node does not admit, but might if one of the two knew the other's charters and order. It is one of these:
//
//   - a contact that this node dials;
//   - a key to which the forwards of a member, a contact or a ticket's holder lead: see succession.go;
//   - a key that a rotation has retired. Its validator may have missed the change, or an order may have undone it.
//
// A retired key that is also revoked is only ever called, and only asked: an order may have made it its validator's again.

var errAdmitted = errors.New("the guest has turned out to belong to the network, and gets a new session")

// mayAsk reports whether a key has been replaced by one that is not revoked, or is the last of a removed validator.
// The replica hangs up on the second kind once it has a new block.
func (n *Network) mayAsk(key chain.PublicKey) bool {
	charter := n.rules.Load().charter
	if last := charter.LastKey(key); last != key {
		return !n.isRevoked(last)
	}
	return charter.HasRemoved(key)
}

// carries reports whether a message passes. With a guest that is only what shows which charter is in force.
func (s *session) carries(m wire.Message, inbound bool) bool {
	switch m.(type) {
	case *wire.Standing:
		return true
	case *wire.CharterQuery:
		return !s.isRevoked || !inbound
	case *wire.Charters, *wire.Order:
		return !s.isRevoked || inbound
	case *wire.Quorum:
		return !s.isRevoked
	}
	return !s.isGuest
}

// hosts reports whether a key that no known charter has had, and that has no good ticket, may be a guest. A node that has
// been away may know neither the operator of its contact's ticket nor a charter with its key, and has nobody else to ask.
func (n *Network) hosts(hello wire.Greeting, inbound bool) bool {
	key := hello.Contact.Key
	return n.isSuccessor(key) || !inbound && slices.Contains(n.contacts, key) && n.rules.Load().isBehind(hello)
}

// sponsorOf returns the admitted key from which a knock's forwards claim to lead to the caller.
func (n *Network) sponsorOf(in wire.Introduction) (_ chain.PublicKey, found bool) {
	r := n.rules.Load()
	for _, f := range slices.Backward(in.Forwards) {
		if _, isMember := r.newest.NameOf(f.Old); isMember {
			in.Ticket = chain.Ticket{Key: f.Old}
			break
		}
	}
	return in.Ticket.Key, len(in.Forwards) > 0 && !n.isRevoked(in.Ticket.Key) && r.admits(in.Ticket)
}

// dismissRetired ends the full sessions of keys that have come to be retired. They may call again, as guests.
func (n *Network) dismissRetired() {
	charter := n.rules.Load().charter
	n.mu.Lock()
	defer n.mu.Unlock()
	for key, s := range n.sessions {
		if !s.isGuest && charter.HasRetired(key) {
			n.end(s, errors.New("its key is retired"))
		}
	}
}
