package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest. In a vote, the zero Hash means "no block".
type Hash [sha256.Size]byte

// Sum returns the SHA-256 of data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// ParseHash reads a hash written as 64 hex digits.
func ParseHash(s string) (Hash, error) {
	var h Hash
	err := h.UnmarshalText([]byte(s))
	return h, err
}

// IsZero reports whether h is the zero Hash.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hex.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

// decodeHex takes either case, and ignores a leading 0x and white space at the ends.
func decodeHex(dst, text []byte, what string) error {
	if text = bytes.TrimSpace(text); len(text) >= 2 && bytes.EqualFold(text[:2], []byte("0x")) {
		text = text[2:]
	}
	if len(text) != 2*len(dst) {
		return fmt.Errorf("a %s is %d hex digits, not %d", what, 2*len(dst), len(text))
	}
	if _, err := hex.Decode(dst, text); err != nil {
		return fmt.Errorf("a %s is written in hex: %w", what, err)
	}
	return nil
}
