package chain_test

import (
	"errors"
	"slices"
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

func TestBlocksKeepTheirOwnRetentionAndExpireInOrder(t *testing.T) {
	n := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = 5 * time.Second })
	anchors := []chain.Anchor{n.Anchor()}
	for _, seconds := range []time.Duration{300, 5, 400, 100, 100, 20} {
		var blocks []chain.Block
		blocks, n = n.Amend(anchors[len(anchors)-1], func(m *chain.Motion) { m.Retention.Duration = seconds * time.Second })
		for _, b := range blocks {
			anchors = append(anchors, b.Header().Anchor())
		}
	}
	earliest := 1
	for range 400 {
		tip := n.Header(anchors[len(anchors)-1], "").Anchor()
		anchors, earliest = append(anchors, tip), 1
		for height := 1; height < int(tip.Height); height++ {
			next := anchors[height+1]
			if n.IsPastDate(next, tip) && slices.ContainsFunc(anchors[1:height+1], func(a chain.Anchor) bool { return tip.Time.Sub(a.Time) <= n.CharterAt(a.Height).Retention.Duration }) {
				t.Fatalf("at %d a node may refuse block %d, and so one within its window", tip.Height, height)
			}
			if !n.Expired(next, tip) {
				continue
			}
			if earliest++; earliest != height+1 || tip.Time.Sub(next.Time) <= n.CharterAt(uint64(height)).Retention.Duration {
				t.Fatalf("at %d, block %d expires out of order or within its window", tip.Height, height)
			}
		}
	}
	if kept := len(anchors) - earliest; kept > 30 {
		t.Errorf("in the end %d blocks are kept", kept)
	}
}
