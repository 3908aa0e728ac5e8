package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// Only the third node has the order. The others were overlooked, or lie.
func TestNoMajorityCanPassOffABlockThatWasGivenUp(t *testing.T) {
	for _, liars := range [][]string{nil, {"a"}, {"a", "b"}} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			lost := b.giveUp(ctx, 20*time.Second, "c")
			b.told, b.liars = 1000, liars
			time.Sleep(5 * time.Second)
			if block := must(b.connect(nil).Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
				t.Errorf("with the liars %v it gives the old block %d", liars, lost.Height)
			}
			if r := must(b.connect(nil).Post(ctx, "a", []byte("lost"))); !b.isKept(r.Height, r.BlockHash) {
				t.Errorf("with the liars %v it is saved in the old block %d", liars, r.Height)
			}
		})
	}
}

func TestNoNodeThatLacksTheOrderGivesTheLatestBlockOrTheRegistry(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.giveUp(ctx, 20*time.Second, "c")
		b.told = 1000
		if block := must(b.connect(nil).Latest(ctx)); !b.isKept(block.Header().Height, block.Hash()) {
			t.Errorf("its latest block is the old %d", block.Header().Height)
		}
		synctest.Wait()
		b.dead = []string{"c"}
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if _, err := b.connect(nil).Registry(ctx); err == nil {
			t.Error("it gives the old branch's registry")
		}
	})
}

// forkLongAgo leaves "lost" in a branch that ends at once. The other goes on for so many blocks before the order, and so many after it.
func (b *branches) forkLongAgo(ctx context.Context, before, after int) chain.Receipt {
	lost := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
	b.old.Halt(time.Hour)
	time.Sleep(time.Duration(before) * b.kept.BlockInterval.Duration)
	b.kept.Enter(1000)
	time.Sleep(time.Duration(after) * b.kept.BlockInterval.Duration)
	b.told = 1000
	return lost
}

func TestOneNodeProvesAKeptBlockOfAnyAge(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.forkLongAgo(ctx, 1200, 20)
		ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()

		// The second node shows no block of the latest era.
		b.order("c")
		b.liars = []string{"a"}
		if block := must(b.connect(nil).Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
			t.Errorf("it gives the old block %d", lost.Height)
		}

		synctest.Wait()
		b.dead = []string{"a", "b"}
		c := b.connect(nil)
		b.streams.Store(0)
		for _, height := range []uint64{1, 600, 1, 100, 620} {
			must(c.Block(ctx, height))
		}
		if asked := b.streams.Load(); asked > 2 {
			t.Errorf("it fetches the headers again: %d requests for two runs of heights", asked)
		}
		for block, err := range b.connect(nil).Blocks(ctx, 1100) {
			if err != nil {
				t.Fatal(err)
			} else if block.Certificate().Era > 0 {
				break
			}
		}
	})
}

func TestNoMajorityOfLiarsCanPassOffABranchThatPartedLongBeforeTheOrder(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.forkLongAgo(ctx, 1100, 2)
		b.order("c")
		b.liars = []string{"a", "b"}
		if block := must(b.connect(nil).Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
			t.Errorf("it gives the old block %d", lost.Height)
		}
	})
}

// readAcrossAJump reads block 1 from a keeper that has skipped the heights from one through 400. The order comes at about block 50, and 400 more follow.
func readAcrossAJump(t *testing.T, first int) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		keeper := n.Add(func(cfg *api.Config) { cfg.Archive = true })
		time.AfterFunc(time.Duration(first-1)*time.Second, func() { keeper.CutOff(client.Live) })
		time.AfterFunc(50*time.Second, func() { n.Enter(1000) })
		time.Sleep(450 * time.Second)
		blocks := n.Blocks()
		must(0, keeper.Store.Backfill(chaintest.Outlines(headersOf(blocks[first-1:400]))))
		must(0, keeper.Store.FastForward(blocks[400]))
		keeper.Heal()
		if _, err := keeper.Block(ctx, 200); err == nil {
			t.Fatal("the keeper has not jumped")
		}
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		told := must(client.New(client.Config{Genesis: n.Genesis, Era: 1000, Nodes: []string{keeper.URL}, HTTP: n.HTTP}))
		if block, err := told.Block(ctx, 1); err != nil || block.Hash() != blocks[0].Hash() {
			t.Errorf("the kept block is unreadable: %v", err)
		}
	})
}

func headersOf(blocks []chain.Block) (headers []*chain.Header) {
	for _, b := range blocks {
		headers = append(headers, b.Header())
	}
	return headers
}

func TestAJumpAfterAnOrderLeavesEarlierBlocksReadable(t *testing.T) { readAcrossAJump(t, 70) }

func TestAJumpOverAnOrderLeavesEarlierBlocksReadable(t *testing.T) { readAcrossAJump(t, 2) }
