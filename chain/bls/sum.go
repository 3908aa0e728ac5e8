package bls

import (
	"bytes"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Term is what one key is said to have signed, ready to be added up.
type Term struct {
	key       *Key
	signature curve.G2Affine
}

// NewTerm fails unless the signature is on the curve. Whether it is in the group is asked only of sums, which halves the cost.
func NewTerm(key *Key, s Signature) (_ Term, ok bool) {
	t := Term{key: key}
	err := curve.NewDecoder(bytes.NewReader(s[:]), curve.NoSubgroupChecks()).Decode(&t.signature)
	return t, err == nil
}

// Sum adds up signatures of one message, and reports whether the result is valid for all their keys together.
func Sum(m *Message, terms []Term) (_ Signature, valid bool) {
	var key curve.G1Jac
	var sum curve.G2Jac
	for i := range terms {
		key.AddMixed(&terms[i].key.point)
		sum.AddMixed(&terms[i].signature)
	}
	signature := new(curve.G2Affine).FromJacobian(&sum)
	return signature.Bytes(), signature.IsInSubGroup() && m.isSigned(&key, signature)
}

// FindFalse takes terms whose [Sum] is not valid, and returns the positions of false ones, in order. The rest add up.
// It halves the list, so one false term of n takes about 1.5 log n verifications.
func FindFalse(m *Message, terms []Term) (positions []int) {
	if len(terms) == 1 {
		return []int{0}
	}
	half := len(terms) / 2
	if _, valid := Sum(m, terms[:half]); !valid {
		positions = FindFalse(m, terms[:half])
		if _, valid := Sum(m, terms[half:]); valid {
			return positions
		}
	}
	for _, position := range FindFalse(m, terms[half:]) {
		positions = append(positions, half+position)
	}
	return positions
}
