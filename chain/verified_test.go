package chain_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// The callers of these checks mostly make sure of the same things first, so only a direct test shows that each one holds.

func TestACertificateMustBeAboutItsHeaderEvenIfAQuorumSignedIt(t *testing.T) {
	net, b := sample()
	h := *b.Header()
	h.Round = 1
	signedAt := func(height uint64, round int, step chain.Step) *chain.Certificate {
		c := &chain.Certificate{Position: chain.Position{Height: height, Round: round, Step: step}, Digest: h.Hash(), Signers: chain.Set{0b111}}
		for _, key := range net.Keys[:3] {
			c.Signatures = append(c.Signatures, net.SignStatement(key, c.Position, c.Digest).Signature)
		}
		return c
	}
	short, long := signedAt(1, 1, chain.Prevote), signedAt(1, 1, chain.Prevote)
	short.Signatures, long.Signatures = short.Signatures[:2], append(long.Signatures, chain.Signature{})
	if _, err := net.Certify(chain.Proof{Header: &h, Certificate: signedAt(1, 1, chain.Prevote)}); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]*chain.Certificate{
		"seals": signedAt(1, 1, chain.Seal), "another height": signedAt(2, 1, chain.Prevote), "a round before the header's": signedAt(1, 0, chain.Prevote),
		"a signature too few": short, "a signature too many": long,
	} {
		if _, err := net.Certify(chain.Proof{Header: &h, Certificate: c}); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestPrevotesMakeOnlyAPolkaAndPrecommitsOnlyABlock(t *testing.T) {
	net, b := sample()
	prevotes, _ := net.Certify(chain.Proof{Header: b.Header(), Certificate: net.Certificate(b.Header(), 0, chain.Prevote)})
	for name, c := range map[string]chain.Certified{"prevotes": prevotes, "nothing": {}} {
		if _, err := c.Fill(b.Blobs()); err == nil {
			t.Errorf("%s made a block", name)
		}
	}
	for name, c := range map[string]chain.Certified{"precommits": b.Certified, "nothing": {}} {
		if _, err := c.Polka(); err == nil {
			t.Errorf("%s made a polka", name)
		}
	}
	forged := prevotes.Proof()
	forged.Certificate.Signatures[0][0]++
	if _, err := net.CertifyPolka(forged); !errors.Is(err, chain.ErrSignature) {
		t.Errorf("a forged polka gave %v", err)
	}
}

func TestOnlyAQuorumOfEqualVotesInOrderIsAssembled(t *testing.T) {
	net, b := sample()
	vote := func(signer, round int, digest chain.Hash) chain.Verified {
		v, _ := net.Authenticate(net.SignStatement(net.Keys[signer], chain.Position{Height: 1, Round: round, Step: chain.Precommit}, digest))
		return v
	}
	v := b.Votes()
	if _, err := net.Assemble(b.Header(), v); err != nil {
		t.Fatal(err)
	}
	for name, votes := range map[string][]chain.Verified{
		"none":          nil,
		"too few":       v[:2],
		"one twice":     {v[0], v[1], v[1], v[2]},
		"out of order":  {v[1], v[0], v[2]},
		"another round": {v[0], v[1], vote(2, 1, b.Hash())},
		"another block": {v[0], v[1], vote(2, 0, chain.Hash{1})},
	} {
		if _, err := net.Assemble(b.Header(), votes); err == nil {
			t.Errorf("%s: assembled", name)
		}
	}
	if _, err := net.Assemble(net.Header(net.Anchor(), "other"), v); err == nil {
		t.Error("the votes certified another header")
	}
}

func TestAProposalMustFitItsSeal(t *testing.T) {
	net, b := sample()
	parent, child := b.Header(), net.Header(b.Header().Anchor(), "rollup")
	edited := func(change func(*chain.Header)) *chain.Header {
		h := *child
		change(&h)
		return &h
	}
	verify := func(step chain.Step, h *chain.Header, attached *chain.Certificate) error {
		seal := net.SignStatement(net.Keys[child.Proposer], chain.Position{Height: 2, Step: step}, chain.SealDigest(h, attached))
		_, err := net.VerifyProposal(child.Proposer, seal, h, attached)
		return err
	}
	if err := errors.Join(verify(chain.Seal, child, nil), verify(chain.Seal, child, b.Certificate())); err != nil {
		t.Fatal(err)
	}
	distant := *parent
	distant.Height = 7
	for name, err := range map[string]error{
		"a vote for a seal":           verify(chain.Prevote, child, nil),
		"a header of another height":  verify(chain.Seal, edited(func(h *chain.Header) { h.Height++ }), nil),
		"a header of another round":   verify(chain.Seal, edited(func(h *chain.Header) { h.Round++ }), nil),
		"another proposer's header":   verify(chain.Seal, edited(func(h *chain.Header) { h.Proposer++ }), nil),
		"a parent of another height":  verify(chain.Seal, edited(func(h *chain.Header) { h.Parent = distant.Hash() }), net.Certificate(&distant, 0, chain.Precommit)),
		"a polka of the seal's round": verify(chain.Seal, child, net.Certificate(child, 0, chain.Prevote)),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestOnlyTwoDigestsOfOneSignerAtOnePositionConflict(t *testing.T) {
	first := chain.Statement{Position: chain.Position{Height: 1, Step: chain.Prevote}, Digest: chain.Hash{1}}
	second := chain.Statement{Position: first.Position, Digest: chain.Hash{2}}
	byAnother, later := second, second
	byAnother.Signer, later.Round = 1, 1
	if !first.Conflicts(second) || slices.ContainsFunc([]chain.Statement{first, byAnother, later}, first.Conflicts) {
		t.Error("an honest validator would be accused, or a liar would not")
	}
}

func TestOnlyRealPositionsAreDecoded(t *testing.T) {
	for at, want := range map[chain.Position]string{
		{Step: chain.Open}: "0/0/open", {Step: chain.Part, Index: 1}: "0/0/part 1", {Height: 2, Round: 1, Step: chain.Precommit}: "2/1/precommit",
		{Step: chain.Pass}: "0/0/pass", {}: "0/0/none", {Step: chain.Pass + 1}: "0/0/none",
	} {
		if _, err := chain.DecodeStatement(chain.Statement{Position: at}.Append(nil)); at.String() != want || (err != nil) != (want == "0/0/none") {
			t.Errorf("%s should be %s, and decoding it gave %v", at, want, err)
		}
	}
	if _, err := chain.DecodeStatement(chain.Statement{Position: chain.Position{Step: chain.Prevote, Index: 1}}.Append(nil)); err == nil {
		t.Error("a vote has an index, with which a validator could vote twice without a conflict")
	}
}

func TestNobodyButAValidatorSignsAsOne(t *testing.T) {
	net := chaintest.New(4)
	for _, signer := range []int{-1, 4} {
		if net.Verify(signer, "statement", nil, net.Sign(chaintest.Key("stranger"), "statement", nil)) == nil {
			t.Errorf("%d signed", signer)
		}
	}
	for _, name := range []string{"v001", "", "two words"} {
		if net.VerifyTicket(net.IssueTicket(net.OperatorKey, name, chaintest.Key("follower").Public())) == nil {
			t.Errorf("a follower can be called %q", name)
		}
	}
}

func TestAHeaderHoldsNoMoreBlobsThanTheLimit(t *testing.T) {
	net := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 1 })
	draft := *net.Header(net.Anchor(), "a", chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two")))
	draft.Time = draft.Time.Add(net.BlockInterval.Duration) // Late enough for the schedule.
	if net.ValidateHeader(net.Anchor(), net.Extend(net.Anchor(), draft)) == nil {
		t.Error("accepted")
	}
}

func TestATrueCertificateDoesNotCoverForAFalseSeal(t *testing.T) {
	net, b := sample()
	polka := net.Certificate(b.Header(), 0, chain.Prevote)
	seal := net.SignStatement(net.Keys[0], chain.Position{Height: 1, Round: 1, Step: chain.Seal}, chain.SealDigest(b.Header(), polka))
	seal.Signer = 1
	if _, err := net.VerifyProposal(1, seal, b.Header(), polka); !errors.Is(err, chain.ErrSignature) {
		t.Errorf("it gave %v", err)
	}
}
