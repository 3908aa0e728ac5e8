package bls

import (
	"encoding/hex"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// The seed and its key are test case 1 of EIP-2333, and the signature is one of the vectors of Ethereum's consensus tests.
func TestKeysAndSignaturesAreThoseOfTheStandard(t *testing.T) {
	seed, _ := hex.DecodeString("3141592653589793238462643383279502884197169399375105820974944592")
	if key := NewSecretKey([32]byte(seed)); key.scalar.String() != "29757020647961307431480504535336562678282505419141012933316116377660817309383" {
		t.Errorf("the key is %s", &key.scalar)
	}
	var key SecretKey
	key.scalar.SetString("0x263dbd792f5b1be47ed85f8938c0f29586af0d3ac7b977f21c278fe1462040e3")
	if got := key.Sign(NewMessage(make([]byte, 32))); hex.EncodeToString(got[:16]) != "b6ed936746e01f8ecf281f020953fbf1" {
		t.Errorf("the signature is %x", got)
	}
}

func expand(k SecretKey) *Key {
	key, _ := k.Public().Expand()
	return key
}

func TestARogueKeySignsForAllAndHasNoProof(t *testing.T) {
	victim, thief, message := NewSecretKey([32]byte{1}), NewSecretKey([32]byte{2}), NewMessage([]byte("forged"))
	var rogue Key
	rogue.point.Sub(&expand(thief).point, &expand(victim).point)
	if !Verify(message, thief.Sign(message), expand(victim), &rogue) {
		t.Fatal("the attack does not work even without proofs")
	}
	public := PublicKey(rogue.point.Bytes())
	for name, refused := range map[string]error{
		"the rogue key":      public.CheckProof(nil, thief.Sign(public.possession(nil))),
		"a plain signature":  thief.Public().CheckProof(nil, thief.Sign(NewMessage(expand(thief).point.Marshal()))),
		"another context":    thief.Public().CheckProof([]byte("new"), thief.Prove(nil)),
		"the point zero":     PublicKey{0xc0}.CheckProof(nil, Signature{0xc0}),
		"what is no point":   PublicKey{1}.CheckProof(nil, thief.Prove(nil)),
		"a missing proof":    thief.Public().CheckProof(nil, Signature{}),
		"the victim's proof": public.CheckProof(nil, victim.Prove(nil)),
	} {
		if refused == nil {
			t.Errorf("%s passes", name)
		}
	}
	if err := thief.Public().CheckProof([]byte("new"), thief.Prove([]byte("new"))); err != nil {
		t.Error(err)
	}
}

func TestHalvingFindsExactlyTheFalseSignatures(t *testing.T) {
	message, other := NewMessage([]byte("true")), NewMessage([]byte("false"))
	outsider := curve.MapToCurve2(&message.point.X) // on a neighbouring curve
	for _, liars := range [][]int{{0}, {10}, {4, 5}, {0, 3, 6, 9}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}} {
		var terms []Term
		for i := range 11 {
			key, signed := NewSecretKey([32]byte{byte(i)}), message
			if slices.Contains(liars, i) {
				signed = other
			}
			term, _ := NewTerm(expand(key), key.Sign(signed))
			terms = append(terms, term)
		}
		if _, valid := Sum(message, terms); valid || !slices.Equal(FindFalse(message, terms), liars) {
			t.Errorf("of %v it finds %v", liars, FindFalse(message, terms))
		}
	}
	if SignatureAt([SignaturePointSize]byte(appendNumbers(nil, numbersOf(&outsider)...))) != (Signature{}) {
		t.Error("a point off the curve is a signature")
	}
}
