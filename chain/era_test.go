package chain_test

import (
	"reflect"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestASignatureHoldsInOneEraOnly(t *testing.T) {
	n := chaintest.New(4)
	h := n.Header(n.Anchor(), "a")
	before := n.Certificate(h, 0, chain.Precommit)
	n.Era = 40
	since := n.Certificate(h, 0, chain.Precommit)
	if decoded, err := chain.DecodeCertificate(since.Append(nil)); err != nil || !reflect.DeepEqual(decoded, since) {
		t.Errorf("the certificate comes back as %v: %v", decoded, err)
	}
	if decoded, err := chain.DecodeStatement(since.Votes()[0].Append(nil)); err != nil || decoded != since.Votes()[0] {
		t.Errorf("the vote comes back as %v: %v", decoded, err)
	}
	for _, c := range []chain.Certificate{*before, *since} {
		genuine := c.Era
		for _, c.Era = range []chain.Era{0, 40, 41} {
			if _, err := n.Certify(chain.Proof{Header: h, Certificate: &c}); (err == nil) != (c.Era == genuine) {
				t.Errorf("a certificate of era %d that claims %d: %v", genuine, c.Era, err)
			}
		}
	}
	mixed := n.AuthenticateAll([]chain.Statement{before.Votes()[0], since.Votes()[1], since.Votes()[2]})
	if _, err := n.Assemble(h, mixed); err == nil || mixed[0].IsZero() || mixed[1].IsZero() {
		t.Errorf("votes of two eras make a certificate, or are not genuine: %v", err)
	}
	if n.SignInEra(n.Keys[0], since.Position, 40, chain.Hash{1}).Conflicts(before.Votes()[0]) {
		t.Error("to sign again under an order counts as signing twice")
	}
}

func TestAHeaderIsProposedAgainOnlyWithAPolkaOfTheSameEra(t *testing.T) {
	n := chaintest.New(4)
	h := n.Header(n.Anchor(), "a")
	for _, n.Era = range []chain.Era{0, 40, 41} {
		polka := n.Certificate(h, 0, chain.Prevote)
		seal := n.SignInEra(n.Keys[1], chain.Position{Height: 1, Round: 1, Step: chain.Seal}, 40, chain.SealDigest(h, polka))
		p, err := n.VerifyProposal(1, seal, h, polka)
		if (err == nil) != (n.Era <= 40) || p.Polka().IsZero() != (n.Era != 40) || p.IsCarried() != (n.Era == 0) {
			t.Errorf("with a polka of era %d it may release locks: %v, and is carried over: %v: %v", n.Era, !p.Polka().IsZero(), p.IsCarried(), err)
		}
	}
}
