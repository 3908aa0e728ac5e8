package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The types in this file carry proofs, as [Certified] does. Only verification
// can make one, so code that takes one cannot forget to check a signature.

// Verified is a [Statement] whose signature has been checked.
type Verified struct{ statement Statement }

// Authenticate checks that s was signed by the validator that it names.
func (g *Genesis) Authenticate(s Statement) (Verified, error) {
	if err := g.VerifyStatement(s); err != nil {
		return Verified{}, err
	}
	return Verified{s}, nil
}

// Statement returns what was signed. Its Step is zero for the zero Verified.
func (v Verified) Statement() Statement { return v.statement }

// Votes returns the votes that c's certificate is made of.
func (c Certified) Votes() []Verified {
	votes := make([]Verified, 0, len(c.Certificate().Signatures))
	for _, vote := range c.Certificate().Votes() {
		votes = append(votes, Verified{vote})
	}
	return votes
}

// Assemble certifies a header with votes that were verified one by one, so it
// checks no signature again. They must be in the order of their signers.
func (g *Genesis) Assemble(h *Header, votes []Verified) (Certified, error) {
	if len(votes) == 0 {
		return Certified{}, errors.New("a certificate needs votes")
	}
	c := &Certificate{Position: votes[0].statement.Position, Digest: votes[0].statement.Digest}
	for i, v := range votes {
		vote := v.statement
		if vote.Position != c.Position || vote.Digest != c.Digest || i > 0 && vote.Signer <= votes[i-1].statement.Signer {
			return Certified{}, fmt.Errorf("the votes for %s are not alike, or not in order", c.Position)
		}
		c.Signers.Add(vote.Signer)
		c.Signatures = append(c.Signatures, vote.Signature)
	}
	proof := Proof{h, c}
	if err := g.checkShape(proof); err != nil {
		return Certified{}, err
	}
	return Certified{proof}, nil
}

// Polka is a header with a verified quorum of prevotes. The zero value holds nothing.
type Polka struct{ certified Certified }

// CertifyPolka is [Genesis.Certify] for a proof that must be of prevotes.
func (g *Genesis) CertifyPolka(p Proof) (Polka, error) {
	c, err := g.Certify(p)
	if err != nil {
		return Polka{}, err
	}
	return c.Polka()
}

// Polka returns c as a polka, if it is made of prevotes.
func (c Certified) Polka() (Polka, error) {
	if c.IsZero() || c.Certificate().Step != Prevote {
		return Polka{}, errors.New("only a certificate of prevotes is a polka")
	}
	return Polka{c}, nil
}

// NoRound stands for the round of a polka or a lock where there is none.
const NoRound = -1

// IsZero reports whether p holds nothing.
func (p Polka) IsZero() bool { return p.certified.IsZero() }

// Round returns the round of the prevotes, or NoRound for the zero Polka.
func (p Polka) Round() int {
	if p.IsZero() {
		return NoRound
	}
	return p.certified.Certificate().Round
}

// Header returns the header that the quorum prevoted for, or nil for the zero Polka.
func (p Polka) Header() *Header { return p.certified.Header() }

// Hash returns the header's hash.
func (p Polka) Hash() Hash { return p.certified.Hash() }

// Votes returns the prevotes.
func (p Polka) Votes() []Verified { return p.certified.Votes() }

// Proof returns what was verified, to pass on.
func (p Polka) Proof() Proof { return p.certified.Proof() }

// SealDigest returns what a proposer signs to propose a header. For a fresh
// header, which has no polka, that is its hash. For an older one it also covers
// the polka's round, so that whoever passes the seal on cannot put an earlier
// polka in its place, which locked validators would refuse.
func SealDigest(h *Header, polka *Certificate) Hash {
	hash := h.Hash()
	if polka == nil {
		return hash
	}
	return Sum(binary.BigEndian.AppendUint32(slices.Concat([]byte("barge/1/again\x00"), hash[:]), uint32(polka.Round)))
}

// Proposal is a header that a round's proposer has sealed. It is either fresh,
// which means built by that proposer in that round, or has a polka from an earlier round.
type Proposal struct {
	seal   Verified
	header *Header
	hash   Hash
	polka  Polka
}

// VerifyProposal checks a seal against the validator whose turn its round is.
// The polka is nil for a fresh header. It does not judge the header's contents.
func (g *Genesis) VerifyProposal(proposer int, seal Statement, h *Header, polka *Certificate) (Proposal, error) {
	switch {
	case seal.Step != Seal || seal.Signer != proposer:
		return Proposal{}, errors.New("a proposal is not sealed by its round's proposer")
	case h.Height != seal.Height || seal.Digest != SealDigest(h, polka):
		return Proposal{}, errors.New("a seal is not about its header")
	case polka == nil && (h.Round != seal.Round || h.Proposer != proposer):
		return Proposal{}, errors.New("a header from another round or proposer is proposed without a polka")
	case polka != nil && polka.Round >= seal.Round:
		return Proposal{}, errors.New("a header is proposed again with a polka that is not from an earlier round")
	}
	p := Proposal{header: h, hash: h.Hash()}
	var err error
	if p.seal, err = g.Authenticate(seal); err == nil && polka != nil {
		p.polka, err = g.CertifyPolka(Proof{h, polka})
	}
	if err != nil {
		return Proposal{}, err
	}
	return p, nil
}

// IsZero reports whether p holds nothing.
func (p Proposal) IsZero() bool { return p.header == nil }

// Seal returns the proposer's statement.
func (p Proposal) Seal() Verified { return p.seal }

// Header returns the header that is proposed.
func (p Proposal) Header() *Header { return p.header }

// Hash returns the header's hash, which is what validators vote on.
func (p Proposal) Hash() Hash { return p.hash }

// Polka returns why the header is proposed again. It is zero for a fresh header.
func (p Proposal) Polka() Polka { return p.polka }
