package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// An order gives up four retry windows. A post that was signed near their end is then sent again, for as long as they had lasted.
func TestNoSignatureOfAGivenUpBranchIsValidAgain(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version, s.retention = chain.CurrentVersion, 20*time.Second
	stage(t, s, func(w *world) {
		r, keeper := &restorer{ledger: newLedger(w), dice: newDice(1, 49)}, w.nodes[4]
		r.grow(5)
		w.cutOff(keeper)
		r.grow(80)
		blobs := []chain.Blob{must(chain.NewBlob([]byte("a frame that got 503")))}
		signed := must(w.chain.VerifyPost(w.chain.SignPost(w.nodes[0].key, nil, pool.Refs("rollup", blobs), r.blocks[r.height()-1].Header.Elapsed)))
		for _, n := range w.validators() {
			n.process.kill(time.Second)
			r.moveStoreAway(n)
		}
		r.order()
		w.barriers = nil
		r.revive()
		for range 100 {
			entry := w.nodes[1].process
			entry.do(func() {
				entry.replica.Submit(pool.SignedRequest(signed, blobs), func(receipts []chain.Receipt, err error) {
					if err == nil {
						w.fail("the old post is saved in block %d", receipts[0].Height)
					}
				})
			})
			r.watch(time.Second)
		}
		if last := r.blocks[r.height()-1].Header; r.last.Height > 6 || last.Elapsed <= signed.End() {
			w.fail("the order keeps %d blocks, and the new branch has reached %s", r.last.Height, last.Elapsed)
		}
		w.witness.audit = audit.New(w.chain.Genesis)
	})
}
