package chain

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrSignature is wrapped by every error about a signature that does not verify.
var ErrSignature = errors.New("invalid signature")

// zip215 makes single and batch verification accept exactly the same
// signatures. Otherwise a crafted one could split the validators.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PublicKey is an Ed25519 public key. It is also a node's identity.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// Validate checks that k is a key for which only its holder can sign.
func (k PublicKey) Validate() error {
	var point curve.EdwardsPoint
	if point.UnmarshalBinary(k[:]) != nil {
		return fmt.Errorf("%s is not an Ed25519 public key", k)
	} else if point.IsSmallOrder() {
		return fmt.Errorf("anybody can sign for the key %s, which is of small order", k)
	}
	return nil
}

// MarshalText writes lower-case hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads hex, or what [PublicKey.Printed] returns.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, _, err = ParsePublicKey(text)
	return err
}

// ValidateKeys checks the keys of the operator and the validators. It is for a chain that is being
// launched or joined. One that already runs must still open, and such a validator is one of its faulty ones.
func (ch *Charter) ValidateKeys() error {
	for _, v := range ch.Validators {
		if err := v.Key.Validate(); err != nil {
			return fmt.Errorf("the validator %s: %w", v.Name, err)
		}
	}
	if err := ch.Operator.Validate(); err != nil {
		return fmt.Errorf("the operator: %w", err)
	}
	return nil
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// MarshalText writes lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "signature") }

// PrivateKey is an Ed25519 private key.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewPrivateKey derives a key from a secret, random seed.
func NewPrivateKey(seed [32]byte) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// byteOrderMark is what editors on Windows may put before a file's text.
const byteOrderMark = "\ufeff"

// ParsePrivateKey reads the contents of a key file, such as 'barge namespace keygen' writes: the seed in hex.
// Its error shows no part of them.
func ParsePrivateKey(data []byte) (PrivateKey, error) {
	var seed [32]byte
	if decodeHex(seed[:], bytes.TrimPrefix(data, []byte(byteOrderMark)), "seed") != nil {
		return PrivateKey{}, errors.New("a private key is 64 hex digits")
	}
	return NewPrivateKey(seed), nil
}

// Seed returns the secret that the key was derived from.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key.Seed()) }

// Public returns the matching public key.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Sign signs a payload for one purpose on this chain.
func (g *Genesis) Sign(key PrivateKey, purpose string, payload []byte) Signature {
	return Signature(ed25519.Sign(key.key, g.signedBytes(purpose, payload)))
}

// Verify checks what a validator signed with [Genesis.Sign] and its voting key.
func (ch *Charter) Verify(validator int, purpose string, payload []byte, sig Signature) error {
	if validator < 0 || validator >= len(ch.keys) ||
		!ed25519.VerifyExpandedWithOptions(ch.keys[validator], ch.signedBytes(purpose, payload), sig[:], zip215) {
		return ErrSignature
	}
	return nil
}

// VerifyByNetworkKey is [Charter.Verify] for what a validator signs with its network key.
func (ch *Charter) VerifyByNetworkKey(validator int, purpose string, payload []byte, sig Signature) error {
	if validator < 0 || validator >= len(ch.Validators) ||
		!ed25519.VerifyWithOptions(ch.Validators[validator].Key[:], ch.signedBytes(purpose, payload), sig[:], zip215) {
		return ErrSignature
	}
	return nil
}

// signedBytes binds a payload to its purpose and chain, so that no signature
// can be replayed as something else or somewhere else.
func (g *Genesis) signedBytes(purpose string, payload []byte) []byte {
	b := append(make([]byte, 0, 128), "barge/1/"...)
	b = append(append(b, purpose...), 0)
	return append(append(b, g.hash[:]...), payload...)
}

// Ticket is the operator's permission for a follower to join the network.
type Ticket struct {
	Name      string    `json:"name"`
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

// IssueTicket admits the follower that holds key.
func (g *Genesis) IssueTicket(operator PrivateKey, name string, key PublicKey) Ticket {
	t := Ticket{Name: name, Key: key}
	t.Signature = g.Sign(operator, "ticket", t.payload())
	return t
}

// VerifyTicket checks that this chain's operator issued t, with a key whose tickets stand, and that t does not have another validator's name.
func (ch *Charter) VerifyTicket(t Ticket) error {
	if !isName(t.Name) || !slices.ContainsFunc(ch.issuers, func(issuer PublicKey) bool { return ch.signedBy(issuer, "ticket", t.payload(), t.Signature) }) {
		return errors.New("the ticket was not issued by this chain's operator")
	}
	if i := ch.IndexOfName(t.Name); i >= 0 && ch.Validators[i].Key != t.Key {
		return fmt.Errorf("the ticket's name, %s, is a validator's", t.Name)
	}
	return t.Key.Validate()
}

func (t Ticket) payload() []byte { return append(appendName(nil, t.Name), t.Key[:]...) }
