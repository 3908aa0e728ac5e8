package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Ethereum cannot decompress a point cheaply, so a contract is given both coordinates: 48 bytes for each number, in the order of EIP-2537.
const (
	KeyPointSize       = 2 * fp.Bytes
	SignaturePointSize = 4 * fp.Bytes
)

// AppendPoint adds the key's coordinates to b, or zeros if it is nil.
func (k *Key) AppendPoint(b []byte) []byte {
	if k == nil {
		k = new(Key)
	}
	return appendNumbers(b, &k.point.X, &k.point.Y)
}

// AppendPoint adds the signature's coordinates to b, or zeros if it is no point.
func (s Signature) AppendPoint(b []byte) []byte {
	t, ok := NewTerm(nil, s)
	if !ok {
		t = Term{}
	}
	return appendNumbers(b, numbersOf(&t.signature)...)
}

// SignatureAt is the inverse of [Signature.AppendPoint]. What is not on the curve gives the zero value, which never verifies.
func SignatureAt(coordinates [SignaturePointSize]byte) Signature {
	var point curve.G2Affine
	for i, number := range numbersOf(&point) {
		if number.SetBytesCanonical(coordinates[i*fp.Bytes:][:fp.Bytes]) != nil {
			return Signature{}
		}
	}
	if !point.IsOnCurve() {
		return Signature{}
	}
	return point.Bytes()
}

func numbersOf(p *curve.G2Affine) []*fp.Element {
	return []*fp.Element{&p.X.A0, &p.X.A1, &p.Y.A0, &p.Y.A1}
}

func appendNumbers(b []byte, numbers ...*fp.Element) []byte {
	for _, number := range numbers {
		b = append(b, number.Marshal()...)
	}
	return b
}
