package client_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

// Whatever a node sends, only the block that was signed verifies.
func FuzzBlock(f *testing.F) {
	n := chaintest.New(4)
	signed := n.Block(n.Anchor(), "a", chaintest.Blob([]byte("x")))
	honest := must(json.Marshal(client.NewBlock(n.Genesis, signed.Proof())))
	f.Add(honest)
	for _, wraps := range []string{"4294967296", "-4294967296"} { // The signed encoding has 32 bits for a round.
		f.Add(bytes.Replace(honest, []byte(`0,"heard"`), []byte(wraps+`,"heard"`), 1))
		f.Add(bytes.Replace(honest, []byte(`0,"signers"`), []byte(wraps+`,"signers"`), 1))
	}
	f.Fuzz(func(t *testing.T, answer []byte) {
		chaintest.CapAllocation(t, 64<<10+256*len(answer), func() {
			var b client.Block
			if json.Unmarshal(answer, &b) != nil {
				return
			}
			if got, err := b.Verify(n.Genesis); err == nil && (!reflect.DeepEqual(got.Header(), signed.Header()) || b.Certificate.Round != 0) {
				t.Fatalf("%s verifies", answer)
			}
		})
	})
}
