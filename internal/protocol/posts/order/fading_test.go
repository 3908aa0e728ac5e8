package order_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

func TestQuickEmptyBlocksDoNotEraseWhatAnAuthorHasHadOfTheCommons(t *testing.T) {
	for _, blocks := range []int{1, 90} {
		w := newWorld("idle")
		w.commit(time.Second, w.post(1, "batches", 6, 0))
		for range blocks {
			w.commit(time.Second / time.Duration(blocks))
		}
		batch, single := w.post(1, "batches", 6, 10*time.Second), w.post(2, "singles", 1, 9*time.Second)
		if w.Shares().Arrange([]*order.Post{batch, single})[0] != single {
			t.Errorf("after %d blocks in one second, an author that has had six blobs goes before one that has had none", blocks)
		}
	}
}
