package main

import (
	"math"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

// The operator has left out a draft that was written before the other, and makes the order again with it.
func TestAnOrderThatIsMadeAgainWithAForgottenDraftIsALaterOne(t *testing.T) {
	n := chaintest.New(1)
	first := n.Block(n.Anchor(), "a")
	second := n.Block(first.Header().Anchor(), "a")
	short, forgotten := forks.NewOrder(n.Charter, 100, first.Certified, 0, nil), forks.NewOrder(n.Charter, 90, second.Certified, 0, nil)
	orderOf := func(drafts ...forks.Order) (forks.Order, error) {
		order, err := mergeDrafts(drafts)
		if err == nil {
			order.Era, err = (&orderFlags{maxAge: math.MaxInt64}).eraOf(order, signing{})
		}
		return order, err
	}
	given, err := orderOf(short)
	if err != nil || given.Era != short.Era {
		t.Fatalf("one draft, which may be of the order in force, gives era %d: %v", given.Era, err)
	}
	if again, err := orderOf(short, forgotten); err != nil || again.Era <= given.Era || again.Hash != second.Hash() {
		t.Errorf("order %d is followed by %+v: %v", given.Era, again.Order, err)
	}
}
