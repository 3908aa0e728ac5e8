// Package bls has the signatures of attestations: BLS12-381 with keys in G1 and proofs of possession,
// which is the ciphersuite of Ethereum's validators. The curve's arithmetic is gnark-crypto's.
package bls

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	signatureDomain  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
)

// PublicKey is a compressed point of G1. The zero value stands for no key.
type PublicKey [48]byte

// Signature is a compressed point of G2. It may be the sum of many.
type Signature [96]byte

// IsZero reports whether there is no key.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes lower-case hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads hex.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text, "key") }

// MarshalText writes lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "signature") }

func decodeHex(dst, text []byte, what string) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(dst) {
		return fmt.Errorf("a BLS %s is %d hex digits", what, 2*len(dst))
	}
	copy(dst, decoded)
	return nil
}

// SecretKey signs.
type SecretKey struct{ scalar fr.Element }

// NewSecretKey derives a key from a secret, random seed, by KeyGen of the IETF's draft.
func NewSecretKey(seed [32]byte) (k SecretKey) {
	const size = 48
	for salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")); k.scalar.IsZero(); salt = sha256.Sum256(salt[:]) {
		wide, _ := hkdf.Key(sha256.New, append(seed[:], 0), salt[:], string([]byte{0, size}), size) // Only a larger size fails.
		k.scalar.SetBytes(wide)
	}
	return k
}

// Public returns the matching public key.
func (k SecretKey) Public() PublicKey {
	return new(curve.G1Affine).ScalarMultiplicationBase(k.scalar.BigInt(new(big.Int))).Bytes()
}

// Message is some bytes, hashed to the curve.
type Message struct{ point curve.G2Affine }

// NewMessage takes about a third as long as a verification.
func NewMessage(data []byte) *Message { return hash(data, signatureDomain) }

func hash(data []byte, domain string) *Message {
	point, _ := curve.HashToG2(data, []byte(domain)) // Only a longer domain fails.
	return &Message{point}
}

// Sign signs a message. The time that the library takes to multiply depends on the
// factor, so the key is split into two parts that are new for each message, and each of which looks random.
func (k SecretKey) Sign(m *Message) Signature {
	secret, point := k.scalar.Bytes(), m.point.Bytes()
	mask := hmac.New(sha512.New, secret[:])
	mask.Write(point[:])
	var parts [2]fr.Element
	parts[1].Sub(&k.scalar, parts[0].SetBytes(mask.Sum(nil)))
	var sum curve.G2Affine
	for _, part := range parts {
		sum.Add(&sum, new(curve.G2Affine).ScalarMultiplication(&m.point, part.BigInt(new(big.Int))))
	}
	return sum.Bytes()
}

// Prove shows that the public key's owner has its secret, by signing that key and a context, which may be empty.
// Without such proofs, one member could choose a key that cancels the others', and sign for all.
func (k SecretKey) Prove(context []byte) Signature { return k.Sign(k.Public().possession(context)) }

func (k PublicKey) possession(context []byte) *Message {
	return hash(append(k[:], context...), possessionDomain)
}

// ErrPossession means that a key may have been made from other people's.
var ErrPossession = errors.New("the BLS key lacks a valid proof of possession")

// CheckProof checks the result of [SecretKey.Prove].
func (k PublicKey) CheckProof(context []byte, proof Signature) error {
	if key, ok := k.Expand(); !ok || !Verify(k.possession(context), proof, key) {
		return ErrPossession
	}
	return nil
}

// Key is a [PublicKey] that has been decompressed.
type Key struct{ point curve.G1Affine }

// Expand fails unless k is a member of the group other than zero.
func (k PublicKey) Expand() (_ *Key, ok bool) {
	var key Key
	if _, err := key.point.SetBytes(k[:]); err != nil || key.point.IsInfinity() {
		return nil, false
	}
	return &key, true
}

// Verify reports whether a signature is the sum of one by each key. Every key's proof of possession must have been checked.
func Verify(m *Message, s Signature, keys ...*Key) bool {
	var signature curve.G2Affine
	if _, err := signature.SetBytes(s[:]); err != nil {
		return false
	}
	var sum curve.G1Jac
	for _, key := range keys {
		sum.AddMixed(&key.point)
	}
	return m.isSigned(&sum, &signature)
}

// isSigned takes a signature that is in the group.
func (m *Message) isSigned(key *curve.G1Jac, signature *curve.G2Affine) bool {
	_, _, generator, _ := curve.Generators()
	equal, err := curve.PairingCheck([]curve.G1Affine{*new(curve.G1Affine).FromJacobian(key), *generator.Neg(&generator)}, []curve.G2Affine{m.point, *signature})
	return err == nil && equal && !signature.IsInfinity()
}
