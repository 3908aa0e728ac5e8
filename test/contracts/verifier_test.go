package contracts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/chain/chaintest"
)

func first(signers int) (set chain.Set) {
	for i := range signers {
		set.Add(i)
	}
	return set
}

func numbered(count int) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, chaintest.Blob(fmt.Append(nil, "blob ", i)))
	}
	return blobs
}

func handover(old *chaintest.Network, to *chain.Charter) []byte {
	return append(old.Attest(to.Link().Header.Header()).Append(nil), to.Roll()...)
}

func replaceAll(names ...string) func(*chain.Motion) {
	return func(m *chain.Motion) {
		m.Validators = nil
		for _, name := range names {
			m.Validators = append(m.Validators, chaintest.Attester(name))
		}
	}
}

func TestAProofAmong120ValidatorsCostsUnder350000Gas(t *testing.T) {
	t.Parallel()
	n := chaintest.New(120, chaintest.WithBLSKeys, func(p *chain.Params) { p.MaxBlobs = 4096 })
	v := deployVerifier(t, n.Genesis)
	t.Log("deployment:", v.gas)
	for _, c := range []struct{ blobs, row, signers int }{{6, 6, 81}, {4096, 128, 81}, {4096, 128, 120}} {
		blobs := numbered(c.blobs)
		h, paths := n.Rows(n.Anchor(), "my-rollup", blobs, c.row, nil)
		proof := chain.BlobProof{Attested: n.SignClaim(n.Attest(h).Claim, first(c.signers)), Path: h.Brief().BlobPath(paths[2])}
		v.expect("a true proof", true, "verify", refOf(blobs[2].Ref("my-rollup")), h.Height, proof.Append(nil))
		if t.Logf("%+v: %d gas, %d bytes", c, v.gas, len(proof.Append(nil))); v.gas >= 350_000 {
			t.Error("that is too much")
		}
	}
	_, next := n.Amend(n.Anchor(), func(*chain.Motion) {})
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
	t.Log("hand-over:", v.gas)
	v.expect("an order", nil, "obey", n.SignOrder(n.OperatorKey, chain.Order{Era: 1}).Append(nil))
	t.Log("order:", v.gas)
	v.expect("an endorsement", nil, "endorse", n.Endorse(chain.Order{Era: 1}).ForContract())
	t.Log("endorsement:", v.gas)
}

func TestTheLargestCharterFitsOneTransaction(t *testing.T) {
	t.Parallel()
	n := chaintest.New(chain.MaxChosenValidators, chaintest.WithBLSKeys)
	v := deployVerifier(t, n.Genesis)
	_, next := n.Amend(n.Anchor(), func(*chain.Motion) {})
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
}

