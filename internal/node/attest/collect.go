package attest

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// offer is a quorum's attestation that has yet to be judged, perhaps because its block has yet to come.
type offer struct {
	chain.Attestation
	from      *peer
	isVouched bool // The peer says that it has verified it.
}

// sum is a block's claim, and the signatures on it so far.
type sum struct {
	commit  chain.Proof
	charter *chain.Charter
	message *bls.Message
	terms   []term
	isOwn   bool // This node has collected, so the others expect the result from it.
}

type term struct {
	bls.Term
	single    chain.Attestation
	from      *peer // nil for this node's own
	isSound   bool  // It has been verified alone,
	isCleared bool  // or together with the others that are.
}

func (s *sum) signers() (signers chain.Set) {
	for _, t := range s.terms {
		signers.Join(t.single.Signers)
	}
	return signers
}

// isAbout is false for an honest peer on another branch too, so it proves nothing against a sender.
func (s *sum) isAbout(a chain.Attestation) bool {
	return a.Hash == s.commit.Certificate.Digest && a.Era == s.commit.Certificate.Era
}

func (s *sum) attestation(signers chain.Set, signature bls.Signature) chain.Attestation {
	c := s.commit.Certificate
	return chain.Attestation{Height: c.Height, Era: c.Era, Hash: c.Digest, Signers: signers, Signature: signature}
}

func (c *Config) header(height uint64) (*chain.Brief, error) {
	if ch := c.Genesis.HandoverAt(height); ch != nil {
		return ch.Link().Header, nil
	}
	return c.Blocks.Brief(height)
}

// sumOf returns nil unless the block is committed here, and its certificate can be read.
func (a *Attester) sumOf(w *want) *sum {
	if w.sum != nil || !a.hasBlock(w.height) {
		return w.sum
	}
	commit, err := a.Blocks.BriefProof(w.height)
	if ch := a.Genesis.HandoverAt(w.height); ch != nil {
		commit, err = chain.Proof{Header: ch.Link().Header.Header(), Certificate: ch.Link().Certificate}, nil
	}
	if err != nil || a.Orders.Fate(commit.Certificate.Era, w.height) == chain.GivenUp {
		return nil
	}
	if claim, ch, err := a.Genesis.Claim(commit.Header.Brief(), commit.Certificate.Era); err == nil {
		w.sum = &sum{commit: commit, charter: ch, message: a.Genesis.Message(claim)}
	}
	return w.sum
}

// sign returns this node's signature, if it is a member that has its key, and adds it to the sum.
func (a *Attester) sign(s *sum) (_ chain.Attestation, ok bool) {
	self := a.indexIn(s.charter, a.Key)
	key := s.charter.AttestingKey(self)
	if key == nil {
		return chain.Attestation{}, false
	}
	if i := slices.IndexFunc(s.terms, func(t term) bool { return t.single.Signers.Has(self) }); i >= 0 {
		return s.terms[i].single, s.terms[i].isSound
	}
	signature, err := a.Signer.Sign(s.commit, s.charter.Validators[self], s.message)
	a.warn("this validator cannot attest", err)
	own, ok := bls.NewTerm(key, signature)
	if err != nil || !ok {
		return chain.Attestation{}, false
	}
	var signers chain.Set
	signers.Add(self)
	s.terms = append(s.terms, term{Term: own, single: s.attestation(signers, signature), isSound: true})
	return s.attestation(signers, signature), true
}

func (a *Attester) onAttestations(p *peer, m *wire.Attestations) {
	if m.Need == wire.NeedPage {
		a.onPage(p, m.List)
	} else if m.Need == wire.NeedEndorsements {
		a.onEndorsements(p, m.Endorsements)
	}
	if m.Need == wire.NeedPage || len(m.List) == 0 || p.hasLied {
		return
	}
	first := m.List[0]
	w := a.wants[first.Height]
	if w == nil && m.Need == wire.NeedChecked && first.Height > a.tip && !a.isOld(first.Height) && a.mayWant(first.Height) {
		if _, isHeld := a.held(first.Height); !isHeld { // A collector has been quicker than this node's tick.
			w = a.want(first.Height, forChain)
		}
	}
	if w == nil {
		return
	}
	wasAsked := slices.Contains(w.asked, p)
	w.asked = slices.DeleteFunc(w.asked, func(other *peer) bool { return other == p && m.Need != wire.NeedSignature })
	switch isVouched := m.Need == wire.NeedChecked; {
	case m.Need == wire.NeedSignature:
		a.takeSignatures(w, p, m.List)
	case (wasAsked || isVouched) && !slices.ContainsFunc(w.offers, func(o offer) bool { return o.from == p }):
		w.offers, w.isSampled = append(w.offers, offer{first, p, isVouched}), w.isSampled || !wasAsked
	}
	a.advance(w)
}

