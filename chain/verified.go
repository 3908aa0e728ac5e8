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
func (ch *Charter) Authenticate(s Statement) (Verified, error) {
	if err := ch.VerifyStatement(s); err != nil {
		return Verified{}, err
	}
	return Verified{s}, nil
}

// AuthenticateAll is [Charter.Authenticate] for many statements, and much faster while all are genuine.
// The result has the zero Verified in the place of each that is not.
func (ch *Charter) AuthenticateAll(statements []Statement) []Verified {
	verified := make([]Verified, len(statements))
	genuine := len(statements) > 1 && ch.verifyTogether(statements)
	for i, s := range statements {
		if genuine || ch.VerifyStatement(s) == nil {
			verified[i] = Verified{s}
		}
	}
	return verified
}

// IsZero reports whether v holds nothing.
func (v Verified) IsZero() bool { return v.statement.Step == 0 }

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
func (ch *Charter) Assemble(h *Header, votes []Verified) (Certified, error) {
	if len(votes) == 0 {
		return Certified{}, errors.New("a certificate needs votes")
	}
	c := &Certificate{Position: votes[0].statement.Position, Era: votes[0].statement.Era, Digest: votes[0].statement.Digest}
	for i, v := range votes {
		vote := v.statement
		if vote.Position != c.Position || vote.Era != c.Era || vote.Digest != c.Digest || i > 0 && vote.Signer <= votes[i-1].statement.Signer {
			return Certified{}, fmt.Errorf("the votes for %s are not alike, or not in order", c.Position)
		}
		c.Add(vote.Signer, vote.Signature)
	}
	if !ch.IsQuorum(ch.Power(c.Signers)) {
		return Certified{}, fmt.Errorf("the votes for %s are no quorum", c.Position)
	}
	proof := Proof{h, c}
	if err := proof.checkShape(); err != nil {
		return Certified{}, err
	}
	ch.noteReach(Certified{proof})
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

// SealDigest returns what a proposer signs to propose a header. With nothing else in the seal that
// is the header's hash. Otherwise it also covers the attached certificate's round,
// so that whoever passes the seal on cannot remove or replace it, for which validators would refuse the header.
func SealDigest(h *Header, attached *Certificate) Hash {
	hash := h.Hash()
	if attached == nil {
		return hash
	}
	claim := slices.Concat([]byte("barge/1/seal\x00"), hash[:], []byte{byte(attached.Step)})
	return Sum(binary.BigEndian.AppendUint32(claim, uint32(attached.Round)))
}

// Proposal is a header that a round's proposer has sealed. It is fresh, which means built by that proposer
// in that round, or has a polka from an earlier round, or is carried over from an earlier era: see [Proposal.IsCarried].
type Proposal struct {
	seal        Verified
	header      *Header
	hash        Hash
	polka       Polka
	isCarried   bool
	parentRound int
}

// VerifyProposal checks a seal against the validator whose turn its round is. It does not judge the header's contents.
// The attached certificate is the polka of an older header, or the commit of a fresh header's parent, or nil.
func (ch *Charter) VerifyProposal(proposer int, seal Statement, h *Header, attached *Certificate) (Proposal, error) {
	again := attached != nil && attached.Step == Prevote
	isCarried := again && attached.Era < seal.Era
	switch {
	case seal.Step != Seal || seal.Signer != proposer:
		return Proposal{}, errors.New("a proposal is not sealed by its round's proposer")
	case h.Height != seal.Height || seal.Digest != SealDigest(h, attached):
		return Proposal{}, errors.New("a seal is not about its header")
	case !again && (h.Round != seal.Round || h.Proposer != proposer):
		return Proposal{}, errors.New("a header from another round or proposer is proposed without a polka")
	case isCarried && h.Round > seal.Round:
		return Proposal{}, errors.New("a header is carried over into a round in which it could have no certificate")
	case again && !isCarried && attached.Round >= seal.Round:
		return Proposal{}, errors.New("a header is proposed again with a polka that is not from an earlier round")
	case again && attached.Era > seal.Era:
		return Proposal{}, errors.New("a header is proposed again with a polka of a later era")
	case !again && attached != nil && (attached.Step != Precommit || attached.Height+1 != h.Height || attached.Digest != h.Parent):
		return Proposal{}, errors.New("a fresh header comes with a certificate that is not its parent's commit")
	case !again && attached != nil && h.Height == ch.From:
		return Proposal{}, errors.New("the first header of a charter comes with its parent's commit")
	}
	p := Proposal{header: h, hash: h.Hash(), isCarried: isCarried, parentRound: NoRound}
	var err error
	switch p.seal, err = ch.Authenticate(seal); {
	case err != nil:
	case isCarried:
		_, err = ch.CertifyPolka(Proof{h, attached})
	case again:
		p.polka, err = ch.CertifyPolka(Proof{h, attached})
	case attached != nil:
		p.parentRound, err = attached.Round, ch.VerifyCertificate(attached)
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

// IsCarried reports whether the header comes with a polka of an earlier era. That releases no lock, so [Proposal.Polka]
// is zero. Validators prevote for it only if their order names it in [Annex.Carried].
func (p Proposal) IsCarried() bool { return p.isCarried }

// ParentRound returns a round in which the parent was committed, if the proposer has proved one, and otherwise NoRound.
func (p Proposal) ParentRound() int { return p.parentRound }
