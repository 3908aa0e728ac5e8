package validator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// dealerRig returns the proposer of height 4 at height 2, on a chain that seals at once and has turns of 8 MiB.
func dealerRig(t *testing.T) *rig {
	for i := range 20 {
		useNetwork(t, func(p *chain.Params) {
			p.ChainID, p.Pace, p.MaxBlobs, p.BlockBytes = fmt.Sprint("chain-", i), chain.Eager, 1024, 16<<20
		})
		schedule := proposers.New(network.Charter)
		schedule.Add(network.Header(network.Anchor(), ""))
		self := schedule.Order(4).Proposer(0)
		if !slices.ContainsFunc([]uint64{1, 2, 3}, func(height uint64) bool { return schedule.Order(height).Proposer(0) == self }) {
			r := newRig(t, self)
			r.commit(r.header())
			return r
		}
	}
	t.Fatal("in no chain is the first turn of a validator at height 4")
	return nil
}

func pieces(name string, count int) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, chaintest.Blob(append(bytes.Repeat([]byte{'.'}, chain.MaxBlobSize-16), fmt.Sprint(name, i)...)))
	}
	return blobs
}

// give has an ingress validator give a post to height 4, and deliver it.
func (r *rig) give(blobs []chain.Blob) {
	ingress := r.others[0]
	signed := network.SignPost(network.Keys[ingress], nil, pool.Refs("a", blobs), r.heights.Tip().Elapsed)
	r.hear(ingress, &wire.Offer{Height: 4, Posts: []wire.Offered{{Signed: signed}}})
	r.wait(10 * ms)
	for _, blob := range blobs {
		r.hear(ingress, &wire.Blob{Blob: blob})
	}
	r.wait(10 * ms)
}

// expectDealt fails unless so many blobs have been dealt for height 4 since the last call.
func (r *rig) expectDealt(want int, when string) {
	r.t.Helper()
	dealt := 0
	for _, m := range sentTo[*wire.Shard](r, r.others[0]) {
		if m.Label.Height == 4 {
			dealt += m.Label.Row.Blobs
		}
	}
	if dealt != want {
		r.t.Fatalf("%s it deals %d blobs, want %d", when, dealt, want)
	}
}

func TestGivenPostsAreDealtFromTheGrandparentsSealOnAndNamedOnce(t *testing.T) {
	r := dealerRig(t)
	r.give(pieces("first", 8))
	r.expectDealt(0, "before height 2 is sealed")
	second := r.header()
	r.seal(second, nil)
	r.expectDealt(8, "at that seal")
	r.commit(second)
	r.give(pieces("second", 8))
	r.expectDealt(8, "before height 3 is sealed")
	r.commit(r.header())
	r.wait(network.LongestGap())
	r.expectDealt(0, "in its turn")
	if seals := sentTo[*wire.Seal](r, r.others[0]); len(seals) != 1 || len(seals[0].Header.Blobs) != 16 || len(seals[0].Header.Skipped) > 0 {
		t.Fatalf("it seals %v", seals)
	}
}

func TestAGivenPostThatAnotherProposerHasDealtWaitsForTheParentsSeal(t *testing.T) {
	r := dealerRig(t)
	twice := pieces("twice", 8)
	r.commit(r.header())
	r.inventory.ReceiveRow(chaintest.Row("a", twice...))
	r.give(twice)
	r.expectDealt(0, "beside another's row")
	r.seal(r.header(), nil)
	r.expectDealt(8, "once the parent has left it out")
}

func TestNothingIsDealtEarlyWhileBlocksSkipMuch(t *testing.T) {
	r := dealerRig(t)
	var rows []*chain.Row
	var skips chain.Set
	for some := range slices.Chunk(pieces("skipped", 32), 8) {
		rows = append(rows, chaintest.Row("a", some...))
	}
	for i := range 32 {
		skips.Add(i)
	}
	r.commit(r.headerOf(skips, rows...))
	r.give(pieces("given", 8))
	r.expectDealt(0, "after a block that has skipped half of a turn")
	r.seal(r.header(), nil)
	r.expectDealt(8, "at the parent's seal")
}
