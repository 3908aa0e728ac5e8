package chain

import (
	"errors"
	"fmt"
	"slices"
)

// Certificate is a quorum of equal votes for a header. One of prevotes, a
// polka, lets validators lock the header. One of precommits commits it.
type Certificate struct {
	Position
	Era        Era
	Digest     Hash
	Signers    Set
	Signatures []Signature // in the order of Signers
}

// Votes returns the statements that c is made of. c must have been verified.
func (c *Certificate) Votes() []Statement {
	votes := make([]Statement, 0, len(c.Signatures))
	for signer := range c.Signers.All() {
		votes = append(votes, Statement{c.Position, c.Era, c.Digest, signer, c.Signatures[len(votes)]})
	}
	return votes
}

// Add puts in the signature of a validator that c lacks.
func (c *Certificate) Add(signer int, signature Signature) {
	c.Signatures = slices.Insert(c.Signatures, c.Signers.countBelow(signer), signature)
	c.Signers.Add(signer)
}

// Overrules reports whether c was made under an order that came after another certificate.
func (c *Certificate) Overrules(other *Certificate) bool {
	return other != nil && c.Era > other.Era
}

// Append adds c's encoding to b:
//
//	height u64 | round u32 | step u8 | 0 u8 | era | digest 32 | length u8 | signers | signatures, 64 each
//
// The era is as in [Statement.Append].
func (c *Certificate) Append(b []byte) []byte {
	b = c.Signers.append(appendClaim(b, c.Position, c.Era, c.Digest))
	for _, sig := range c.Signatures {
		b = append(b, sig[:]...)
	}
	return b
}

// DecodeCertificate is the inverse of [Certificate.Append]. The result does not refer to data.
func DecodeCertificate(data []byte) (*Certificate, error) {
	return decode(data, "certificate", func(r *reader) *Certificate {
		at, era := r.position()
		c := &Certificate{Position: at, Era: era, Digest: r.hash(), Signers: r.set()}
		c.Signatures = readList(r, c.Signers.Len(), (*reader).signature)
		return c
	})
}

// Proof claims that a quorum voted for a header. [Genesis.Certify] checks it.
type Proof struct {
	Header      *Header
	Certificate *Certificate
}

// Certified is a [Proof] that has been verified. The zero value holds nothing.
type Certified struct{ proof Proof }

// Certify checks that a quorum of its height's charter voted for p's header. Every signature must
// verify, needed or not, so a certificate cannot carry junk. That is no proof of a block for which [Genesis.IsRetired] holds.
func (g *Genesis) Certify(p Proof) (Certified, error) {
	if err := p.checkShape(); err != nil {
		return Certified{}, err
	}
	ch, err := g.CharterNamed(p.Header.Height, p.Header.Charter)
	if err == nil {
		err = ch.VerifyCertificate(p.Certificate)
	}
	if err != nil {
		return Certified{}, err
	}
	if ch.noteReach(Certified{p}); p.Certificate.Step == Precommit {
		g.NoteCommit(Certified{p})
	}
	return Certified{p}, nil
}

// VerifyCertificate checks that c is a quorum of valid signatures of ch. It does not check that ch governs c's height.
func (ch *Charter) VerifyCertificate(c *Certificate) error {
	if c.Signers.Len() != len(c.Signatures) || !ch.IsQuorum(ch.Power(c.Signers)) {
		return fmt.Errorf("the certificate for %s lacks a quorum", c.Position)
	}
	votes := c.Votes()
	if votes[len(votes)-1].Signer >= len(ch.keys) {
		return fmt.Errorf("the certificate for %s names a stranger", c.Position)
	}
	if !ch.verifyTogether(votes) {
		return fmt.Errorf("%w in the certificate for %s", ErrSignature, c.Position)
	}
	return nil
}

// checkShape checks that a proof's certificate is about its header.
func (p Proof) checkShape() error {
	switch h, c := p.Header, p.Certificate; {
	case h == nil || c == nil:
		return errors.New("a proof needs a header and a certificate")
	case !c.Step.IsVote() || c.Height != h.Height || c.Round < h.Round || c.Digest != h.Hash():
		return fmt.Errorf("the certificate is not about header %d", h.Height)
	}
	return nil
}

// CertifyCommit is [Genesis.Certify] for a proof that must be of precommits.
func (g *Genesis) CertifyCommit(p Proof) (Certified, error) {
	if p.Certificate != nil && p.Certificate.Step != Precommit {
		return Certified{}, errNotCommitted
	}
	return g.Certify(p)
}

var errNotCommitted = errors.New("only a certificate of precommits commits a block")

// IsZero reports whether c holds nothing.
func (c Certified) IsZero() bool { return c.proof.Header == nil }

// Header returns the header that the quorum voted for.
func (c Certified) Header() *Header { return c.proof.Header }

// Certificate returns the quorum's votes.
func (c Certified) Certificate() *Certificate { return c.proof.Certificate }

// Hash returns the header's hash.
func (c Certified) Hash() Hash {
	if c.IsIndirect() {
		return c.Header().Hash()
	}
	return c.proof.Certificate.Digest
}

// Parent proves a header by the hash that a committed one names. It is for
// readers of a block whose own certificate is lost: no node commits or passes on the result.
func (c Certified) Parent(h *Header) (Certified, error) {
	if c.IsZero() || c.Certificate().Step != Precommit {
		return Certified{}, errNotCommitted
	}
	if c.Header().Parent != h.Hash() {
		return Certified{}, fmt.Errorf("header %d is not the parent of block %d", h.Height, c.Header().Height)
	}
	return Certified{Proof{h, c.Certificate()}}, nil
}

// With returns c with another form of its header: the [Brief], or one that [Brief.Complete] has checked.
func (c Certified) With(h *Header) (Certified, error) {
	if c.IsZero() || c.Hash() != h.Hash() {
		return Certified{}, fmt.Errorf("header %d is not the one that was certified", h.Height)
	}
	return Certified{Proof{h, c.Certificate()}}, nil
}

// IsIndirect reports whether c comes from [Certified.Parent], so that its certificate is that of a later block.
func (c Certified) IsIndirect() bool { return c.proof.Certificate.Height != c.proof.Header.Height }

// Proof returns what was verified, to pass on.
func (c Certified) Proof() Proof { return c.proof }

// Block is a committed header with all of its blobs. The store accepts nothing
// else, and only [Certified.Fill] makes one, so no path can commit without both.
type Block struct {
	Certified
	blobs []Blob
}

// Fill checks blobs against the commitments of a committed header.
func (c Certified) Fill(blobs []Blob) (Block, error) {
	if c.IsZero() || c.Certificate().Step != Precommit || c.IsIndirect() {
		return Block{}, errNotCommitted
	}
	h := c.Header()
	if h.IsBrief() {
		return Block{}, fmt.Errorf("header %d does not list its blobs", h.Height)
	}
	if len(blobs) != len(h.Blobs) {
		return Block{}, fmt.Errorf("block %d has %d blobs, not %d", h.Height, len(h.Blobs), len(blobs))
	}
	for i, ref := range h.Blobs {
		if !ref.Matches(blobs[i]) {
			return Block{}, fmt.Errorf("blob %d of block %d does not match its commitment", i, h.Height)
		}
	}
	return Block{c, blobs}, nil
}

// Blobs returns the block's blobs in the header's order.
func (b Block) Blobs() []Blob { return b.blobs }
