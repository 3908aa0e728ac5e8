package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// largeChain returns blocks of three rows each.
func largeChain(length int) (*chaintest.Network, []chain.Block) {
	g := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 18 })
	var blocks []chain.Block
	for parent := g.Anchor(); len(blocks) < length; parent = blocks[len(blocks)-1].Header().Anchor() {
		var blobs []chain.Blob
		for i := range g.MaxBlobs {
			blobs = append(blobs, chaintest.Blob(bytes.Repeat([]byte{byte(len(blocks)), byte(i)}, chain.MaxBlobSize/2)))
		}
		blocks = append(blocks, g.Block(parent, "a", blobs...))
	}
	return g, blocks
}

func spoilBlobOnDisk(t *testing.T, disk *vfs.MemFS, index int) {
	data, err := disk.UnsafeGetFileDataBuffer("store/blobs/0000000001.seg")
	must(t, err)
	data[index*(chain.MaxBlobSize+8)+100] ^= 1
}

func TestALargeBlockIsFetchedAndRepairedThoughNoPeerHasItWhole(t *testing.T) {
	g, blocks := largeChain(3)
	first, second, own := vfs.NewMem(), vfs.NewMem(), vfs.NewMem()
	a, b := storeOf(t, first, g, blocks), storeOf(t, second, g, blocks)
	spoilBlobOnDisk(t, first, 0)
	spoilBlobOnDisk(t, second, 17)
	s := newSceneOn(t, own, g, asFollower, 1)
	s.hear(0, &wire.Quorum{Proof: blocks[2].Proof()})
	s.serve(3*time.Second, a, b, a, b)
	s.mustHoldWhole(blocks)

	spoilBlobOnDisk(t, own, 0)
	spoilBlobOnDisk(t, own, 17)
	s.Repair(1)
	s.serve(3*time.Second, a, b, a, b)
	s.mustHoldWhole(blocks)
}
