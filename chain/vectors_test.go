package chain

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"
	"time"
)

// The vectors were made by another implementation, from the description in the same document.
func TestPostsAreSignedAsDocumented(t *testing.T) {
	document, err := os.ReadFile("../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(i)
	}
	g := &Genesis{hash: Hash(bytes.Repeat([]byte{0x11}, len(Hash{})))}
	for at, blobs := range map[time.Duration][]string{24 * time.Hour: {"hello"}, 0: {"one", "two"}} {
		var refs []BlobRef
		for _, blob := range blobs {
			refs = append(refs, BlobRef{Namespace: "acme", Commitment: Sum([]byte(blob)), Size: len(blob)})
		}
		p := g.SignPost(NewPrivateKey(seed), nil, refs, at)
		for _, value := range [][]byte{p.Author[:], p.Signature[:]} {
			if !bytes.Contains(document, hex.AppendEncode(nil, value)) {
				t.Errorf("the post of %q gives %x, which docs/api.md does not have", blobs, value)
			}
		}
	}
}
