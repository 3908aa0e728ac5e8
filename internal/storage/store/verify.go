package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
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
	s := newStore(fs, dir, g, Options{})
	if _, err := s.readLabel(); errors.Is(err, diskerr.ErrFormat) || errors.Is(err, errLeaving4) {
		return err
	}
	if err := s.load(true); err != nil {
		if old := newStore(fs, dir, g, Options{}); old.openIndex4() {
			return errors.Join(errors.New("the store has format 4, which can be checked only after its migration: start the node, which migrates it"), old.index.close())
		}
		return err
	}
	defer s.Close() // It can only repeat damage that has been reported.
	s.recallCharters()
	if branch, err := BranchOf(s); err == nil { // Otherwise the blocks say what is wrong.
		s.genesis = branch
	}
	bounds := s.Bounds()
	sums := newHintSums(bounds.Tip.Height + 1)
	if err := errors.Join(s.index.readFilters(), sums.scan(s.index)); err != nil {
		return endedEarly(err)
	}
	// Runs are checked on all cores, and reported in order.
	results, stop := make(chan chan []error, runtime.GOMAXPROCS(0)), make(chan struct{})
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(stop)
	workers.Go(func() {
		defer close(results)
		for from := uint64(1); from <= bounds.Tip.Height; from += sums.run {
			result := make(chan []error, 1)
			select {
			case results <- result:
				workers.Go(func() { result <- s.verifyRun(from, min(from+sums.run, sums.end), sums) })
			case <-stop:
				return
			}
		}
	})
	height := uint64(0)
	for result := range results {
		for _, damage := range <-result {
			if height++; awaitingCharters(damage) == nil && height == bounds.Tip.Height {
				damage = cmp.Or(s.checkDocuments(bounds.Tip), s.checkReplacedDocuments(bounds), s.checkLabel(), s.checkReserve(), s.checkDraft(), damage)
			}
			if diskerr.Is(damage) && !errors.Is(damage, diskerr.ErrDevice) {
				return endedEarly(damage)
			}
			report(height, bounds, damage)
		}
	}
	return nil
}

// verifyRun returns what is wrong at each height in [from, to).
func (s *Store) verifyRun(from, to uint64, sums *hintSums) (damage []error) {
	briefs := s.soundRun(from, to, sums)
	held := s.FirstHeld(max(from, s.Bounds().Kept))
	for height := from; height < to; height++ {
		var err error
		if briefs == nil {
			err = s.check(height)
		} else if height >= held {
			err = s.checkHeld(briefs[height-from])
		}
		if errors.Is(err, ErrPruned) {
			err = nil
		}
		if awaitingCharters(err) == nil {
			err = cmp.Or(s.checkHeaders(height), err)
		}
		damage = append(damage, err)
	}
	return damage
}

func endedEarly(err error) error { return fmt.Errorf("the check ended early: %w", err) }

// soundRun returns the briefs in [from, to) if they are all there, follow from each other and have exactly
// their traces and hints. If not, the cause may still be harmless, such as a stray hint.
func (s *Store) soundRun(from, to uint64, sums *hintSums) (briefs []*chain.Brief) {
	parent, err := s.anchor(from - 1)
	if err != nil {
		return nil
	}
	iter, err := s.index.db.NewIter(&pebble.IterOptions{LowerBound: key(tagHeader, from), UpperBound: key(tagHeader, to)})
	if err != nil {
		return nil
	}
	var sum uint64
	for iter.First(); iter.Valid() && slices.Equal(iter.Key(), key(tagHeader, parent.Height+1)); iter.Next() {
		b, err := chain.DecodeBrief(iter.Value())
		if err != nil || b.Height != parent.Height+1 || b.Parent != parent.Hash {
			break
		}
		o, err := s.index.expired(b)
		if err != nil {
			break
		}
		parent, sum, briefs = b.Anchor(), sum+sums.ofHeader(o), append(briefs, b)
	}
	if tip := s.Bounds().Tip; iter.Close() != nil || parent.Height != to-1 || sum != *sums.ofRun(from) || parent.Height == tip.Height && parent != tip {
		return nil
	}
	return briefs
}

// maxRuns bounds the memory of [hintSums] to 512 KiB. A year's run is then 482 heights.
const maxRuns = 1 << 16

// hintSums holds, for each run of heights, the sum of the hashes of the
// hints that the index has for it. A sum does not depend on the order of its
// terms. The hash is keyed at random, so two different sets of hints have the
// same sum about once in 2⁶⁴ times.
type hintSums struct {
	seed maphash.Seed
	end  uint64 // the height after the tip
	run  uint64 // heights in each
	sums []uint64
}

func newHintSums(end uint64) *hintSums {
	const minRun = 16 // Each run costs a seek.
	run := max(minRun, end/maxRuns+1)
	return &hintSums{maphash.MakeSeed(), end, run, make([]uint64, end/run+1)}
}

func (h *hintSums) ofRun(height uint64) *uint64 { return &h.sums[(height-1)/h.run] }

// ofHeader returns the sum of the hints that a header must have.
func (h *hintSums) ofHeader(o chain.Outline) (sum uint64) {
	for _, t := range hintsOf(o.Brief, o.BlobTraces()) {
		sum += maphash.Bytes(h.seed, t.hint(o.Height))
	}
	return sum
}

// scan adds up all hints of committed heights.
func (h *hintSums) scan(x *index) error {
	for _, tag := range []byte{tagNamespace, tagPost, tagCommitment} {
		iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tag}, UpperBound: []byte{tag + 1}})
		if err != nil {
			return x.explain(err)
		}
		for iter.First(); iter.Valid(); iter.Next() {
			hint := iter.Key()
			_, _ = iter.ValueAndErr() // It may lie in a block of its own. Close reports a failure.
			if len(hint) != prefixSize+8 {
				continue // It is missed in the sum of the height that it was for.
			}
			if height := (topic{tag: tag}).order(binary.BigEndian.Uint64(hint[prefixSize:])); height > 0 && height < h.end {
				*h.ofRun(height) += maphash.Bytes(h.seed, hint)
			}
		}
		if err := iter.Close(); err != nil {
			return x.explain(err)
		}
	}
	return nil
}

// readFilters makes a lookup at both ends of every table. That reads its bloom
// filter, which the node's lookups depend on and a scan never touches.
func (x *index) readFilters() error {
	levels, err := x.db.SSTables()
	if err != nil {
		return x.explain(err)
	}
	for _, table := range slices.Concat(levels...) {
		for _, end := range [][]byte{table.Smallest.UserKey, table.Largest.UserKey} {
			iter, err := x.db.NewIter(nil)
			if err == nil {
				iter.SeekPrefixGE(end)
				err = iter.Close()
			}
			if err != nil {
				return x.explain(err)
			}
		}
	}
	return nil
}
