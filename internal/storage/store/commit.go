package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

var errNoBlock = errors.New("the block is empty")

// Commit is the one commit path. Each block must be a valid child of the one
// before, and the first of the tip. They are durable on return, all or none.
// Staged blobs are not written again, and the other staged blobs are forgotten.
//
// It takes two fsyncs if the blobs are staged and synced, and otherwise three,
// however many blocks there are. Readers do not wait for it.
func (s *Store) Commit(blocks ...chain.Block) error {
	return s.write(&s.writing, func() error {
		if len(blocks) == 0 {
			return nil
		} else if slices.ContainsFunc(blocks, chain.Block.IsZero) {
			return errNoBlock
		}
		next := *s.ledger.State()
		for _, b := range blocks {
			if err := s.genesis.ValidateHeader(next.Tip, b.Header()); err != nil {
				return fmt.Errorf("cannot commit block %d: %w", b.Header().Height, err)
			}
			next.Tip = b.Header().Anchor()
		}
		if err := awaitingCharters(s.expire(&next.Bounds, s.headersWith(blocks))); err != nil {
			return err
		}
		return s.persist(Span{}, blocks, next)
	})
}

// persist writes blocks, the records of any shelved ones before them, and the state that has the last as its tip.
func (s *Store) persist(shelved Span, blocks []chain.Block, next indexdb.State) error {
	if err := s.salvage.DisownExpired(blocks[0].Header().Height); err != nil {
		return err
	}
	for _, b := range blocks {
		if err := s.keepDocumentsOf(b.Header(), b.Blobs()); err != nil {
			return err
		}
	}
	if err := s.keepPositionsOf(blocks, next.Bounds); err != nil {
		return err
	}
	places, err := s.stageBlocks(blocks)
	if err != nil {
		return err
	}
	if err := s.keepTables(blocks); err != nil {
		return err
	}
	if err := s.segments.Settle(); err != nil {
		return err
	}
	full := s.segments.End.Offset >= uint64(s.options.SegmentBytes)
	// Ending a segment by time too lets a trickle of blobs expire in whole files.
	if full || next.Tip.Elapsed-s.staged.started > s.grace() {
		if err := s.segments.Roll(); err != nil {
			return err
		}
	}

	previous, changes := s.ledger.State(), s.index.NewBatch()
	if err := s.recordShelved(changes, shelved, segfile.Layout{Floor: previous.Staging.Segment, End: s.segments.End, Skipped: previous.Tip.Height + 1}); err != nil {
		return err
	}
	var entries []*catfile.Entry
	for i, b := range blocks {
		l := segfile.Layout{Floor: previous.Staging.Segment, End: s.segments.End, Runs: segfile.RunsOf(b.Header(), places[i])}
		if i == 0 && b.Header().Height > previous.Tip.Height+1 {
			l.Skipped = previous.Tip.Height + 1
		}
		changes.SetBlock(b.Proof(), l)
		entries = append(entries, catfile.NewEntry(b.Proof(), l, next.Bounds))
	}
	// Readers see a batch before they see the bounds that go with it, so it
	// deletes only what the previous bounds had already given up.
	changes.Sweep(previous.Swept, previous.Kept)
	next.Swept, next.Staging, next.Cataloged = previous.Kept, s.segments.End, s.catalog.SyncedThrough()
	next.Filed = max(next.Filed, s.headerFiles.Filed.Load())
	next.Sequence++
	if err := s.index.Commit(changes, &next); err != nil {
		return err
	}
	// Nobody sees a height before the catalog has it too, or a power cut that also took the index would take it back.
	for _, e := range entries {
		if err := s.catalog.Add(e); err != nil {
			return s.fuse.Blow(err)
		}
	}
	if err := s.catalog.Sync(); err != nil {
		return err
	}
	if first := blocks[0].Header(); first.Height > previous.Tip.Height+1 {
		s.recent.reset(chain.Anchor{Height: first.Height - 1, Elapsed: first.Elapsed})
	}
	for _, b := range blocks {
		s.recent.add(s.genesis, b.Header())
		s.ledger.LastHeaders.Add(b.Header())
	}
	s.ledger.Show(&next)
	s.spareTables(blocks)
	_ = s.reclaim(places) // The blocks are committed all the same, and the fuse fails the next call.
	s.staged.reset(next.Staging)
	return nil
}
