package pool_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestAManifestWithAWrongSizeIsRefusedOnceItsPieceIsCommitted(t *testing.T) {
	n := newNode(t)
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(make([]byte, 100))})
	right, wrong := payload.ManifestIn("a"), payload.ManifestIn("a")
	wrong.Size++
	sound, early := n.post("a", right.Blob()), n.post("a", wrong.Blob())
	n.block()
	n.expect(early)
	n.block(pool.Refs("a", payload.Pieces)...)
	n.expectError(early, chain.ErrFalseManifest)
	n.expectError(n.post("a", wrong.Blob()), chain.ErrFalseManifest)
	n.expect(sound)
	n.expectBlobs(1)
}
