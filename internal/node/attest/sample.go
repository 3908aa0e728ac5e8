package attest

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
)

// To verify a sum costs more than to sign, and most are never read. So a validator verifies only a secret sample of the
// proposers' sums as they come, and the others when they are first read. One that finds a false sum collects at once.
// Its question has all the others verify theirs, so they learn of the liar too.

// checkersPerBlock is how many validators verify a sum, on average. With a third of them
// faulty, a false one escapes all honest samples less than once in 200 times, until it is read.
const checkersPerBlock = 8

// samples reports whether this validator is one of a block's checkers.
func (a *Attester) samples(height uint64) bool {
	lot := draw(a.Secret, height)
	return binary.BigEndian.Uint64(lot[:])%uint64(len(a.Genesis.CharterAt(height).Validators)) < checkersPerBlock
}

// trusts reports whether an offer is the proposer's own, and need not be verified yet.
func (a *Attester) trusts(w *want, o offer) bool {
	if w.isStrict || len(w.owed) > 0 || w.isDisputed || !o.isVouched || !a.isValidator() || a.samples(w.height) {
		return false
	}
	header, err := a.header(w.height)
	return err == nil && header.Hash() == o.Hash && header.Proposer == a.indexIn(a.Genesis.CharterAt(w.height), o.from.key)
}

// dispute notes that an attestation has failed its check. If a collector has asked for this node's signature, that one is already at work.
func (a *Attester) dispute(w *want, failed chain.Attestation) {
	w.isDisputed = len(w.owed) == 0
	for _, p := range a.peers {
		if p.trusted.Height == failed.Height {
			a.isValid(w, offer{p.trusted, p, true}) // That distrusts the peer, unless only the branch has changed.
		}
	}
}

// settleDispute has a validator collect out of its turn, since those whose turn it is may be content with a false sum.
func (a *Attester) settleDispute(w *want) {
	if w.isDisputed && w.cause == forChain && a.isValidator() && a.afford(collectionCost) {
		w.isDisputed = false
		a.collect(w)
	}
}
