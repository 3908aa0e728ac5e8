package budget

import (
	"testing"

	"github.com/barge-chain/barge/internal/net/wire"
)

// A validator can sign any number of opens, parts and seals for its own rounds, and each is checked.
func TestEveryFrameOfAStreamPaysForASignature(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindOpen, wire.KindPart, wire.KindSeal} {
		if price := priceOf(kind, 0)[cpu]; price < framePrice[cpu]+checkPrice[cpu] {
			t.Errorf("a frame of kind %s costs %v µs", kind, price)
		}
	}
}
