package wire

import (
	"bytes"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// KnockSize is the length of every encoded [Knock].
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
}

// EncodeKnock returns k's bytes.
func EncodeKnock(k Knock) []byte {
	var protocol [16]byte
	var name [chain.MaxNamespaceLength]byte
	copy(protocol[:], k.Protocol)
	copy(name[:], k.Ticket.Name)
	return slices.Concat(protocol[:], k.Genesis[:], k.Ticket.Key[:], k.Proof[:], name[:], k.Ticket.Signature[:])
}

// DecodeKnock is the inverse of [EncodeKnock]. It checks nothing: any bytes decode.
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