func TestTheVerifierRefusesEveryFalseProof(t *testing.T) {
	t.Parallel()
	unequal := func(p *chain.Params) { // The last is from before attestations.
		p.MaxBlobs, p.Validators[0].Power, p.Validators[6].BLSKey = 64, 3, bls.PublicKey{}
	}
	n := chaintest.New(7, chaintest.WithBLSKeys, unequal)
	v, blobs, skips := deployVerifier(t, n.Genesis), numbered(23), chain.Set{0b1, 0b10010}
	h, paths := n.Rows(n.Anchor(), "a", blobs, 5, skips)
	attested := n.Attest(h)
	for i, blob := range blobs {
		proof := chain.BlobProof{Attested: attested, Path: h.Brief().BlobPath(paths[i])}
		v.expect(fmt.Sprint("position ", i), !skips.Has(i), "verifyData", "a", h.Height, blob.Bytes(), proof.Append(nil))
		v.expectVerdict("a wrong path", invalid, blobs[(i+1)%len(blobs)].Ref("a"), proof)
		if proof.Path.Skips = nil; skips.Has(i) {
			v.expectVerdict("a skipped blob without its bit", invalid, blob.Ref("a"), proof)
		}
	}

	ref, path := blobs[1].Ref("a"), h.Brief().BlobPath(paths[1])
	proof := chain.BlobProof{Attested: attested, Path: path}
	v.expect("another height", false, "verify", refOf(ref), h.Height+1, proof.Append(nil))
	v.expectVerdict("another namespace", invalid, blobs[1].Ref("b"), proof)
	v.expectVerdict("a mark", invalid, blobs[1].AsManifest().Ref("a"), proof)
	v.expect("no proof", false, "verify", refOf(ref), h.Height, []byte{})

	elsewhere := chaintest.New(7, chaintest.WithBLSKeys, unequal, func(p *chain.Params) { p.ChainID = "other" })
	twoThirds := n.SignClaim(attested.Claim, first(4))
	var outsider curve.G2Affine
	outsider.FromJacobian(new(curve.GeneratePointNotInG2(*new(curve.E2).SetOne())))
	for what, a := range map[string]chain.Attested{
		"exactly two thirds of the power": twoThirds,
		"five of seven, without power":    n.SignClaim(attested.Claim, chain.Set{0b0111110}),
		"a signer that has not signed":    {Claim: attested.Claim, Signers: first(5), Signature: twoThirds.Signature},
		"a signer that has no key":        {Claim: attested.Claim, Signers: chain.Set{0b1001111}, Signature: twoThirds.Signature},
		"a signer that is no member":      {Claim: attested.Claim, Signers: chain.Set{0b10011111}, Signature: attested.Signature},
		"the same keys on another chain":  elsewhere.SignClaim(attested.Claim, attested.Signers),
		"the signature zero":              {Claim: attested.Claim, Signers: attested.Signers},
		"a point outside the group":       {Claim: attested.Claim, Signers: attested.Signers, Signature: outsider.Bytes()},
	} {
		if v.expectVerdict(what, invalid, ref, chain.BlobProof{Attested: a, Path: path}); n.VerifyAttested(a) == nil {
			t.Errorf("package chain takes %s", what)
		}
	}

	for v.evm.GasLimit = 1000; v.evm.GasLimit < 400_000; v.evm.GasLimit += 1000 {
		if v.try("judge", refOf(ref), proof.Append(nil)) == uint8(invalid) {
			t.Fatalf("with %d gas a true proof is invalid", v.evm.GasLimit)
		}
	}
}

// The thief's key is its own less all the others', so it alone can sign for their sum.
func TestARogueKeyNeverReachesTheVerifier(t *testing.T) {
	t.Parallel()
	n, thief := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Attester("thief")
	v := deployVerifier(t, n.Genesis)
	var rogue, other curve.G1Affine
	must(rogue.SetBytes(thief.BLSKey[:]))
	for _, member := range n.Validators {
		must(other.SetBytes(member.BLSKey[:]))
		rogue.Sub(&rogue, &other)
	}
	thief.BLSKey = rogue.Bytes()
	draft := n.Propose(0)
	draft.Validators = append(draft.Validators, thief)
	change := n.Approved(draft, n.Anchor())
	if _, err := n.Judge(change, chain.Occasion{Height: 1, Heard: first(4), HashAt: func(uint64) chain.Hash { return n.Genesis.Hash() }}); !errors.Is(err, bls.ErrPossession) {
		t.Fatalf("validators would announce it: %v", err)
	}

	// Had they, the thief could forge proofs. Without their attestation it cannot bring its key in.
	announcing, captured := n.Announce(n.Anchor(), change)
	blob := chaintest.Blob([]byte("never saved"))
	forged := captured.BlobProof(captured.Header(n.AnchorAt(99), "a", blob), 0)
	forged.Signers, forged.Signature = first(5), chaintest.Key("thief").BLS().Sign(n.Message(forged.Claim))
	own := n.Attest(announcing.Header())
	own.Signature = chaintest.Key("thief").BLS().Sign(n.Message(own.Claim))
	v.expect("the thief's own hand-over", "NotAttested", "handOver", append(own.Append(nil), captured.Roll()...))
	v.expect("the forgery", false, "verifyData", "a", forged.Height, blob.Bytes(), forged.Append(nil))
	v.expect("a quorum's hand-over", nil, "handOver", handover(n, captured.Charter))
	v.expect("the forgery, had no proof of possession been asked", true, "verifyData", "a", forged.Height, blob.Bytes(), forged.Append(nil))
}

