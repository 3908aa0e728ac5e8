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
		p.MaxBlobs, p.BlockBytes, p.Validators[0].Power = 40, 2*chain.MaxBlobSize, 1000
	})
	r := newRig(t, 0)
	if !r.heights.IsProposer() || r.heights.Next().Proposer() != 0 {
		t.Fatal("it does not have both turns")
	}
	ingress := r.others[0]
	offer := func(blobs ...chain.Blob) {
		r.hear(ingress, &wire.Offer{Posts: []wire.Offered{{Signed: network.SignPost(network.Keys[ingress], nil, pool.Refs("a", blobs), 0)}}})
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
