package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/migration"
)

// Verify checks every height of a store that is not open, as [Store.Check] does,
// and changes nothing. It calls report for each height in order, with nil or
// what is wrong there: [ErrDamaged], [ErrCorrupt], [diskerr.ErrDevice] or, if nothing else is, [chain.ErrUnknownCharter]. Its
// own error says why it could not check them all.
//
// Looking up each hint would take hours for a year of them. So Verify reads the hints once and the headers once, both in the order
// of their keys, and compares their checksums for each run of heights. Only a
// run that disagrees has its hints looked up.
func Verify(fs vfs.FS, dir string, g *chain.Genesis, report func(height uint64, bounds Bounds, damage error)) error {
	if _, err := fs.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("there is no store to verify: %w", err)
	}
	s := newStore(fs, dir, g, Options{Cold: ColdOptions{Patience: time.Minute}}) // It reads on all cores, and nobody else can be asked.
	if _, err := s.labels.Read(); errors.Is(err, diskerr.ErrFormat) || errors.Is(err, labelfile.ErrLeaving4) {
		return err
	}
	if err := s.load(true); err != nil {
		if old := newStore(fs, dir, g, Options{}); migration.OpenIndex4(old.parts) {
			return errors.Join(errors.New("the store has format 4, which can be checked only after its migration: start the node, which migrates it"), old.index.Close())
		}
		return err
	}
	defer s.Close() // It can only repeat damage that has been reported.
	if err := s.segments.Cold.Look(); err != nil {
		return err
	}
	s.recallCharters()
	if branch, err := BranchOf(s); err == nil { // Otherwise the blocks say what is wrong.
		s.genesis = branch
	}
	bounds := s.Bounds()
	sums := indexdb.NewHintSums(bounds.Tip.Height + 1)
	owed, err := s.index.Owed(bounds.Kept)
	if err := errors.Join(err, s.index.ReadFilters(), sums.Scan(s.index)); err != nil {
		return endedEarly(err)
	}
	if len(owed) > 0 { // What has not come of those is no damage.
		bounds.Lacks = max(bounds.Lacks, slices.Max(owed))
	}
	// Runs are checked on all cores, and reported in order.
	results, stop := make(chan chan []error, runtime.GOMAXPROCS(0)), make(chan struct{})
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(stop)
	workers.Go(func() {
		defer close(results)
		for from := uint64(1); from <= bounds.Tip.Height; from += sums.Run {
			result := make(chan []error, 1)
			select {
			case results <- result:
				workers.Go(func() { result <- s.verifyRun(from, min(from+sums.Run, sums.End), sums, owed) })
			case <-stop:
				return
			}
		}
	})
	height := uint64(0)
	for result := range results {
		for _, damage := range <-result {
			if height++; awaitingCharters(damage) == nil && height == bounds.Tip.Height {
				damage = cmp.Or(s.checkDocuments(bounds.Tip), s.checkReplacedDocuments(bounds), s.checkPositions(bounds.Tip.Height), s.labels.Check(), s.checkReserve(), s.headerFiles.CheckDraft(), damage)
			}
			if diskerr.Is(damage) && !errors.Is(damage, diskerr.ErrDevice) || errors.Is(damage, ErrOffline) {
				return endedEarly(damage)
			}
			report(height, bounds, damage)
		}
	}
	return nil
}

// verifyRun returns what is wrong at each height in [from, to).
func (s *Store) verifyRun(from, to uint64, sums *indexdb.HintSums, owed []uint64) (damage []error) {
	var briefs []*chain.Brief
	if s.ledger.RequireHeaders(from, to-1) == nil {
		briefs = s.soundRun(from, to, sums)
	}
	held := s.FirstHeld(max(from, s.Bounds().Kept))
	for height := from; height < to; height++ {
		var err error
		if briefs == nil {
			err = s.check(height)
		} else if height >= held {
			err = s.checkHeld(briefs[height-from])
		}
		if _, isOwed := slices.BinarySearch(owed, height); IsAbsent(err) || isOwed && errors.Is(err, ErrDamaged) {
			err = nil
		}
		if awaitingCharters(err) == nil {
			err = cmp.Or(s.headerFiles.Check(height), err)
		}
		damage = append(damage, err)
	}
	return damage
}

func endedEarly(err error) error { return fmt.Errorf("the check ended early: %w", err) }

// soundRun returns the briefs in [from, to) if they are all there, follow from each other and have exactly
// their traces and hints. If not, the cause may still be harmless, such as a stray hint.
func (s *Store) soundRun(from, to uint64, sums *indexdb.HintSums) (briefs []*chain.Brief) {
	parent, err := s.ledger.Anchor(from - 1)
	if err != nil {
		return nil
	}
	iter, err := s.index.DB.NewIter(&pebble.IterOptions{LowerBound: indexdb.Key(indexdb.TagHeader, from), UpperBound: indexdb.Key(indexdb.TagHeader, to)})
	if err != nil {
		return nil
	}
	var sum uint64
	for iter.First(); iter.Valid() && slices.Equal(iter.Key(), indexdb.Key(indexdb.TagHeader, parent.Height+1)); iter.Next() {
		b, err := chain.DecodeBrief(iter.Value())
		if err != nil || b.Height != parent.Height+1 || b.Parent != parent.Hash {
			break
		}
		o, err := s.index.Expired(b)
		if err != nil {
			break
		}
		parent, sum, briefs = b.Anchor(), sum+sums.OfHeader(o), append(briefs, b)
	}
	if tip := s.Bounds().Tip; iter.Close() != nil || parent.Height != to-1 || sum != *sums.OfRun(from) || parent.Height == tip.Height && parent != tip {
		return nil
	}
	return briefs
}
