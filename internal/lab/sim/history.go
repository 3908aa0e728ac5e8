package sim

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// blobsOfALargeBlock is how many full blobs exceed one sync reply.
const blobsOfALargeBlock = 11

// invent gives the chain a past that ends at the present. The validators
// that signed it hold all of it, and the other nodes may have left early.
func (w *world) invent() {
	blocks, tip := make([]chain.Block, w.history), w.chain.Anchor()
	for i := range blocks {
		blobs := []chain.Blob{chaintest.Blob(w.fate.bytes(16))}
		full := w.fullBlobs
		if slices.Contains(w.largeBlocks, i+1) {
			full = blobsOfALargeBlock
		}
		for range full {
			blobs = append(blobs, chaintest.Blob(w.fate.bytes(chain.MaxBlobSize)))
		}
		blocks[i] = w.chain.Block(tip, "past", blobs...)
		tip = blocks[i].Header().Anchor()
		w.witness.headers[tip.Height] = blocks[i].Header()
		w.witness.audit.Observe(audit.Block{Proof: blocks[i].Proof()})
	}
	if w.witness.height = tip.Height; w.largeBlocks != nil {
		w.past = blocks
	}
	last := blocks[len(blocks)-1].Certificate()
	for _, n := range w.nodes {
		held := blocks
		if last.Signers.Has(n.id) {
			log, _, err := n.openLog(n.disk, n.memory)
			check(err)
			record := must(signer.Open(w.chain.Charter, n.key, log, nil))
			for _, b := range blocks[max(0, len(blocks)-2):] { // A record covers two heights.
				must(record.Vote(b.Certificate().Position, b.Hash()))
			}
			check(errors.Join(log.Prove(), log.Close()))
		} else if w.absent.Has(n.id) {
			continue
		} else if w.absent == nil && w.fate.chance(0.7) {
			held = blocks[:w.fate.IntN(len(blocks)/4)]
		}
		s := must(n.openStore(n.sharing(n.disk)))
		for size := len(held)/16 + 1; w.largeBlocks != nil && len(held) > size; held = held[size:] {
			check(s.Commit(held[:size]...))
		}
		check(errors.Join(s.Commit(held...), s.Close()))
	}
}
