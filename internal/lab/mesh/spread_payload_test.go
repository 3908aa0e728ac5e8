package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestOtherAuthorsTurnsLeaveAPayloadsPiecesWithinAShortWindow(t *testing.T) {
	bug := known.Open(t, 1163, "are spread over")
	w := newMesh(t, chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.Retention.Duration = 1, 5*time.Second }))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("some blocks", func() bool { return w.tip(0) >= 2 })
	const pieces = 4
	saved := make([][]chain.Receipt, len(w.machines))
	for i, n := range w.machines {
		for piece := range byte(pieces) {
			n.Submit(pool.Request{Namespace: "demo", Blobs: []chain.Blob{chaintest.Blob([]byte{byte(i), piece})}, Pieces: true}, func(receipts []chain.Receipt, err error) {
				w.must(err)
				saved[i] = append(saved[i], receipts...)
			})
		}
		n.wake = w.now
	}
	for i := range saved {
		w.await("all pieces", func() bool { return len(saved[i]) == pieces })
		if span := saved[i][pieces-1].ExpiresAt.Sub(saved[i][0].ExpiresAt); span >= 5*time.Second {
			bug.Errorf("the pieces of author %d are spread over %s", i, span)
		}
	}
}
