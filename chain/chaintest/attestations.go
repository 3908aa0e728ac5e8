package chaintest

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
)

// WithBLSKeys is an adjustment for [New]. It is not the default, because it costs a millisecond for each validator.
func WithBLSKeys(p *chain.Params) {
	for i, v := range p.Validators {
		key := Key(v.Name).BLS()
		p.Validators[i].BLSKey, p.Validators[i].BLSProof = key.Public(), key.Prove(nil)
	}
}

// Attester is [Newcomer] with a BLS key.
func Attester(name string) chain.Member {
	v := Newcomer(name)
	v.BLSKey = Key(name).BLS().Public()
	return v
}

// Attest has just enough validators, from the first on, attest h.
func (n *Network) Attest(h *chain.Header) chain.Attested {
	claim, _, err := n.Claim(h.Brief(), n.Era)
	return n.SignClaim(must(claim, err), n.leastQuorum())
}

// SignClaim has any validators sign any claim.
func (n *Network) SignClaim(c chain.Claim, signers chain.Set) chain.Attested {
	return chain.Attested{Claim: c, Signers: signers, Signature: n.SignBLS(n.Message(c), signers)}
}

// SignBLS has any validators sign any message.
func (n *Network) SignBLS(message *bls.Message, signers chain.Set) bls.Signature {
	var terms []bls.Term
	for i := range signers.All() {
		key, _ := n.Keys[i].BLS().Public().Expand()
		term, _ := bls.NewTerm(key, n.Keys[i].BLS().Sign(message))
		terms = append(terms, term)
	}
	sum, _ := bls.Sum(message, terms)
	return sum
}

// BlobProof returns that of the blob at an index of h.
func (n *Network) BlobProof(h *chain.Header, index int) chain.BlobProof {
	return chain.BlobProof{Attested: n.Attest(h), Path: h.Brief().BlobPath(h.Paths().Of(index))}
}

// Rows builds the child of parent that has some blobs in rows of a length, and skips those at some positions. It also returns the path of every position.
func (n *Network) Rows(parent chain.Anchor, ns chain.Namespace, blobs []chain.Blob, length int, skips chain.Set) (*chain.Header, []chain.Path) {
	var rows []*chain.Row
	for start := 0; start < len(blobs); start += length {
		var refs []chain.BlobRef
		for _, blob := range blobs[start:min(start+length, len(blobs))] {
			refs = append(refs, blob.Ref(ns))
		}
		rows = append(rows, chain.NewRow(refs, blobs[start:start+len(refs)], nil))
	}
	draft := *n.Header(parent, ns)
	draft.SetRows(rows, nil)
	all, paths := draft.Paths(), make([]chain.Path, len(blobs))
	for i := range paths {
		paths[i] = all.Of(i)
	}
	draft.SetRows(rows, skips)
	return n.Extend(parent, draft), paths
}

// Endorse has just enough validators, from the first on, endorse an order.
func (n *Network) Endorse(o chain.Order) chain.Endorsement {
	signers := n.leastQuorum()
	return chain.Endorsement{Era: o.Era, Order: o.ID(), Charter: n.Number, CharterID: n.ID, Signers: signers, Signature: n.SignBLS(n.EndorsementOf(o.ID()), signers)}
}

func (n *Network) leastQuorum() (signers chain.Set) {
	for i := 0; !n.IsQuorum(n.Power(signers)); i++ {
		signers.Add(i)
	}
	return signers
}
