package validator

import (
	"bytes"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestAProposerOfTwoHeightsAsksOnceWhileItFillsTheLastGap(t *testing.T) {
	useNetwork(t, func(p *chain.Params) {
		p.MaxBlobs, p.BlockBytes = 40, 2*chain.MaxBlobSize
	})
	r := newRig(t, 0)
	for !r.heights.IsProposer() || r.heights.Next().Proposer() != 0 {
		if r.commit(r.header()); r.heights.Tip().Height > 1000 {
			t.Fatal("it never has two turns in a row")
		}
	}
	ingress := r.others[0]
	offer := func(blobs ...chain.Blob) {
		r.hear(ingress, &wire.Offer{Posts: []wire.Offered{{Signed: network.SignPost(network.Keys[ingress], nil, pool.Refs("a", blobs), r.heights.Tip().Elapsed)}}})
	}
	large := []chain.Blob{chaintest.Blob(bytes.Repeat([]byte{1}, 100_000)), chaintest.Blob(bytes.Repeat([]byte{2}, 100_000))}
	offer(large...)
	for _, blob := range large {
		r.hear(ingress, &wire.Blob{Blob: blob})
	}
	sentTo[*wire.Want](r, ingress)
	offer(chaintest.Blob([]byte("small")))
	for range 10 {
		r.wait(10 * ms)
	}
	if wants := len(sentTo[*wire.Want](r, ingress)); wants != 1 {
		t.Errorf("it has asked for the small blob %d times", wants)
	}
}
