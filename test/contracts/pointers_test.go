package contracts

import (
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

// Promise L5.
func TestAPosterWithoutTheScopeHasNoSavedBatchSkipped(t *testing.T) {
	t.Parallel()
	if known.Open(t, 1010, "Nitro is told to skip") {
		return
	}
	r := launch(t)
	pointer := r.dial(r.node, "").store([]byte("batch"))
	if batch, err := r.scoped(r.node).recover(firstBatch, pointer); batch == nil && err == nil {
		t.Error("Nitro is told to skip a batch that was saved")
	}
}