func TestChartersComeInOrderAndCountOnlyForTheirOwnHeights(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	v, ref := deployVerifier(t, n.Genesis), blob.Ref("a")
	at := func(by *chaintest.Network, height uint64) chain.BlobProof {
		return by.BlobProof(by.Header(by.AnchorAt(height-1), "a", blob), 0)
	}
	retired := at(n, 65)
	_, second := n.Amend(n.Anchor(), replaceAll("a", "b"))
	_, third := second.Amend(n.AnchorAt(100), replaceAll("c"))
	early := at(second, 65)
	early.Height--
	early.Attested = second.SignClaim(early.Claim, early.Signers)

	v.expectVerdict("a charter that is yet to be given", unknown, ref, at(second, 65))
	v.expect("out of order", "NotTheNextCharter", "handOver", handover(second, third.Charter))
	v.expect("another roll", "Malformed", "handOver", append(n.Attest(second.Link().Header.Header()).Append(nil), third.Roll()...))
	v.expect("too few signers", "NotAttested", "handOver", append(n.SignClaim(n.Attest(second.Link().Header.Header()).Claim, first(2)).Append(nil), second.Roll()...))
	v.expect("in order", nil, "handOver", handover(n, second.Charter))
	v.expect("twice", "NotTheNextCharter", "handOver", handover(n, second.Charter))
	v.expect("in order", nil, "handOver", handover(second, third.Charter))

	v.expectVerdict("the old charter's last block", valid, ref, at(n, 64))
	v.expectVerdict("the old charter after its end", invalid, ref, retired)
	v.expectVerdict("the new charter before its start", invalid, ref, early)
	v.expectVerdict("the new charter's first block", valid, ref, at(second, 65))
	v.expectVerdict("the newest", valid, ref, at(third, 1000))
}

func TestAnOrderVoidsTheBlocksAndChartersAboveItsLast(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	v, ref := deployVerifier(t, n.Genesis), blob.Ref("a")
	at := func(by *chaintest.Network, era chain.Era, height uint64) chain.BlobProof {
		inEra := *by
		inEra.Era = era
		return inEra.BlobProof(by.Header(by.AnchorAt(height-1), "a", blob), 0)
	}
	_, voided := n.Amend(n.AnchorAt(10), replaceAll("a"))
	toVoided, kept, lost, ofVoided := handover(n, voided.Charter), at(n, 0, 10), at(n, 0, 11), at(voided, 0, 100)
	order, later := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: 10}), n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Height: 200, Branch: 1})
	n.Obey(order)

	v.expect("before the order", nil, "handOver", toVoided)
	v.expectVerdict("before the order", valid, ref, ofVoided)
	v.expectVerdict("an era without its order", unknown, ref, at(n, 1, 100))
	v.expect("a validator's order", "NotByTheOperator", "obey", n.SignOrder(n.Keys[0], order).Append(nil))
	v.expect("the second order first", nil, "obey", later.Append(nil))
	v.expectVerdict("a true block, while an order is left out", unknown, ref, at(n, 1, 100))
	v.expect("the first", nil, "obey", order.Append(nil))
	v.expect("twice", "OrderIsKnown", "obey", order.Append(nil))

	v.expect("afterwards", 1, "nextCharter")
	v.expect("the voided charter again", "NotAttested", "handOver", toVoided)
	v.expectVerdict("the last block that is kept", valid, ref, kept)
	v.expectVerdict("the first that is given up", invalid, ref, lost)
	v.expectVerdict("one of the voided charter", invalid, ref, ofVoided)
	v.expectVerdict("the new branch", valid, ref, at(n, 1, 200))
	v.expectVerdict("what the second order gives up", invalid, ref, at(n, 1, 201))
	v.expectVerdict("the newest branch", valid, ref, at(n, 2, 201))
}

func TestAnOrderThatWasReplacedVoidsNothing(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	early, late, ref := deployVerifier(t, n.Genesis), deployVerifier(t, n.Genesis), blob.Ref("a")
	at := func(by *chaintest.Network, era chain.Era, height uint64) chain.BlobProof {
		inEra := *by
		inEra.Era = era
		return inEra.BlobProof(by.Header(by.AnchorAt(height-1), "a", blob), 0)
	}
	_, next := n.Amend(n.AnchorAt(10), replaceAll("a"))
	toNext := handover(n, next.Charter)
	hasty := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: 5}).Append(nil)
	better := n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Height: 100}).Append(nil)

	early.expect("the replaced order first", nil, "obey", hasty)
	early.expect("its replacement", nil, "obey", better)
	early.expect("a charter from between their heights", nil, "handOver", toNext)

	late.expect("that charter first", nil, "handOver", toNext)
	late.expect("the replacement", nil, "obey", better)
	late.expect("the replaced order last", nil, "obey", hasty)

	for _, expectVerdict := range []func(string, int, chain.BlobRef, chain.BlobProof){early.expectVerdict, late.expectVerdict} {
		expectVerdict("a block that only the replacement keeps", valid, ref, at(n, 0, 20))
		expectVerdict("its last", valid, ref, at(next, 0, 100))
		expectVerdict("the first that it gives up", invalid, ref, at(next, 0, 101))
		expectVerdict("a block of the replaced order's era", invalid, ref, at(n, 1, 6))
		expectVerdict("the new branch", valid, ref, at(next, 2, 101))
	}
}

