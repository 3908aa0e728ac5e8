package attest

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// Signer has a validator's BLS keys. An attestation says only what a certificate already proves, so it needs no record.
type Signer interface {
	// Sign signs the message of a commit's claim as a member of its charter.
	Sign(commit chain.Proof, as chain.Member, m *bls.Message) (bls.Signature, error)
}

// Keys is a [Signer] in this process. It finds a voting key each time, so one that has been erased signs no more.
type Keys func(voting chain.PublicKey) (chain.PrivateKey, error)

// Sign implements [Signer].
func (find Keys) Sign(_ chain.Proof, as chain.Member, m *bls.Message) (bls.Signature, error) {
	key, err := find(as.VotingKey)
	if err != nil {
		return bls.Signature{}, err
	}
	return key.BLS().Sign(m), nil
}

// Request is what a [Remote] asks of a [Server].
type Request struct {
	// Links are encodings of the charters that the server lacks, and Handover that of the [chain.Attestation] that it has asked for.
	Links    [][]byte
	Handover []byte
	// Header, a [chain.Brief], and Certificate are the commit that is to be attested.
	Header, Certificate []byte
	// Order, if not nil, is to be endorsed instead, for a voting key.
	Order  *chain.Order
	Voting chain.PublicKey
}

// Reply answers it.
type Reply struct {
	Signature bls.Signature
	Refusal   string
	// Newest is the number of the newest charter that the server knows, and Lacks that of the first whose hand-over it does not have, or zero.
	Newest, Lacks uint64
}

// Remote is a [Signer] in another process.
type Remote struct {
	Genesis   *chain.Genesis
	Handovers attestdir.Handovers
	Call      func(*Request) (*Reply, error)
	last      Reply
}

// Sign implements [Signer].
func (r *Remote) Sign(commit chain.Proof, _ chain.Member, _ *bls.Message) (bls.Signature, error) {
	return r.ask(&Request{Header: commit.Header.Brief().Append(nil), Certificate: commit.Certificate.Append(nil)})
}

func (r *Remote) ask(request *Request) (bls.Signature, error) {
	for _, link := range r.Genesis.LinksAfter(r.last.Newest, wire.MaxLinks, wire.MaxLinkBytes) {
		request.Links = append(request.Links, link.Append(nil))
	}
	if ch := r.Genesis.CharterNumbered(r.last.Lacks); ch != nil && ch.HasHandover() {
		if handover, found := r.Handovers.Get(ch); found {
			request.Handover = handover.Append(nil)
		}
	}
	reply, err := r.Call(request)
	if err != nil {
		return bls.Signature{}, err
	}
	if r.last = *reply; reply.Refusal != "" {
		return bls.Signature{}, fmt.Errorf("its signer refuses: %s", reply.Refusal)
	}
	return reply.Signature, nil
}

// Server attests for a node that it does not trust, and so only what a certificate shows to be committed.
// It keeps the hand-overs that it is shown, since it may erase no key before. It is safe for concurrent use.
type Server struct {
	Genesis   *chain.Genesis
	Name      string // of the validator
	Keys      Keys
	Handovers attestdir.Handovers
	// Outlived, if not nil, sees each committed header of a charter that does not have the validator.
	Outlived func(*chain.Brief)
	// Leave is [LocalEndorser.Leave]. Whoever calls Serve must first have shown a request's order to the signer of votes.
	Leave func(chain.Order) error

	mu   sync.Mutex
	kept *chain.Charter // It has every hand-over up to this one.
}

// Serve answers a request.
func (s *Server) Serve(r *Request) *Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, encoded := range r.Links {
		if link, err := chain.DecodeLink(encoded); err == nil {
			_, _ = s.Genesis.Learn(link) // If the commit needs it, that is refused.
		}
	}
	reply := &Reply{Newest: s.Genesis.NewestCharter().Number, Lacks: s.takeHandover(r.Handover)}
	var err error
	if reply.Signature, err = s.sign(r); err != nil {
		reply.Refusal = err.Error()
	}
	return reply
}

func (s *Server) takeHandover(encoded []byte) (lacks uint64) {
	if s.kept == nil || s.Genesis.CharterNumbered(s.kept.Number) != s.kept {
		s.kept = s.Genesis.CharterNumbered(0)
	}
	for ch := s.kept.Successor(); ch != nil; s.kept, ch = ch, ch.Successor() {
		if !s.Handovers.Lacks(ch) {
			continue
		}
		handover, err := chain.DecodeAttestation(encoded)
		if err == nil {
			_, err = s.Genesis.VerifyAttestation(ch.Link().Header, handover)
		}
		if err != nil || s.Handovers.Keep(ch, handover) != nil {
			return ch.Number
		}
	}
	return 0
}

func (s *Server) sign(r *Request) (none bls.Signature, _ error) {
	if r.Order != nil {
		return LocalEndorser{s.Genesis, s.Keys, s.Leave}.Endorse(*r.Order, r.Voting)
	}
	header, errHeader := chain.DecodeBrief(r.Header)
	certificate, err := chain.DecodeCertificate(r.Certificate)
	if err := cmp.Or(errHeader, err); err != nil {
		return none, err
	}
	commit := chain.Proof{Header: header.Header(), Certificate: certificate}
	if _, err := s.Genesis.CertifyCommit(commit); err != nil {
		return none, fmt.Errorf("the commit that it was shown is false: %w", err)
	}
	claim, ch, err := s.Genesis.Claim(header, certificate.Era)
	if err != nil {
		return none, err
	}
	self := ch.IndexOfName(s.Name)
	if self < 0 {
		if s.Outlived != nil {
			s.Outlived(header)
		}
		return none, errors.New("its validator is no member of that block's charter")
	}
	return s.Keys.Sign(commit, ch.Validators[self], s.Genesis.Message(claim))
}
