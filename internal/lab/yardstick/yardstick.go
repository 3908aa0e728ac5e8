// Package yardstick times a fixed piece of work, so that a test of processor time can tell a slow host from slow code.
package yardstick

import (
	"crypto/ed25519"
	"time"
)

// SignatureCheck checks so many signatures, and returns how long one has taken by a clock.
// It runs only the standard library's code, so no change to Barge can move it.
func SignatureCheck(checks int, clock func() time.Duration) time.Duration {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, nil)
	began := clock()
	for range checks {
		ed25519.Verify(public, nil, signature)
	}
	return (clock() - began) / time.Duration(checks)
}
