package p2p

import (
	"fmt"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// At 6 blobs the bounds are 16 and 32 MiB. With larger blocks they are 7 and 14 blocks.
func TestOutboxesGrowWithTheBlock(t *testing.T) {
	for _, c := range []struct{ blobs, forOne, forAll int }{{6, 21, 42}, {30, 7, 14}, {60, 7, 14}} {
		t.Run(fmt.Sprint(c.blobs, " blobs"), func(t *testing.T) {
			network := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = c.blobs })
			blobs := slices.Repeat([]chain.Blob{fullBlob}, c.blobs)
			h := network.Header(network.Anchor(), "a", blobs...)
			proof := chain.Proof{Header: h, Certificate: network.Certificate(h, 0, chain.Precommit)}
			block := &wire.SyncReply{Blocks: []wire.Block{{Proof: proof, Blobs: blobs}}}
			for peers, want := range map[int]int{1: c.forOne, 3: c.forAll} {
				if got := countWaiting(t, network, peers, block, want+1); got != want {
					t.Errorf("%d full blocks can wait for %d peers, not %d", got, peers, want)
				}
			}
		})
	}
}

// countWaiting sends m to some peers in turn, and counts how often it can before a session ends.
// The sessions have no writer, so no socket takes a part.
func countWaiting(t *testing.T, network *chaintest.Network, peers int, m wire.Message, most int) (sent int) {
	n := start(t, Config{Genesis: network.Genesis, Key: network.Keys[0]})
	defer n.Close()
	others := network.Validators[1 : 1+peers]
	n.mu.Lock()
	for _, v := range others {
		n.begin(n.newSession(link{}, wire.Greeting{Contact: wire.Contact{Key: v.Key}}, true))
	}
	n.mu.Unlock()
	for ; sent < most; sent++ {
		n.Send(m, others[sent%peers].Key)
		if slices.ContainsFunc(others, func(v chain.Validator) bool { return n.session(v.Key) == nil }) {
			break
		}
	}
	return sent
}