// appoint has a network of some era make a key the operator's, and returns the hand-over.
func appoint(n *chaintest.Network, era chain.Era, above uint64, operator chain.PrivateKey) []byte {
	inEra := *n
	inEra.Era = era
	_, next := inEra.Amend(n.AnchorAt(above), func(m *chain.Motion) { m.Appoint(n.SignConsent(operator, n.Anchor())) })
	return handover(&inEra, next.Charter)
}

func TestAReplacedOperatorsKeyCountsOnlyForItsOrdersThatAreLacking(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	v, lost := deployVerifier(t, n.Genesis), n.BlobProof(n.Header(n.AnchorAt(10), "a", blob), 0)
	obey := func(what string, want any, o chain.Order) {
		t.Helper()
		v.expect(what, want, "obey", n.SignOrder(n.OperatorKey, o).Append(nil))
	}
	v.expect("the change of the key", nil, "handOver", appoint(n, 20, 300, chaintest.Key("heir")))
	obey("an era that nothing names", "NotByTheOperator", chain.Order{Era: 15})
	obey("the second order", nil, chain.Order{Era: 20, Height: 200, Branch: 10})
	v.expectVerdict("while the first is left out", lacksOrder, blob.Ref("a"), lost)
	obey("the first", nil, chain.Order{Era: 10, Height: 10})
	v.expectVerdict("what the first gives up", invalid, blob.Ref("a"), lost)
	for _, era := range []chain.Era{5, 15, 25} {
		obey("a thief's order", "NotByTheOperator", chain.Order{Era: era})
	}
	v.expect("afterwards", 2, "nextCharter")
}

func TestNoOrderOfAReplacedOperatorsKeyTakesItsReplacementBack(t *testing.T) {
	t.Parallel()
	n := chaintest.New(4, chaintest.WithBLSKeys)
	v := deployVerifier(t, n.Genesis)
	_, second := n.Amend(n.AnchorAt(10), func(*chain.Motion) {})
	v.expect("a charter before the order", nil, "handOver", handover(n, second.Charter))
	v.expect("one after it", nil, "handOver", appoint(second, 1, 300, chaintest.Key("heir")))
	v.expect("a thief's order in the place of the true one", nil, "obey", n.SignOrder(n.OperatorKey, chain.Order{Era: 1}).Append(nil))
	v.expect("afterwards", 3, "nextCharter")
}

func TestTheVerifierLeavesAVoidCharterThatItsOwnValidatorsHaveLeft(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 120} {
		n, heir, order := chaintest.New(size, chaintest.WithBLSKeys), chaintest.Key("heir"), chain.Order{Era: 1, Height: 10}
		v, blob := deployVerifier(t, n.Genesis), chaintest.Blob([]byte("blob"))
		_, voided := n.Amend(n.AnchorAt(10), func(m *chain.Motion) {
			m.Validators = append(m.Validators[:size/2], chaintest.Attester("a"), chaintest.Attester("b"), chaintest.Attester("c"))
			m.Appoint(n.SignConsent(chaintest.Key("lost"), n.Anchor()))
		})
		toVoided, lost := handover(n, voided.Charter), voided.BlobProof(voided.Header(voided.AnchorAt(199), "a", blob), 0)
		v.expect("before the order", nil, "handOver", toVoided)
		v.expect("a rival of the same era", "NotTheNextCharter", "handOver", appoint(chaintest.New(size, chaintest.WithBLSKeys), 0, 20, heir))
		n.Obey(order)
		toHeir := appoint(n, 1, 200, heir)
		forged := slices.Clone(toHeir)
		forged[7]++
		v.expect("a forgery", "NotAttested", "handOver", forged)
		if v.expect("the charter of the new operator", nil, "handOver", toHeir); v.gas > maxTransactionGas/2 {
			t.Errorf("that takes %d gas", v.gas)
		}
		t.Logf("%d validators: %d gas", size, v.gas)
		v.expect("the void one again", "NotTheNextCharter", "handOver", toVoided)
		v.expect("the order", nil, "obey", n.SignOrder(heir, order).Append(nil))
		v.expectVerdict("a block that was given up", invalid, blob.Ref("a"), lost)
	}
}

