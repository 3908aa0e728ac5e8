package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// StageEarly writes the current stream's blobs in the background as they arrive, so that the precommit
// and the commit find them durable. Those that arrive during one write share the next, and its fsync.
//
// A follower writes a block's blobs only as it commits them. It signs nothing, and takes the round from its upstream,
// which could show it rounds that never were. What is staged at a height stays on disk for the whole window.
func (inv *Inventory) StageEarly() {
	supply := inv.Supply()
	if !inv.env.IsValidator() || supply == inv.stagedUpTo || !inv.disk.isIdle() || inv.heights.Rebuilding() {
		return
	}
	if supply.height != inv.stagedUpTo.height {
		clear(inv.staged)
	}
	inv.stagedUpTo = supply
	found, _ := inv.Gather(inv.heights.Current().Stream().Refs())
	if fresh := slices.DeleteFunc(found, func(blob chain.Blob) bool { return inv.staged[blob.Commitment()] }); len(fresh) > 0 {
		inv.Persist(fresh, func() {})
	}
}

// Persist writes some blobs of the current height in the background. It calls done once they would
// survive a power cut, or once that height is committed. It does not if the disk has failed.
func (inv *Inventory) Persist(blobs []chain.Blob, done func()) {
	if inv.env.Err() != nil {
		return
	}
	height, store := inv.heights.Current().Number(), inv.env.Store
	for _, blob := range blobs {
		inv.staged[blob.Commitment()] = true
	}
	inv.disk.add(tripBytes, func() func() { // An fsync is no small job, however few its bytes.
		err := store.StageFor(height, blobs...)
		if err == nil {
			err = store.Sync()
		}
		return func() {
			if inv.env.Check(err) {
				done()
			}
		}
	})
}

// MakeDurable waits for the disk. It returns once some blobs would survive a power cut, or with false if the disk has failed.
func (inv *Inventory) MakeDurable(blobs []chain.Blob) bool {
	return inv.env.Check(inv.env.Store.Stage(blobs...)) && inv.env.Check(inv.env.Store.Sync())
}

// Unstage must be called when the current height has entered a later round. It lets
// the disk drop the staged blobs, except for those to keep and those of the new round's stream.
func (inv *Inventory) Unstage(keep []chain.BlobRef) {
	clear(inv.staged)
	var commitments []chain.Hash
	for _, ref := range slices.Concat(keep, inv.heights.Current().Stream().Refs()) {
		commitments = append(commitments, ref.Commitment)
	}
	inv.env.Check(inv.env.Store.Unstage(commitments))
}
