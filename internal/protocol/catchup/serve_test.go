package catchup

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A peer bans the sender of a frame that is over the limit.
func TestAReplyOfLargeBlocksFitsItsFrame(t *testing.T) {
	n := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 20 })
	s, err := store.Open(vfs.NewMem(), "data", n.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for height, count := range []int{9, 20} {
		var blobs []chain.Blob
		for i := range count {
			blobs = append(blobs, chaintest.Blob(bytes.Repeat([]byte{byte(height), byte(i)}, chain.MaxBlobSize/2)))
		}
		if err := s.Commit(n.Block(s.Bounds().Tip, "a", blobs...)); err != nil {
			t.Fatal(err)
		}
	}
	for _, from := range []uint64{1, 2} {
		reply := Serve(s, &wire.SyncRequest{From: from, Count: 2, WantTip: true})
		if size, limit := len(wire.Encode(reply)), wire.LimitsOf(n.Charter).Largest(); size > limit || len(reply.Blocks) == 0 {
			t.Errorf("the reply from %d has %d blocks in %d bytes; the limit is %d", from, len(reply.Blocks), size, limit)
		}
	}
}
