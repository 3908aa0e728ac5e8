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

// Record keeps across restarts the list of the blobs that a validator has vouched for. *signer.Vouched is one.
type Record interface {
	Keep(height uint64, commitments []chain.Hash)
	At(height uint64) []chain.Hash
}

// VouchIn must be called as a validator starts.
func (inv *Inventory) VouchIn(record Record) {
	inv.record = record
	inv.recallVouched()
}

// Vouch says that this validator is about to sign for a block. Its blobs then stay staged through later rounds and restarts, since the
// vote may be in a polka that it never sees, and whoever must propose that block again counts on its piece.
func (inv *Inventory) Vouch(refs []chain.BlobRef) {
	for _, ref := range refs {
		inv.addVouched(ref.Commitment)
	}
	inv.record.Keep(inv.heights.Current().Number(), inv.vouched)
}

func (inv *Inventory) addVouched(commitment chain.Hash) {
	all := append(slices.DeleteFunc(inv.vouched, func(c chain.Hash) bool { return c == commitment }), commitment)
	inv.vouched = all[max(0, len(all)-mostVouched):]
}

// recallVouched takes up the record's list. Whatever else is staged fills the room that this leaves, since the record
// may have been lost. It counts as older, since it may be a liar's junk. After a commit there is neither.
func (inv *Inventory) recallVouched() {
	if inv.record == nil {
		return
	}
	inv.vouched = nil
	for _, commitment := range slices.Concat(inv.env.Store.AllStaged(), inv.record.At(inv.heights.Current().Number())) {
		inv.addVouched(commitment)
	}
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
