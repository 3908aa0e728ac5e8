package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
)

const (
	printedPrefix = "bargepub_"
	checksumSize  = 4
)

// Printed returns the form in which people pass a public key on: "bargepub_", its 64 hex digits, and the first 8 of its SHA-256.
// A private key's file has 64 hex digits too, so only this form shows that a value may be published.
func (k PublicKey) Printed() string {
	sum := sha256.Sum256(k[:])
	return printedPrefix + k.String() + hex.EncodeToString(sum[:checksumSize])
}

// ParsePublicKey reads what [PublicKey.Printed] returns, or bare hex, which may be a private key. Its errors do not show the text.
func ParsePublicKey(text []byte) (k PublicKey, isBare bool, err error) {
	text = bytes.ToLower(bytes.TrimSpace(text))
	digits, isPrinted := bytes.CutPrefix(text, []byte(printedPrefix))
	if !isPrinted {
		err = decodeHex(k[:], text, "public key")
		return k, true, err
	}
	if len(digits) != 2*(len(k)+checksumSize) || decodeHex(k[:], digits[:2*len(k)], "public key") != nil || k.Printed() != string(text) {
		return PublicKey{}, false, errors.New("a public key does not match its checksum: copy all of it again")
	}
	return k, false, nil
}
