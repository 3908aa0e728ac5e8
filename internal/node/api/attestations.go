package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/attest"
)

// Attester has the node's attestations. It returns only those that it has verified.
type Attester interface {
	Held(height uint64) (_ chain.Attestation, found bool)
	Await(ctx context.Context, height uint64) (chain.Attestation, error)
	Endorsed() attest.Endorsed
}

// getEndorsements needs no block, since each proves itself.
func (s *server) getEndorsements(w http.ResponseWriter, _ *http.Request) error {
	answer := client.Endorsements{Complete: []client.Endorsement{}, Awaited: []client.AwaitedEndorsement{}}
	if s.Attester == nil {
		return writeJSON(w, answer)
	}
	endorsed := s.Attester.Endorsed()
	for _, e := range endorsed.Complete {
		answer.Complete = append(answer.Complete, client.NewEndorsement(e))
	}
	for _, awaited := range endorsed.Awaited {
		answer.Awaited = append(answer.Awaited, client.AwaitedEndorsement(awaited))
	}
	return writeJSON(w, answer)
}

func (s *server) getAttestation(w http.ResponseWriter, r *http.Request) error {
	height, err := parseHeight(r.PathValue("height"))
	if err != nil {
		return err
	}
	if err := s.awaitHeaderOf(r.Context(), height); err != nil {
		return err
	}
	a, err := s.attestation(r.Context(), height)
	if err != nil {
		return err
	}
	return writeJSON(w, client.NewAttestation(a))
}

// attestation serves that of a block which announces a charter for good.
func (s *server) attestation(ctx context.Context, height uint64) (none chain.Attestation, _ error) {
	if err := s.awaitHeader(ctx, height); err != nil {
		return none, err
	}
	if !s.Genesis.CharterAt(height).Attests() {
		return none, refuse(client.ErrNotFound, "Block %d has no attestation, and never will: too few of its validators had BLS keys, which each gets by rotating its keys.", height)
	}
	if s.Genesis.HandoverAt(height) == nil {
		if err := s.mayAnswer(ctx, inWindow(height)); err != nil {
			return none, err
		}
	}
	if a, found := s.Attester.Held(height); found {
		return a, nil
	}
	c := connectionOf(ctx)
	c.rest()
	ctx, cancel := context.WithTimeout(ctx, attest.Patience)
	defer cancel()
	a, err := s.Attester.Await(ctx, height)
	if err != nil {
		err = refuse(client.ErrUnavailable, "This node has no attestation of block %d yet. Ask again, or ask another node.", height)
	}
	return a, cmp.Or(err, c.work())
}

func (b connectorBackend) Prove(ctx context.Context, height uint64, blob chain.BlobRef) (proof chain.BlobProof, _ error) {
	a, err := b.s.attestation(ctx, height)
	if err != nil {
		return proof, err
	}
	header, err := b.s.Store.Brief(height)
	if err != nil {
		return proof, err
	}
	place, _, errPlace := b.s.Store.NewestOf(blob, height)
	path, errPath := b.s.Store.Path(height, place.Index)
	claim, _, errClaim := b.s.Genesis.Claim(header, a.Era)
	proof = chain.BlobProof{Attested: chain.Attested{Claim: claim, Signers: a.Signers, Signature: a.Signature}, Path: header.BlobPath(path)}
	return proof, cmp.Or(errPlace, errPath, errClaim, proof.Shows(blob))
}

func (b connectorBackend) Confirm(ctx context.Context) (chain.Proof, error) {
	c := connectionOf(ctx)
	c.rest()
	if err := cmp.Or(b.s.mayAnswer(ctx, asOfNow), c.work()); err != nil {
		return chain.Proof{}, err
	}
	return b.s.Store.BriefProof(b.s.Store.Bounds().Tip.Height)
}

func (b storedBlock) Era() (chain.Era, bool) {
	commit, err := b.s.Store.BriefProof(b.header.Height)
	if err != nil {
		return 0, false
	}
	return commit.Certificate.Era, true
}