// takeSignatures adds a member's own signature on trust. Those of an overdue block are passed on, so each is verified.
func (a *Attester) takeSignatures(w *want, p *peer, singles []chain.Attestation) {
	s, isRelayed := w.sum, a.isOverdue(w.height)
	if isRelayed {
		s = a.sumOf(w)
	}
	if s == nil || !s.isOwn && !isRelayed {
		return
	}
	known := len(s.terms)
	for _, single := range singles {
		signers := slices.Collect(single.Signers.All())
		if len(signers) != 1 || !s.isAbout(single) || s.signers().Has(signers[0]) || !isRelayed && signers[0] != a.indexIn(s.charter, p.key) {
			continue
		}
		key := s.charter.AttestingKey(signers[0])
		t, ok := bls.NewTerm(key, single.Signature)
		if !ok || key == nil || isRelayed && !bls.Verify(s.message, single.Signature, key) {
			a.distrust(p, w.height)
			break
		}
		s.terms = append(s.terms, term{Term: t, single: s.attestation(single.Signers, single.Signature), from: p, isSound: isRelayed})
	}
	a.relay(s.terms[known:], w.collectors...)
}

func (a *Attester) distrust(p *peer, height uint64) {
	if p != nil && !p.hasLied {
		p.hasLied = true
		a.Logger.Warn("a peer has sent a false attestation, and no more of its attestations are taken", "peer", p.name, "height", height)
	}
}

// advance does all that a want's facts allow, and reports whether that has ended it.
func (a *Attester) advance(w *want) bool {
	if !a.hasBlock(w.height) {
		return false
	}
	if e, found := a.judgeOffers(w); found {
		a.tell(e, w.owed...)
		a.fulfil(w, e)
		return true
	}
	a.paySignatures(w)
	total, found := a.addUp(w.sum)
	if !found {
		return false
	}
	if w.cause == forChain {
		for _, p := range a.peers {
			if a.inForce().IndexOf(p.key) >= 0 {
				w.askers = including(w.askers, p)
			}
		}
	}
	a.fulfil(w, attestdir.Entry{Attestation: total, Checked: true})
	return true
}

// judgeOffers returns the first that will do. What the slot holds counts as one.
func (a *Attester) judgeOffers(w *want) (_ attestdir.Entry, found bool) {
	isStrict := w.isStrict || w.isSampled || len(w.owed) > 0
	if e, isHeld := a.held(w.height); isHeld {
		if e.Checked = e.Checked || isStrict && a.isValid(w, offer{Attestation: e.Attestation}); e.Checked || !isStrict {
			return e, true
		}
		a.warn("cannot delete a false attestation", a.Slots.Clear(w.height))
		a.dispute(w, e.Attestation)
	}
	offers := w.offers
	w.offers = nil
	for _, o := range offers {
		switch {
		case o.from.hasLied || a.Orders.Fate(o.Era, o.Height) == chain.GivenUp:
		case !isStrict:
			return attestdir.Entry{Attestation: o.Attestation}, true
		case a.trusts(w, o):
			o.from.trusted = o.Attestation
			return attestdir.Entry{Attestation: o.Attestation}, true
		case a.isValid(w, o):
			return attestdir.Entry{Attestation: o.Attestation, Checked: true}, true
		case o.from.hasLied || !o.isVouched: // No peer can repeat either unasked.
			a.dispute(w, o.Attestation)
		}
	}
	return attestdir.Entry{}, false
}

// isValid needs only the header, so it also serves for a block whose certificate is lost.
func (a *Attester) isValid(w *want, o offer) bool {
	header, err := a.header(w.height)
	if err != nil || header.Hash() != o.Hash {
		return false
	}
	claim, ch, err := a.Genesis.Claim(header, o.Era)
	if err != nil {
		return false
	}
	if s := w.sum; s != nil && s.isAbout(o.Attestation) {
		err = ch.VerifyQuorum(s.message, o.Attestation)
	} else {
		err = ch.VerifyQuorum(a.Genesis.Message(claim), o.Attestation)
	}
	if err != nil && o.isVouched {
		a.distrust(o.from, w.height)
	}
	return err == nil
}

// addUp returns the attestation once a quorum's signatures are here. It verifies only their sum, and looks for false ones if that fails.
func (a *Attester) addUp(s *sum) (_ chain.Attestation, found bool) {
	for s != nil && s.charter.IsQuorum(s.charter.Power(s.signers())) {
		terms := make([]bls.Term, len(s.terms))
		for i, t := range s.terms {
			terms[i] = t.Term
		}
		if signature, valid := bls.Sum(s.message, terms); valid {
			return s.attestation(s.signers(), signature), true
		}
		first := max(0, slices.IndexFunc(s.terms, func(t term) bool { return !t.isCleared }))
		for _, i := range slices.Backward(bls.FindFalse(s.message, terms[first:])) {
			a.distrust(s.terms[first+i].from, s.commit.Header.Height)
			s.terms = slices.Delete(s.terms, first+i, first+i+1)
		}
		for i := range s.terms {
			s.terms[i].isCleared = true
		}
	}
	return chain.Attestation{}, false
}
