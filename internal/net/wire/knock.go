package wire

import (
	"bytes"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// KnockSize is the length of an encoded [Knock] that has no introduction.
const KnockSize = 16 + 32 + 32 + 32 + chain.MaxNamespaceLength + 64

// Knock is the first thing that a dialer sends, in the clear and before TLS. It
// lets the acceptor tell a member from a stranger by one packet.
type Knock struct {
	Protocol string
	Genesis  chain.Hash
	// Ticket always has the dialer's key. A validator leaves the rest of it empty.
	Ticket chain.Ticket
	// Proof is a value that only the dialer and the acceptor can compute.
	Proof [32]byte
	// Introduction, if it has forwards, takes the place of the ticket's name and signature.
	Introduction Introduction
}

// Introduction leads to a dialer's key from an earlier one, for an acceptor that knows no charter with the present one.
type Introduction struct {
	Ticket   chain.Ticket // of the dialer's first key, unless the genesis has that
	Forwards []chain.Forward
}

// MaxForwards is how many of its earlier network keys a node can be known by.
const MaxForwards = 16

// introduces begins the name in a knock that has an introduction. The next byte counts the forwards.
const introduces = '+'

// EncodeKnock returns k's bytes. An introduction follows the first [KnockSize] of them:
//
//	first key 32 | name 32 | ticket 64 | forwards
func EncodeKnock(k Knock) []byte {
	var introduction []byte
	if in := k.Introduction; len(in.Forwards) > 0 {
		var name [chain.MaxNamespaceLength]byte
		copy(name[:], in.Ticket.Name)
		introduction = slices.Concat(in.Ticket.Key[:], name[:], in.Ticket.Signature[:])
		for _, f := range in.Forwards {
			introduction = f.Append(introduction)
		}
		k.Ticket = chain.Ticket{Key: k.Ticket.Key, Name: string([]byte{introduces, byte(len(in.Forwards))})}
	}
	var protocol [16]byte
	var name [chain.MaxNamespaceLength]byte
	copy(protocol[:], k.Protocol)
	copy(name[:], k.Ticket.Name)
	return slices.Concat(protocol[:], k.Genesis[:], k.Ticket.Key[:], k.Proof[:], name[:], k.Ticket.Signature[:], introduction)
}

// ReadKnock is the inverse of [EncodeKnock]. It asks for no byte beyond the knock.
func ReadKnock(fill func([]byte) error) (Knock, error) {
	var first [KnockSize]byte
	if err := fill(first[:]); err != nil {
		return Knock{}, err
	}
	k := DecodeKnock(&first)
	name := k.Ticket.Name
	if len(name) != 2 || name[0] != introduces || name[1] > MaxForwards {
		return k, nil
	}
	rest := make([]byte, 32+chain.MaxNamespaceLength+64+int(name[1])*chain.ForwardSize)
	err := fill(rest)
	if err == nil {
		next, in := bytes.NewBuffer(rest).Next, &k.Introduction
		in.Ticket.Key = chain.PublicKey(next(32))
		in.Ticket.Name = string(bytes.TrimRight(next(chain.MaxNamespaceLength), "\x00"))
		in.Ticket.Signature = chain.Signature(next(64))
		in.Forwards, err = chain.DecodeForwards(next(len(rest)))
	}
	return k, err
}

// DecodeKnock reads all of a knock but its introduction. It checks nothing: any bytes decode.
func DecodeKnock(data *[KnockSize]byte) Knock {
	next := bytes.NewBuffer(data[:]).Next
	text := func(size int) string { return string(bytes.TrimRight(next(size), "\x00")) }
	k := Knock{Protocol: text(16), Genesis: chain.Hash(next(32))}
	k.Ticket.Key = chain.PublicKey(next(32))
	k.Proof = [32]byte(next(32))
	k.Ticket.Name = text(chain.MaxNamespaceLength)
	k.Ticket.Signature = chain.Signature(next(64))
	return k
}
