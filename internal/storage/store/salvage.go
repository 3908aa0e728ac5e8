package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

type (
	// Rebuild says how far a rebuild of the index has come.
	Rebuild = salvage.Rebuild
	// Stage is what a rebuild is doing.
	Stage = salvage.Stage
	// Adoption is one pass over what a rebuild has set aside.
	Adoption = salvage.Adoption
)

// The stages of a rebuild, in order.
const (
	ReadingCatalog  = salvage.ReadingCatalog
	FetchingHeaders = salvage.FetchingHeaders
	LocatingBlobs   = salvage.LocatingBlobs
)

// Rebuilding returns the progress of the rebuild, if one is under way. It does not touch the disk.
func (s *Store) Rebuilding() (Rebuild, bool) {
	r := s.rebuild.Load()
	if r == nil {
		return Rebuild{}, false
	}
	return r.Progress(), true
}

// StepRebuild does a bounded part of the rebuild: at most it reads one segment.
// While a header is [Rebuild.Missing] it does nothing, and [Store.Backfill] makes the progress.
func (s *Store) StepRebuild() error {
	return s.write(&s.writing, func() error {
		if r := s.rebuild.Load(); r != nil {
			return r.Step(s.finishRebuild)
		}
		return nil
	})
}

// finishRebuild writes the last batch of a rebuild, and makes the store ready for blocks.
func (s *Store) finishRebuild(changes *indexdb.Batch, next indexdb.State) error {
	s.recent.reset(next.Tip)
	s.unsurveyed.Store(1)
	if err := s.restoreDamage(changes, next.Bounds); err != nil {
		return err
	}
	if err := s.ledger.Apply(changes, next); err != nil {
		return err
	}
	if err := s.resume(); err != nil {
		return err
	}
	s.rebuild.Store(nil)
	return nil
}

// DiscardIndex makes the next [Open] rebuild the index of a store that is closed.
// It is for an index that gave [ErrCorrupt].
//
// The index is only set aside until the rebuild has finished.
func DiscardIndex(fs vfs.FS, dir string) error { return salvage.DiscardIndex(fs, dir) }

// Adoption returns nil if nothing has been set aside, and while headers are missing. It also repairs some runs of damaged blocks, which are in order.
func (s *Store) Adoption(damaged ...Span) (*Adoption, error) {
	if s.Bounds().Unlinked.High > 0 {
		return nil, nil
	}
	return s.salvage.Adoption(salvage.Keeper{
		Read: func(f func() error) error {
			_, err := read(s, func() (struct{}, error) { return struct{}{}, f() })
			return err
		},
		Write: func(f func() error) error { return s.write(&s.writing, f) },
		Put: func(h *chain.Header, blobs []chain.Blob) (taken, whole bool, _ error) {
			outcome, err := s.PutSome(h.Height, h, blobs)
			return outcome.Taken, outcome.Whole, err
		},
		Hold: s.holdOlder, Gaps: s.Gaps, Document: s.readDocument,
	}, damaged)
}
