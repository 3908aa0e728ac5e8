// Package cheapsig has the part of an Ed25519 library that package chain uses, with a hash in place
// of each signature. Anybody can forge one, but a signature on the wrong bytes or by the wrong key
// still fails. Nothing imports it: lean.sh puts it in the library's place for one test binary.
package cheapsig

import (
	"bytes"
	"crypto/sha256"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Keys are real, so that a genesis has the same hash, and with it the same order of turns.
type (
	PrivateKey = ed25519.PrivateKey
	Options    = ed25519.Options
	// ExpandedPublicKey is a public key.
	ExpandedPublicKey struct{ key []byte }
)

// As in the library.
const (
	PublicKeySize = ed25519.PublicKeySize
	SignatureSize = ed25519.SignatureSize
	SeedSize      = ed25519.SeedSize
)

// As in the library.
var (
	VerifyOptionsZIP_215 = ed25519.VerifyOptionsZIP_215
	NewKeyFromSeed       = ed25519.NewKeyFromSeed
)

// NewExpandedPublicKey accepts any key.
func NewExpandedPublicKey(key []byte) (*ExpandedPublicKey, error) {
	return &ExpandedPublicKey{bytes.Clone(key)}, nil
}

func digest(public, message []byte) (signature [SignatureSize]byte) {
	sum := sha256.Sum256(message)
	copy(signature[copy(signature[:], sum[:]):], public)
	return signature
}

// Sign returns the message's hash and the public key.
func Sign(key PrivateKey, message []byte) []byte {
	signature := digest(key[SeedSize:], message)
	return signature[:]
}

// VerifyWithOptions checks what [Sign] returned.
func VerifyWithOptions(public, message, signature []byte, _ *Options) bool {
	want := digest(public, message)
	return bytes.Equal(want[:], signature)
}

// VerifyExpandedWithOptions checks what [Sign] returned.
func VerifyExpandedWithOptions(key *ExpandedPublicKey, message, signature []byte, o *Options) bool {
	return VerifyWithOptions(key.key, message, signature, o)
}

// BatchVerifier checks each signature as it is added.
type BatchVerifier struct{ failed bool }

// NewBatchVerifierWithCapacity returns an empty batch.
func NewBatchVerifierWithCapacity(int) *BatchVerifier { return &BatchVerifier{} }

// AddWithOptions adds a signature.
func (b *BatchVerifier) AddWithOptions(public, message, signature []byte, o *Options) {
	b.failed = b.failed || !VerifyWithOptions(public, message, signature, o)
}

// AddExpandedWithOptions adds a signature.
func (b *BatchVerifier) AddExpandedWithOptions(key *ExpandedPublicKey, message, signature []byte, o *Options) {
	b.failed = b.failed || !VerifyExpandedWithOptions(key, message, signature, o)
}

// VerifyBatchOnly reports whether every signature was right.
func (b *BatchVerifier) VerifyBatchOnly(io.Reader) bool { return !b.failed }
