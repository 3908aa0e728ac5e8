package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// mostVouched is how many blobs of failed rounds a validator keeps because it has signed for them.
// That is 32 MiB at most. With six blobs a block it outlasts the rounds of 39 liars and two honest proposers.
const mostVouched = store.MostVouched

// StageEarly writes the current stream's blobs in the background as they arrive, so that the votes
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

// Vouch says that this validator signs for a block. Its blobs then stay staged through later rounds, since the
// vote may be in a polka that it never sees, and whoever must propose that block again counts on its piece.
func (inv *Inventory) Vouch(refs []chain.BlobRef) {
	for _, ref := range refs {
		others := slices.DeleteFunc(inv.vouched, func(c chain.Hash) bool { return c == ref.Commitment })
		inv.vouched = append(others, ref.Commitment)
	}
	inv.vouched = inv.vouched[max(0, len(inv.vouched)-mostVouched):]
}

// recallVouched takes all that is staged as vouched for, since a signing record has only its latest round. After a commit that is nothing.
func (inv *Inventory) recallVouched() {
	staged := inv.env.Store.AllStaged()
	inv.vouched = staged[max(0, len(staged)-mostVouched):]
}

// Unstage must be called when the current height has entered a later round. It lets the disk drop the
// staged blobs, except for those to keep, those that are vouched for and those of the new round's stream.
func (inv *Inventory) Unstage(keep []chain.BlobRef) {
	clear(inv.staged)
	commitments := slices.Clone(inv.vouched)
	for _, ref := range slices.Concat(keep, inv.heights.Current().Stream().Refs()) {
		commitments = append(commitments, ref.Commitment)
	}
	inv.env.Check(inv.env.Store.Unstage(commitments))
}
