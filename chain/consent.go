package chain

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

// Consent is a key's word that it may become the operator's. It signs a recent block, so no charter
// can name a key that is mistyped or has been lost. As text it is its encoding in hex, which begins with the key.
type Consent struct {
	Key       PublicKey
	Height    uint64
	Hash      Hash
	Signature Signature
}

const consentPurpose = "consent"

// SignConsent returns that of a key, as of a block.
func (g *Genesis) SignConsent(key PrivateKey, tip Anchor) Consent {
	c := Consent{Key: key.Public(), Height: tip.Height, Hash: tip.Hash}
	c.Signature = g.Sign(key, consentPurpose, c.appendClaim(nil))
	return c
}

// Appoint has a proposal make the key of a consent the operator's.
func (m *Motion) Appoint(c Consent) { m.Operator, m.Consent = c.Key, c }

// checkConsent checks all of a proposal's consent but its block.
func (ch *Charter) checkConsent(m *Motion) error {
	switch c := m.Consent; {
	case m.Operator == ch.Operator && c != Consent{}:
		return errors.New("that key is the operator's already")
	case m.Operator != ch.Operator && (c.Key != m.Operator || !ch.signedBy(c.Key, consentPurpose, c.appendClaim(nil), c.Signature)):
		return fmt.Errorf("%w: the new operator's key has not given its consent on this chain", ErrSignature)
	}
	return nil
}

// CheckConsentIsRecent fails if a proposal names a new operator whose consent is not about one of the last blocks.
// Those are a window's, since that key is kept offline while people approve, and no node can renew its word.
func (ch *Charter) CheckConsentIsRecent(m *Motion, at Occasion) error {
	lasts := max(RotationLasts, uint64(ch.Retention.Duration/ch.BlockInterval.Duration))
	if c := m.Consent; m.Operator != ch.Operator && !at.follows(c.Height, c.Hash, lasts) {
		return fmt.Errorf("%w: the new operator's key has signed block %d, which is not one of the last %d", ErrStaleChange, c.Height, lasts)
	}
	return nil
}

func (c Consent) appendClaim(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, c.Key[:]...), c.Height), c.Hash[:]...)
}

func (c Consent) append(b []byte) []byte { return append(c.appendClaim(b), c.Signature[:]...) }

func readConsent(r *reader) Consent {
	return Consent{PublicKey(r.hash()), r.uint64(), r.hash(), r.signature()}
}

// MarshalText implements [encoding.TextMarshaler].
func (c Consent) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c.append(nil)), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (c *Consent) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err == nil {
		*c, err = decode(data, "consent", readConsent)
	}
	return err
}
