package blobs_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
)

// dealEarly returns a relay at height 2, which has been dealt so many rows of 1 MiB for height 4. The relay also gets all the other shards of the first.
func dealEarly(t *testing.T, pace chain.Pace, rows int) (n *node, first []chain.Blob, relayed int) {
	net := chaintest.New(7, func(p *chain.Params) { p.Pace, p.MaxBlobs, p.BlockBytes = pace, 1024, 16<<20 })
	for self := range net.Validators {
		n = newNodeOf(t, net, self)
		if n.Commit("a"); n.Heights.Later().Proposer() != self {
			break
		}
	}
	blobs, dealer := several(8*rows, chain.MaxBlobSize), n.Heights.Later().Proposer()
	for i := range rows {
		shards := dealtBy(net, dealer, 4, 0, rowOf(blobs[8*i:][:8]...), func([][]byte) {})
		n.Must(n.onShard(dealer, shards[n.Env.Index]))
		if sent, _ := blobstest.Take[*wire.Shard](n.Node); len(sent) > 0 {
			relayed++
		}
		if i == 0 {
			n.hear(5, shards)
		}
	}
	return n, blobs[:8], relayed
}

func TestARowThatIsDealtTwoHeightsAheadIsRelayedAndKeptUntilItsHeight(t *testing.T) {
	n, row, relayed := dealEarly(t, chain.Eager, 1)
	for range 2 {
		n.Commit("a")
		n.Sweep()
	}
	if relayed != 1 || !n.has(row...) {
		t.Fatalf("it has relayed %d rows, and at their height has the blobs: %v", relayed, n.has(row...))
	}
	n.Commit("a")
	if n.Sweep(); n.has(row...) {
		t.Error("it keeps the row beyond its height")
	}
}

func TestOnlyAnHonestTurnIsRelayedTwoHeightsAhead(t *testing.T) {
	for pace, want := range map[chain.Pace]int{chain.Eager: 8, chain.Steady: 0} {
		if _, _, relayed := dealEarly(t, pace, 12); relayed != want {
			t.Errorf("with the %v pace it relays %d rows, want %d", pace, relayed, want)
		}
	}
}

func TestARowThatWasDealtAheadIsWrittenAsItsHeightOpens(t *testing.T) {
	n, row, _ := dealEarly(t, chain.Eager, 1)
	for height := 3; height <= 4; height++ {
		n.Commit("a")
		n.Sweep()
		n.Staging().StageEarly()
		if n.Host.FinishBackground(); n.Staging().IsDurable(rowOf(row...).Ref()) != (height == 4) {
			t.Errorf("at height %d the row of height 4 is durable: %v", height, height != 4)
		}
	}
}
