package store

import (
	"errors"
	"math"
	"os"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// heightsPerSurvey bounds the time of one call of [Store.Survey], which Close waits for.
const heightsPerSurvey = 8 << 10

// Survey finds the damage that can be seen without reading a blob, in a bounded
// number of blocks from a height on. It returns the blocks that need [Store.Put],
// and the height at which to go on, which is zero once it has reached the tip.
//
// Those blocks are the ones whose certificate a rebuild has lost, and the ones
// whose segment is missing or cut short, which it puts on record: see damage.go.
// Entries whose catalog file is missing or cut short are written again at once.
func (s *Store) Survey(from uint64) (damaged []Span, next uint64, err error) {
	st := s.ledger.State()
	v := &survey{store: s, cataloged: st.Cataloged, sizes: map[uint64]int64{}}
	heights := Span{Low: s.FirstHeld(max(from, st.Kept))}
	if heights.High = min(heights.Low+heightsPerSurvey-1, st.Tip.Height); heights.High < st.Tip.Height {
		next = heights.High + 1
	}
	if _, err := read(s, func() (struct{}, error) { return struct{}{}, v.visit(heights) }); err != nil {
		return nil, next, err
	}
	for _, height := range v.withoutEntry {
		if err := s.RepairCatalog(height); err != nil {
			return nil, next, err
		}
	}
	if err := s.reviewLost(v.withoutBlob); err != nil {
		return nil, next, err
	}
	if len(v.withoutBlob) > 0 {
		if err := s.write(&s.writing, func() error { return s.recordDamage(v.withoutBlob) }); err != nil {
			return nil, next, err
		}
	}
	if next == 0 {
		if _, err := s.Positions(st.Tip.Height); errors.Is(err, ErrNoPositions) && !s.readOnly {
			if err := s.recoverPositions(); err != nil {
				return nil, next, err
			}
		}
	}
	if due := s.unsurveyed.Load(); max(due, st.Kept) >= from && due > 0 && (next == 0 || next > due) {
		s.unsurveyed.CompareAndSwap(due, next)
	}
	return spansOf(s.Damage().Within(heights)), next, nil
}

// finishSurvey must come before a write below the tip, which can give a missing or short file its length before the first survey has seen it.
// A failure does not hold the write up, since that may cure it.
func (s *Store) finishSurvey() {
	for from := s.unsurveyed.Load(); from > 0 && s.unsurveyed.Load() > 0; {
		_, from, _ = s.Survey(max(from, s.unsurveyed.Load()))
	}
}

// survey compares the lengths of files with what the index says is in them.
type survey struct {
	store     *Store
	cataloged uint64            // entries above this height may still be on their way
	sizes     map[uint64]int64  // by segment; zero for a file that is missing
	file      uint64            // of the catalog
	present   *catfile.Presence // in that file

	withoutBlob, withoutEntry []uint64
}

func (v *survey) visit(heights Span) error {
	next := heights.Low
	err := v.store.index.Layouts(heights, func(height uint64, l segfile.Layout) error {
		if height == next {
			next++
		}
		return errors.Join(v.checkBlobs(height, l), v.checkEntry(height))
	})
	// A layout was passed over. Its block was skipped or has just been pruned, or else the lookup finds the index corrupt.
	if err == nil && next <= heights.High {
		if _, err = v.store.ledger.Layout(next); IsAbsent(err) {
			return nil
		}
	}
	return err
}

func (v *survey) checkBlobs(height uint64, l segfile.Layout) error {
	for i, r := range l.Runs {
		size, err := v.size(r.At.Segment)
		if err != nil {
			return err
		}
		room := size - int64(r.At.Offset)
		if r.Bytes == 0 && room < segfile.RecordHeadSize+chain.MaxBlobSize { // The header is needed only near the end of a file.
			b, err := v.store.ledger.Brief(height)
			if err != nil {
				return err
			} else if i < len(b.Blobs) {
				r.Bytes = uint64(segfile.RecordHeadSize + b.Blobs[i].Size)
			}
		}
		if room < int64(r.Bytes) {
			v.withoutBlob = append(v.withoutBlob, height)
			break
		}
	}
	return nil
}

func (v *survey) checkEntry(height uint64) (err error) {
	if v.present == nil || v.file != height/catfile.EntriesPerFile {
		v.file = height / catfile.EntriesPerFile
		if v.present, err = v.store.catalog.Present(v.file, true); err != nil {
			return err
		}
	}
	if height <= v.cataloged && !v.present[height%catfile.EntriesPerFile] {
		v.withoutEntry = append(v.withoutEntry, height)
	}
	return nil
}

func (v *survey) size(segment uint64) (int64, error) {
	if size, known := v.sizes[segment]; known {
		return size, nil
	}
	if _, isThere := v.store.segments.Cold.Has(segment); isThere { // A cold disk is slow to tell its sizes, so its own chore brings them.
		if size, known := v.store.segments.Cold.Length(segment); known {
			return size, nil
		}
		return math.MaxInt64, nil
	}
	switch info, err := v.store.segments.Cold.Stat(segment); {
	case err == nil:
		v.sizes[segment] = info.Size()
	case errors.Is(err, os.ErrNotExist):
		v.sizes[segment] = 0
	default:
		return 0, v.store.fuse.ReadFailed(err)
	}
	return v.sizes[segment], nil
}