// The verifier gets the same calls if the chain has returned to the first charter, and if thieves have its keys.
func TestRetiredKeysAloneTakeNoCharterBack(t *testing.T) {
	t.Parallel()
	keepAThird := func(m *chain.Motion) {
		m.Validators = append(m.Validators[:1], chaintest.Attester("a"), chaintest.Attester("b"))
	}
	for _, replace := range []func(*chain.Motion){replaceAll("a"), keepAThird} {
		n := chaintest.New(4, chaintest.WithBLSKeys)
		v := deployVerifier(t, n.Genesis)
		_, second := n.Amend(n.AnchorAt(10), replace)
		v.expect("the second charter", nil, "handOver", handover(n, second.Charter))
		n.Obey(chain.Order{Era: 1, Height: 10})
		v.expect("another in its place", "NotTheNextCharter", "handOver", appoint(n, 1, 20, chaintest.Key("heir or thief")))
	}
}

func TestTheVerifierLeavesAVoidCharterWhoseOperatorsKeyIsLost(t *testing.T) {
	t.Parallel()
	n, order := chaintest.New(4, chaintest.WithBLSKeys), chain.Order{Era: 1, Height: 10}
	v, ref := deployVerifier(t, n.Genesis), treeBlob.Ref("a")
	_, voided := n.Amend(n.AnchorAt(10), replaceAll("a", "b", "c"))
	lost, endorsed := proofIn(*voided, 0, 100), voided.Endorse(order)
	v.expect("a charter that it lacks", "NotAttested", "endorse", endorsed.ForContract())
	v.expect("before the order", nil, "handOver", handover(n, voided.Charter))
	n.Obey(order)

	v.expect("retired keys", nil, "endorse", n.Endorse(order).ForContract())
	v.expect("another order", nil, "endorse", voided.Endorse(chain.Order{Era: 1, Height: 11}).ForContract())
	twoThirds, elsewhere := endorsed, endorsed
	twoThirds.Signers, twoThirds.Signature = first(2), voided.SignBLS(n.EndorsementOf(order.ID()), first(2))
	elsewhere.Signature = voided.SignBLS(chaintest.New(1).EndorsementOf(order.ID()), endorsed.Signers)
	v.expect("exactly two thirds", "NotAttested", "endorse", twoThirds.ForContract())
	v.expect("the same keys on another chain", "NotAttested", "endorse", elsewhere.ForContract())
	v.expect("one that is cut short", "Malformed", "endorse", endorsed.ForContract()[:233])
	v.expect("with all of those", "NotByTheOperator", "obey", order.Append(nil))
	v.expectVerdict("with all of those", valid, ref, lost)

	v.expect("the void charter's quorum", nil, "endorse", endorsed.ForContract())
	v.expect("the order, unsigned", nil, "obey", order.Append(nil))
	v.expectVerdict("a block that was given up", invalid, ref, lost)
	v.expectVerdict("the new branch", valid, ref, proofIn(*n, 1, 100))
	v.expect("the charter of a new operator", nil, "handOver", appoint(n, 1, 200, chaintest.Key("heir")))
}

// An order may grow, so its signature is tried at every length around SHA-512's blocks.
func TestTheOperatorsSignatureIsCheckedAsByANode(t *testing.T) {
	t.Parallel()
	dice := rand.NewChaCha8([32]byte{})
	for i := range 24 {
		key := chaintest.Key(fmt.Sprint("operator ", i))
		n := chaintest.New(1, chaintest.WithBLSKeys, func(p *chain.Params) { p.Operator = key.Public() })
		v, claim := deployVerifier(t, n.Genesis), make([]byte, 125+i)
		dice.Read(claim)
		signature := n.Sign(key, "order", claim)
		order := slices.Concat(claim, signature[:])
		damaged := slices.Clone(order)
		damaged[len(damaged)-1-3*i] ^= 1 << (i % 8)
		v.expect("a damaged order", "NotByTheOperator", "obey", damaged)
		v.expect("a true one", nil, "obey", order)
	}
}
