package signer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// A former member last signed before an order, below or above the height at which the chain now ends.
func TestAFormerMemberIsEnrolledInTheEraOfItsOrder(t *testing.T) {
	for _, signed := range []uint64{5, 50} {
		b, order := newBooth(t), chain.Order{Era: 7}
		s, _, err := b.server.config.Keeper.Open(b.Charter, 0, chain.Order{})
		if err == nil {
			_, err = s.Vote(chain.Position{Height: signed, Step: chain.Pass}, chain.Hash{})
		}
		if err != nil {
			t.Fatal(err)
		}
		b.memory = vfs.NewMem()
		b.restart()
		keeper := b.server.config.Keeper
		if err := keeper.Enrol(b.Genesis, order, 20); err != nil {
			t.Fatal(err)
		}
		s, start, err := keeper.Open(b.Charter, 0, order)
		if err != nil {
			t.Fatal(err)
		}
		if !start.Proved || s.Floor() != 20 {
			t.Errorf("having signed at %d, it has the floor %d, and starts with %+v", signed, s.Floor(), start)
		}
	}
}
