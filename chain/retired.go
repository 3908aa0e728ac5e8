package chain

import (
	"cmp"
	"fmt"
)

// Once a later charter has begun, nothing is assumed of a charter's keys: they could certify any block for its heights.
// Such a block counts only as an ancestor of one that the charter in force has certified. See [Landmarks].

// CharterBegun returns the latest charter of which g has verified a commit. A link is one, of the charter before its own.
func (g *Genesis) CharterBegun() *Charter {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.begun()
}

func (h *history) begun() *Charter {
	newest := h.charters[len(h.charters)-1]
	if newest.Number == 0 || !h.beginning.IsZero() && h.beginning.Header().Charter.InForce == newest.ID {
		return newest
	}
	return newest.previous
}

// IsRetired reports whether a later charter than that of a height has a commit.
func (g *Genesis) IsRetired(height uint64) bool { return height > 0 && height < g.CharterBegun().From }

// Beginning returns a commit of the newest charter, or the zero value if that is the first or is not known to have begun.
// A checkpoint is the links and this. Whoever has learned the links gives it to [Genesis.CertifyCommit].
func (g *Genesis) Beginning() Certified {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.beginning
}

// noteReach takes any certificate of ch that has been verified.
func (ch *Charter) noteReach(c Certified) {
	if c.Certificate().Step != Precommit {
		return
	}
	h := ch.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.orders.Fate(c.Certificate().Era, c.Header().Height) == GivenUp {
		return
	}
	if ch.Reach(c.Header().Height); ch == h.charters[len(h.charters)-1] && ch != h.begun() {
		h.beginning = Certified{Proof{c.Header().Brief().Header(), c.Certificate()}}
	}
}

// AppendBrief adds the encoding of p to b, without its lists of blobs:
//
//	length u32 | brief header | length u32 | certificate
func (p Proof) AppendBrief(b []byte) []byte {
	return appendParts(b, p.Header.Brief().Append(nil), p.Certificate.Append(nil))
}

// DecodeBriefProof is the inverse of [Proof.AppendBrief]. The result does not refer to data.
func DecodeBriefProof(data []byte) (Proof, error) {
	parts, err := decodeParts(data, "proof", 2)
	if err != nil {
		return Proof{}, err
	}
	header, errHeader := DecodeBrief(parts[0])
	certificate, errCertificate := DecodeCertificate(parts[1])
	if err := cmp.Or(errHeader, errCertificate); err != nil {
		return Proof{}, fmt.Errorf("%w proof: %w", ErrMalformed, err)
	}
	return Proof{header.Header(), certificate}, nil
}
