package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// Verify checks every height of a store that is not open, as [Store.Check] does,
// and changes nothing. It calls report for each height in order, with nil or
// what is wrong there: [ErrDamaged], [ErrCorrupt] or [diskerr.ErrDevice]. Its
// own error says why it could not check them all.
//
// Looking up each hint of each expired header would take hours for a year of
// them. So Verify reads the hints once and the headers once, both in the order
// of their keys, and compares their checksums for each run of heights. Only a
// run that disagrees, and the blocks that are kept, are checked one by one.
func Verify(fs vfs.FS, dir string, g *chain.Genesis, report func(height uint64, bounds Bounds, damage error)) error {
	if _, err := fs.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("there is no store to verify: %w", err)
	}
	s := newStore(fs, dir, g, Options{})
	if _, err := s.readLabel(); errors.Is(err, diskerr.ErrFormat) || errors.Is(err, errLeaving4) {
		return err
	}
	if err := s.load(fs, dir, true); err != nil {
		return err
	}
	defer s.Close() // It can only repeat damage that has been reported.
	bounds := s.Bounds()
	sums := newHintSums(max(bounds.Kept, bounds.Older.High+1))
	if err := errors.Join(s.index.readFilters(), sums.scan(s.index)); err != nil {
		return endedEarly(err)
	}
	for from := uint64(1); from <= bounds.Tip.Height; {
		to, sound := bounds.Tip.Height+1, false
		if from < sums.end {
			to = min(from+sums.run, sums.end)
			sound = s.FirstHeld(max(from, bounds.Kept)) >= to && s.isSoundRun(from, to, sums)
		}
		for ; from < to; from++ {
			var damage error
			if !sound {
				damage = s.Check(from)
			}
			if damage == nil {
				damage = s.checkHeaders(from)
			}
			if damage == nil && from == bounds.Tip.Height {
				damage = cmp.Or(s.checkDocuments(bounds.Tip), s.checkLabel(), s.checkReserve())
			}
			if diskerr.Is(damage) && !errors.Is(damage, diskerr.ErrDevice) {
				return endedEarly(damage)
			}
			report(from, bounds, damage)
		}
	}
	return nil
}

func endedEarly(err error) error { return fmt.Errorf("the check ended early: %w", err) }

// isSoundRun reports whether the expired headers in [from, to) are all there,
// follow from each other and have exactly their hints. If not, the cause may
// still be harmless, such as a stray hint.
func (s *Store) isSoundRun(from, to uint64, sums *hintSums) bool {
	parent, err := s.anchor(from - 1)
	if err != nil {
		return false
	}
	iter, err := s.index.db.NewIter(&pebble.IterOptions{LowerBound: key(tagHeader, from), UpperBound: key(tagHeader, to)})
	if err != nil {
		return false
	}
	var sum uint64
	for iter.First(); iter.Valid() && slices.Equal(iter.Key(), key(tagHeader, parent.Height+1)); iter.Next() {
		h, err := chain.DecodeHeader(iter.Value())
		if err != nil || s.genesis.ValidateHeader(parent, h) != nil {
			break
		}
		parent, sum = h.Anchor(), sum+sums.ofHeader(h)
	}
	return iter.Close() == nil && parent.Height == to-1 && sum == *sums.ofRun(from)
}

// maxRuns bounds the memory of [hintSums] to 512 KiB. A year's run is then 482 heights.
const maxRuns = 1 << 16

// hintSums holds, for each run of expired heights, the sum of the hashes of the
// hints that the index has for it. A sum does not depend on the order of its
// terms. The hash is keyed at random, so two different sets of hints have the
// same sum about once in 2⁶⁴ times.
type hintSums struct {
	seed maphash.Seed
	end  uint64 // no block from this height on has expired or been skipped
	run  uint64 // heights in each
	sums []uint64
}

func newHintSums(end uint64) *hintSums {
	const minRun = 16 // Each run costs a seek.
	run := max(minRun, end/maxRuns+1)
	return &hintSums{maphash.MakeSeed(), end, run, make([]uint64, end/run+1)}
}

func (h *hintSums) ofRun(height uint64) *uint64 { return &h.sums[(height-1)/h.run] }

// ofHeader returns the sum of the hints that a header must have. One that it needs twice is stored once.
func (h *hintSums) ofHeader(header *chain.Header) (sum uint64) {
	hashes := make([]uint64, 0, 3*len(header.Blobs))
	for _, t := range topicsOf(header) {
		if hash := maphash.Bytes(h.seed, t.hint(header.Height)); !slices.Contains(hashes, hash) {
			hashes, sum = append(hashes, hash), sum+hash
		}
	}
	return sum
}

// scan adds up all hints of expired heights.
func (h *hintSums) scan(x *index) error {
	for _, tag := range []byte{tagNamespace, tagPost, tagCommitment} {
		iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tag}, UpperBound: []byte{tag + 1}})
		if err != nil {
			return x.explain(err)
		}
		for iter.First(); iter.Valid(); iter.Next() {
			hint := iter.Key()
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
