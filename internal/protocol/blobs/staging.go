package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// StageEarly writes the current stream's blobs as they arrive and syncs them in
// the background, so that the precommit and the commit find them durable.
func (inv *Inventory) StageEarly() {
	supply := inv.Supply()
	if supply == inv.stagedUpTo || inv.heights.Rebuilding() {
		return
	}
	if supply.height != inv.stagedUpTo.height {
		clear(inv.staged)
	}
	inv.stagedUpTo = supply
	var fresh []chain.Blob
	found, _ := inv.Gather(inv.heights.Current().Stream().Refs())
	for _, blob := range found {
		if !inv.staged[blob.Commitment()] {
			inv.staged[blob.Commitment()] = true
			fresh = append(fresh, blob)
		}
	}
	if len(fresh) > 0 && inv.env.Check(inv.env.Store.Stage(fresh...)) {
		inv.env.Background(func() func() {
			if err := inv.env.Store.Sync(); err != nil {
				return func() { inv.env.Check(err) }
			}
			return nil
		})
	}
}

// MakeDurable returns once some blobs would survive a power cut, or with false if the disk has failed.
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
