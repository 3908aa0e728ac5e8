package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// after returns the commit of an empty child that comes some time after its parent.
func after(n *chaintest.Network, parent chain.Anchor, step time.Duration) chain.Block {
	draft := *n.Header(parent, "")
	draft.Time = parent.Time.Add(step)
	return n.Commit(n.Extend(parent, draft))
}

func TestACharterExpiresNoSoonerThanItsLastBlock(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 2 * time.Second, time.Hour} {
		old := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = time.Minute })
		block, n := old.Announce(old.Anchor(), old.Approved(old.Propose(0), old.Anchor()))
		for range chain.CharterDelay - 1 {
			block = after(old, block.Header().Anchor(), step)
		}
		first := after(n, block.Header().Anchor(), step).Header().Anchor()
		tip := first
		for !old.HasExpiredBy(tip.Height, tip.Uptime) {
			tip = after(n, tip, time.Second).Header().Anchor()
		}
		if !n.Expired(first, tip) || tip.Height > first.Height+70+2*chain.CharterDelay {
			t.Errorf("with %s between the blocks while its successor is pending, it expires %d blocks after its end", step, tip.Height-first.Height)
		}
	}
}

func TestNoOrderReturnsToACharterThatHasExpired(t *testing.T) {
	old := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = time.Second })
	old.Era = 1
	order := func(era chain.Era, height uint64) error {
		return old.VerifyOrder(old.SignOrder(old.OperatorKey, chain.Order{Era: era, Height: height, Hash: chain.Hash{1}}))
	}
	blocks, n := old.Amend(old.AnchorAt(5), chaintest.ReplaceAll("a"))
	for tip := last(blocks); !old.HasExpiredBy(tip.Height, tip.Uptime); tip = after(n, tip, time.Second).Header().Anchor() {
		if err := order(2, 1); err != nil {
			t.Fatalf("at height %d: %v", tip.Height, err)
		}
	}
	for _, height := range []uint64{1, n.From - 2} {
		if err := order(2, height); !errors.Is(err, chain.ErrOrderTooDeep) {
			t.Errorf("back to block %d: %v", height, err)
		}
	}
	if err := errors.Join(order(2, n.From-1), order(1, 1)); err != nil {
		t.Errorf("one that needs no retired key, or that the chain has gone by: %v", err)
	}
}
