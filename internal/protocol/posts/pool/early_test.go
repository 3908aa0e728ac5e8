package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

// Promise P7.
func TestAWriterInABacklogWaitsWhileProposersTakeItsSignature(t *testing.T) {
	bug, n := known.Open(t, 7152, "before its signature ends"), newNode(t)
	client := n.postSigned(writer, 0, "rollup", blobs...)
	for n.Tip().Elapsed < net.PostLifetime()-2*time.Second {
		n.fullBlock()
		if _, hasEnded := n.answer(client); hasEnded {
			bug.Errorf("the writer is sent away %v before its signature ends", net.PostLifetime()-n.Tip().Elapsed)
			return
		}
	}
}
