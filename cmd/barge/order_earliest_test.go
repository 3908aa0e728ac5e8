package main

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

func TestAnOrderCallsNoBlockExpiredThatItsNodesStillHave(t *testing.T) {
	draft := func(earliest, tip uint64) forks.Order {
		return forks.Order{Order: chain.Order{Era: 1, Earliest: earliest, Height: tip}}
	}
	pruned := draft(90, 100)
	for want, others := range map[uint64][]forks.Order{
		10: {draft(10, 99)},
		20: {draft(20, 60), draft(50, 89)},
		90: {draft(10, 88), draft(0, 0)}, // Nobody has block 89.
	} {
		if order, err := mergeDrafts(append(others, pruned)); err != nil || order.Earliest != want {
			t.Errorf("its earliest height is %d, and not %d: %v", order.Earliest, want, err)
		}
	}
}
