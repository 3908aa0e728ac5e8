package order_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

func TestTheSizesOfAProfileFitEachOther(t *testing.T) {
	for _, maxBlobs := range []int{1, 6, 7, 255, 256, 4096} {
		charter := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = maxBlobs, min(maxBlobs*chain.MaxBlobSize, 64<<20) }).Charter
		p := order.ProfileOf(charter)
		for what, holds := range map[string]bool{
			"a post that is carried fits one offer, and is not given": p.Carried <= wire.MaxCarried && p.Carried <= p.Batch,
			"pieces are given no later than a batch":                  p.Pieces <= p.Batch,
			"at six blobs a block nothing is carried or given":        maxBlobs > 6 || p.Carried == 0 && p.Pieces >= charter.MaxBlockBytes(),
			"the far window is a small part of the first capacity":    4*p.FarWindow <= p.FirstCapacity,
		} {
			if !holds {
				t.Errorf("with %d blobs a block it is false that %s: %+v", maxBlobs, what, p)
			}
		}
	}
}
