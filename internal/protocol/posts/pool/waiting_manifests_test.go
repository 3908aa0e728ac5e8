package pool_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestManifestsThatLackTheirPiecesKeepNoCompleteOneBack(t *testing.T) {
	n := newNode(t)
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(make([]byte, 100))})
	for i := range pool.MostManifests(net.Charter) {
		other := chain.Namespace(fmt.Sprint("other-", i))
		n.InForce = n.InForce.With(chain.Registration{Name: other, Writers: []chain.PublicKey{writer.Public()}, Share: chain.BlobPerSecond / 4})
		n.expect(n.postSigned(writer, 0, other, payload.ManifestIn(other).Blob()))
	}
	n.block(pool.Refs("rollup", payload.Pieces)...)
	n.expect(n.postSigned(writer, 0, "rollup", payload.ManifestIn("rollup").Blob()))
	if !slices.ContainsFunc(n.Foremost(n, 1), func(post pool.Ranked) bool { return post.Refs[0].Namespace == "rollup" }) {
		t.Error("the only manifest that a block could take is not passed on")
	}
}
