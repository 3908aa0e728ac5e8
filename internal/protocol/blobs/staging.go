package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Staging makes the rows of the current height durable, and decides which stay on disk when a round fails.
type Staging struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *Inventory
	disk      worker

	durable map[chain.RowRef]bool // of the rows that were given to the disk in this round; false while one is being written
	upTo    Supply
	vouched []chain.RowRef // at the current height, oldest first; see [Staging.Vouch]
	record  Record         // nil on a follower
}

// StageEarly writes the current stream's rows in the background as they arrive, so that the votes
// and the commit find them durable. Those that arrive during one write share the next, and its fsync.
// Rows that were dealt ahead do not wait for their parts, which follow the proposer's own write of them.
//
// A follower takes the round from its upstream, which could show it rounds that never were, and what is staged stays on disk
// for the whole window. So it writes early only the rows of round 0 or of a decided block, and only if blocks are large.
func (s *Staging) StageEarly() {
	supply := s.inventory.Supply()
	h := s.heights.Current()
	rows, isWanted := h.Stream().Rows(), s.env.IsValidator()
	if !isWanted && timing.HasLargeBlocks(s.env.Charter) {
		rows, isWanted = h.Rows(), h.Round() == 0 || h.Decision() != nil
	}
	if !isWanted || supply == s.upTo || !s.disk.isIdle() || s.heights.Rebuilding() || s.heights.Committing {
		return
	}
	if len(rows) == 0 && h.Round() == 0 && DealsEarly(s.env.Charter, h.Number()) {
		rows = s.inventory.dealtFor(h.Number())
	}
	s.upTo = supply
	s.Persist(s.inventory.Rows(rows))
}

// Persist writes some rows of the current height in the background, unless it has done so in this round.
func (s *Staging) Persist(rows []*chain.Row) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *chain.Row) bool { _, given := s.durable[row.Ref()]; return given })
	if len(rows) == 0 || s.env.Err() != nil {
		return
	}
	if s.durable == nil {
		s.durable = map[chain.RowRef]bool{}
	}
	height, disk, durable := s.heights.Current().Number(), s.env.Store, s.durable
	for _, row := range rows {
		durable[row.Ref()] = false
	}
	s.disk.add(tripBytes, func() func() { // An fsync is no small job, however few its bytes.
		err := disk.StageRows(height, rows...)
		if err == nil {
			err = disk.Sync()
		}
		return func() {
			for _, row := range rows {
				durable[row.Ref()] = s.env.Check(err)
			}
		}
	})
}

// IsDurable reports whether some rows that were given to [Staging.Persist] in this round would survive a power cut.
func (s *Staging) IsDurable(rows ...chain.RowRef) bool {
	return !slices.ContainsFunc(rows, func(row chain.RowRef) bool { return !s.durable[row] })
}

// MakeDurable returns once some rows that are here would survive a power cut, or the disk has failed. It waits for the
// disk unless [Staging.IsDurable] holds, as it does for a block that was judged in this round.
func (s *Staging) MakeDurable(rows []chain.RowRef) {
	if !s.IsDurable(rows...) && s.env.Check(s.env.Store.StageRows(s.heights.Current().Number(), s.inventory.Rows(rows)...)) {
		s.env.Check(s.env.Store.Sync())
	}
}

// Record keeps across restarts the list of the rows that a validator has vouched for, by their hashes. *signer.Vouched is one.
type Record interface {
	Keep(height uint64, rows []chain.Hash)
	At(height uint64) []chain.Hash
}

// VouchIn must be called as a validator starts.
func (s *Staging) VouchIn(record Record) {
	s.record = record
	s.beginHeight()
}

// Vouch says that this validator is about to sign for a block. Its rows then stay staged through later rounds and restarts, since the
// vote may be in a polka that it never sees, and whoever must propose that block again counts on its piece.
func (s *Staging) Vouch(rows []chain.RowRef) {
	s.addVouched(rows)
	hashes := make([]chain.Hash, len(s.vouched))
	for i, row := range s.vouched {
		hashes[i] = row.Hash()
	}
	s.record.Keep(s.heights.Current().Number(), hashes)
}

// addVouched forgets the oldest rows beyond [store.MostVouched]. Each row takes room in the record, so their number has a limit too.
func (s *Staging) addVouched(rows []chain.RowRef) {
	all, seen := slices.Concat(s.vouched, rows), map[chain.RowRef]bool{}
	bytes, count := store.MostVouched(s.env.Charter), max(256, 4*s.env.Charter.MaxRows())
	s.vouched = nil
	for _, row := range slices.Backward(all) {
		if seen[row] {
			continue
		}
		if bytes -= row.Size; bytes < 0 || len(s.vouched) == count {
			break
		}
		seen[row], s.vouched = true, append(s.vouched, row)
	}
	slices.Reverse(s.vouched)
}

// beginHeight takes up the record's list. Whatever else is staged fills the room that this leaves, since the record
// may have been lost. It counts as older, since it may be a Byzantine node's junk. After a commit there is neither.
func (s *Staging) beginHeight() {
	if s.durable, s.upTo, s.vouched = nil, (Supply{}), nil; s.record == nil {
		return
	}
	rows, byHash := s.env.Store.StagedRows(), map[chain.Hash]chain.RowRef{}
	for _, row := range rows {
		byHash[row.Hash()] = row
	}
	for _, hash := range s.record.At(s.heights.Current().Number()) {
		if row, ok := byHash[hash]; ok {
			rows = append(rows, row)
		}
	}
	s.addVouched(rows)
}

// Unstage must be called when the current height has entered a later round. It lets the disk drop the
// staged rows, except for those to keep, those that are vouched for and those of the new round's stream.
func (s *Staging) Unstage(keep []chain.RowRef) {
	s.durable, s.upTo = nil, Supply{}
	s.env.Check(s.env.Store.UnstageRows(slices.Concat(s.vouched, keep, s.heights.Current().Stream().Rows())))
}
