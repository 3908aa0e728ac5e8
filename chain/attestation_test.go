package chain_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAGenesisCommitsToItsBLSKeys(t *testing.T) {
	n := chaintest.New(4, chaintest.WithBLSKeys)
	file, _ := json.Marshal(n.Genesis)
	if g, err := chain.ParseGenesis(file); err != nil || g.Hash() != n.Genesis.Hash() || g.CheckPossession() != nil || !g.CharterAt(1).Attests() {
		t.Fatalf("it does not come back from %s: %v", file, err)
	}
	rogue := chaintest.New(4, chaintest.WithBLSKeys, func(p *chain.Params) { p.Validators[2].BLSKey = chaintest.Attester("other").BLSKey })
	if err := rogue.CheckPossession(); !errors.Is(err, bls.ErrPossession) || rogue.Genesis.Hash() == n.Genesis.Hash() {
		t.Errorf("a key without its proof: %v", err)
	}
	if file, _ := json.Marshal(chaintest.New(4).Genesis); strings.Contains(string(file), "bls") {
		t.Errorf("a genesis without such keys is %s", file)
	}
}

func TestAChainThatAttestsTakesOnlyProvedBLSKeys(t *testing.T) {
	// The last validator is from before attestations.
	n := chaintest.New(4, chaintest.WithBLSKeys, func(p *chain.Params) { p.Validators[3].BLSKey = bls.PublicKey{} })
	add := func(key bls.PublicKey) func(*chain.Motion) {
		return func(m *chain.Motion) {
			m.Validators = append(m.Validators, chaintest.Newcomer("new"))
			m.Validators[4].BLSKey = key
		}
	}
	for refusal, edit := range map[string]func(*chain.Motion){
		"<nil>":               add(chaintest.Attester("new").BLSKey),
		"proof of possession": add(chaintest.Attester("other").BLSKey),
		"listed twice":        add(n.Validators[0].BLSKey),
		"needs a BLS key":     add(bls.PublicKey{}),
		"must stay a quorum":  func(m *chain.Motion) { m.Validators = m.Validators[1:] },
	} {
		at, tip := occasion(n, 10)
		draft := n.Propose(0)
		edit(&draft)
		if _, err := n.Judge(n.Approved(draft, tip), at); !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("want %s, got %v", refusal, err)
		}
	}
}

func TestWhatAnAttestationMustBe(t *testing.T) {
	n := chaintest.New(7, chaintest.WithBLSKeys, func(p *chain.Params) { p.Validators[6].BLSKey = bls.PublicKey{} })
	elsewhere := chaintest.New(7, chaintest.WithBLSKeys, func(p *chain.Params) { p.ChainID = "other" })
	h := n.Header(n.Anchor(), "a", chaintest.Blob([]byte("blob")))
	genuine := n.Attest(h)
	decoded, err := chain.DecodeAttestation(genuine.Attestation().Append(nil))
	if got, refused := n.VerifyAttestation(h.Brief(), decoded); err != nil || refused != nil || !reflect.DeepEqual(got, genuine) {
		t.Fatal(err, refused)
	}
	inEra := genuine
	inEra.Era = 1
	for name, a := range map[string]chain.Attested{
		"too few signers":        n.SignClaim(genuine.Claim, chain.Set{0b0001111}),
		"a signer that is added": {Claim: genuine.Claim, Signers: chain.Set{0b0111111}, Signature: genuine.Signature},
		"a signer without a key": {Claim: genuine.Claim, Signers: chain.Set{0b1001111}, Signature: n.SignClaim(genuine.Claim, chain.Set{0b0001111}).Signature},
		"a stranger":             {Claim: genuine.Claim, Signers: chain.Set{0b10011111}, Signature: genuine.Signature},
		"another chain":          elsewhere.SignClaim(genuine.Claim, genuine.Signers),
		"another block":          n.Attest(n.Header(n.Anchor(), "a")),
		"another era":            inEra,
	} {
		if _, err := n.VerifyAttestation(h.Brief(), a.Attestation()); err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestABlobProofShowsOnlyItsOwnBlobAndNoSkippedOne(t *testing.T) {
	n := chaintest.New(1, chaintest.WithBLSKeys, func(p *chain.Params) { p.MaxBlobs = 64 })
	var blobs []chain.Blob
	for i := range 23 {
		blobs = append(blobs, chaintest.Blob([]byte{byte(i)}))
	}
	skips := chain.Set{0b1, 0b10010}
	h, paths := n.Rows(n.Anchor(), "a", blobs, 5, skips)
	attested := n.Attest(h)
	for i, blob := range blobs {
		proof, err := chain.DecodeBlobProof(chain.BlobProof{Attested: attested, Path: h.Brief().BlobPath(paths[i])}.Append(nil))
		if err != nil || !reflect.DeepEqual(proof.Attested, attested) {
			t.Fatal(err)
		}
		if err := proof.Shows(blob.Ref("a")); skips.Has(i) && err != chain.ErrSkipped || !skips.Has(i) && err != nil {
			t.Errorf("position %d: %v", i, err)
		}
		if proof.Shows(blob.Ref("b")) != chain.ErrFalsePath || proof.Shows(blobs[(i+1)%len(blobs)].Ref("a")) != chain.ErrFalsePath {
			t.Errorf("the proof of position %d shows another blob", i)
		}
		if proof.Path.Skips = nil; skips.Has(i) && proof.Shows(blob.Ref("a")) != chain.ErrFalsePath {
			t.Errorf("the skip bit of position %d can be left out", i)
		}
	}
}
