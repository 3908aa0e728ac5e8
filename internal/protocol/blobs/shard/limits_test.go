package shard_test

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

func TestTheLimitsOnFramesCoverEachCharterOfAChainThatGrowsOrShrinks(t *testing.T) {
	type shape struct{ validators, blobs int }
	shapes := []shape{{2, 6}, {4, 6}, {4, 256}, {8, 6}, {17, 6}, {17, 256}, {40, 256}}
	for _, from := range shapes {
		for _, to := range shapes {
			first := chaintest.New(from.validators, func(p *chain.Params) { p.MaxBlobs = from.blobs })
			before := wire.LimitsOf(first.Charter)
			_, next := first.Amend(first.Anchor(), func(m *chain.Motion) {
				m.Validators, m.MaxBlobs, m.BlockBytes = nil, to.blobs, to.blobs*chain.MaxBlobSize
				for i := range to.validators {
					m.Validators = append(m.Validators, chaintest.Newcomer(fmt.Sprint("new", i)))
				}
			})
			limits := wire.LimitsOf(next.Charter)
			for kind := range wire.Kind(128) {
				if limits.Size(kind) < before.Size(kind) {
					t.Errorf("from %v to %v, the limit on a %s falls", from, to, kind)
				}
			}
			for _, ch := range []*chain.Charter{first.Charter, next.Charter} {
				for kind, layout := range map[wire.Kind]shard.Layout{wire.KindShard: shard.ForProposer(ch, 0), wire.KindPiece: shard.ForRepair(ch)} {
					const labelAndPath = 800
					if size := layout.FragmentSize(ch.MaxRowSize()) + labelAndPath; size > limits.Size(kind) {
						t.Errorf("from %v to %v, a %s of charter %d has %d bytes, and the limit is %d", from, to, kind, ch.Number, size, limits.Size(kind))
					}
				}
			}
		}
	}
}
