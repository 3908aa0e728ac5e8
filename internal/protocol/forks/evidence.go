package forks

import (
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// Evidence is two committed headers that cannot be in one chain: they have the
// same height, or one is just above the other and names a different parent.
// It is the error with which a replica stops.
type Evidence struct {
	Known Branch // what the node had committed, or had been shown first
	Other Branch
	// Lacks is the era of the node's highest commit, if it has not been given that order. The fork may then have been settled,
	// but a quorum can make up an order, so only the operator can say so.
	Lacks chain.Era
}

// Branch is one side of a fork.
type Branch struct {
	Header *chain.Header
	// Commit is of the header itself or, if that block has expired, of a descendant.
	Commit chain.Proof
}

// Height returns a height at which the branches have different blocks. They may have parted earlier.
func (e *Evidence) Height() uint64 { return min(e.Known.Header.Height, e.Other.Header.Height) }

// Hashes returns the two blocks at [Evidence.Height].
func (e *Evidence) Hashes() (known, other chain.Hash) {
	at := func(b Branch) chain.Hash {
		if b.Header.Height > e.Height() {
			return b.Header.Parent
		}
		return b.Header.Hash()
	}
	return at(e.Known), at(e.Other)
}

// Show sends a peer the commits of both branches, so that it stops too.
func (e *Evidence) Show(h host.Host, to chain.PublicKey) {
	h.Send(&wire.Quorum{Proof: e.Known.Commit}, to)
	h.Send(&wire.Quorum{Proof: e.Other.Commit}, to)
}

func (e *Evidence) Error() string {
	known, other := e.Hashes()
	return fmt.Sprintf("fork: quorums have committed both %s and %s at height %d", known, other, e.Height())
}

// Conflict reports whether two verified commits show by themselves that they are not in one chain.
func Conflict(a, b chain.Proof) bool {
	return conflict(a.Header, a.Certificate.Digest, b.Header, b.Certificate.Digest)
}

func conflict(a *chain.Header, hashA chain.Hash, b *chain.Header, hashB chain.Hash) bool {
	return a.Height == b.Height && hashA != hashB ||
		a.Height+1 == b.Height && hashA != b.Parent ||
		b.Height+1 == a.Height && hashB != a.Parent
}
