package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// garbageBlocks is how many blocks' worth of unwanted blobs [Store.Unstage]
// leaves be. The next round often wants the same blobs again.
const garbageBlocks = 4

// mostStaged is how many bytes failed rounds can leave at one height. Unwanted and kept blobs pile up in the segment
// that has committed ones, which stays, and again in later ones. A crash in [Store.restage] leaves one more copy of the kept ones.
func mostStaged(g *chain.Genesis) int64 {
	const roundBlocks = 4 // a lock, a later polka, and the streams of the round that ends and of the next
	kept := MostVouched(g.NewestCharter())/chain.MaxBlobSize + roundBlocks*g.NewestCharter().MaxBlobs
	return int64(2*garbageBlocks*g.NewestCharter().MaxBlobs+3*kept) * (recordHeadSize + chain.MaxBlobSize)
}

// staged is the blobs on disk that no committed block refers to yet.
type staged struct {
	mu     sync.Mutex // guards blobs, which readers use too
	blobs  map[chain.Hash]stagedBlob
	tables map[chain.RowRef][]chain.Hash // the records of each

	records int           // written, counting repeats and those since found damaged
	scratch uint64        // segments from this one on hold no committed blob
	started time.Duration // the tip's elapsed time when the active segment got its first record
}

type stagedBlob struct {
	at  location
	ref chain.BlobRef
	row chain.RowRef // unless it is zero, the record is of this row's table
}

func (st *staged) find(c chain.Hash) (stagedBlob, bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	b, ok := st.blobs[c]
	return b, ok
}

func (st *staged) add(at location, b chain.Blob) {
	st.mu.Lock()
	defer st.mu.Unlock()
	row, _, _, isTable := tableIn(b)
	if st.blobs[b.Commitment()] = (stagedBlob{at, b.Ref(""), row}); isTable && !slices.Contains(st.tables[row], b.Commitment()) {
		st.tables[row] = append(st.tables[row], b.Commitment())
	}
	st.records++
}

func (st *staged) tableOf(row chain.RowRef) (records []stagedBlob) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, c := range st.tables[row] {
		if b, ok := st.blobs[c]; ok {
			records = append(records, b)
		}
	}
	return records
}

func (st *staged) forget(b stagedBlob) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.blobs[b.ref.Commitment] == b {
		delete(st.blobs, b.ref.Commitment)
	}
}

// all returns the blobs in the order of their records.
func (st *staged) all() []stagedBlob {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.SortedFunc(maps.Values(st.blobs), func(a, b stagedBlob) int {
		return cmp.Or(cmp.Compare(a.at.Segment, b.at.Segment), cmp.Compare(a.at.Offset, b.at.Offset))
	})
}

// reset forgets everything. Committed blobs end at staging.
func (st *staged) reset(staging location) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.blobs, st.records, st.scratch = map[chain.Hash]stagedBlob{}, 0, staging.Segment
	if st.tables = map[chain.RowRef][]chain.Hash{}; staging.Offset > 0 {
		st.scratch++
	}
}

// Stage appends blobs of the undecided height, once each, without an fsync.
func (s *Store) Stage(blobs ...chain.Blob) error {
	return s.write(&s.writing, func() error {
		_, err := s.stage(blobs)
		return err
	})
}

// StageFor is [Store.Stage] for a caller that a commit may overtake. It does nothing once the height is committed.
func (s *Store) StageFor(height uint64, blobs ...chain.Blob) error {
	return s.write(&s.writing, func() (err error) {
		if height > s.Bounds().Tip.Height {
			_, err = s.stage(blobs)
		}
		return err
	})
}

// stage returns where each blob is, by its commitment.
func (s *Store) stage(blobs []chain.Blob) (map[chain.Hash]location, error) {
	if s.rebuild.Load() != nil {
		return nil, ErrRebuilding
	}
	places := make(map[chain.Hash]location, len(blobs))
	var fresh []chain.Blob
	for _, b := range blobs {
		if _, repeated := places[b.Commitment()]; repeated {
			continue
		}
		old, ok := s.staged.find(b.Commitment())
		if places[b.Commitment()] = old.at; !ok {
			fresh = append(fresh, b)
		}
	}
	appended, err := s.appendStaged(fresh)
	for i, at := range appended {
		places[fresh[i].Commitment()] = at
	}
	return places, err
}

// stageBlocks returns where the blobs of each block are. No two of the blocks share a record,
// since only a record of its own shows a rebuild that an older block was held: see [locator].
func (s *Store) stageBlocks(blocks []chain.Block) ([][]location, error) {
	var blobs []chain.Blob
	for _, b := range blocks {
		blobs = append(blobs, b.Blobs()...)
	}
	latest, err := s.stage(blobs)
	if err != nil {
		return nil, err
	}
	places, owners := make([][]location, len(blocks)), map[chain.Hash]int{}
	for i, b := range blocks {
		for _, blob := range b.Blobs() {
			c := blob.Commitment()
			if owner, owned := owners[c]; owned && owner != i {
				again, err := s.appendStaged([]chain.Blob{blob})
				if err != nil {
					return nil, err
				}
				latest[c] = again[0]
			}
			places[i], owners[c] = append(places[i], latest[c]), i
		}
	}
	return places, nil
}

func (s *Store) appendStaged(blobs []chain.Blob) ([]location, error) {
	if s.segments.end.Offset == 0 {
		s.staged.started = s.Bounds().Tip.Elapsed
	}
	places, err := s.segments.append(blobs)
	if err != nil {
		return nil, err
	}
	for i, at := range places {
		s.staged.add(at, blobs[i])
	}
	return places, nil
}

// Sync makes all that is staged durable. It is free if it already is, and
// [Store.Stage] does not wait for it.
func (s *Store) Sync() error { return s.write(&s.segments.syncing, s.segments.sync) }

// Staged returns a staged blob, also after a restart.
func (s *Store) Staged(c chain.Hash) (chain.Blob, bool) {
	blob, err := read(s, func() (chain.Blob, error) {
		for {
			b, ok := s.staged.find(c)
			if !ok {
				return chain.Blob{}, ErrNotFound
			}
			// If it is not there, it was either moved just now or must be staged anew.
			if blob, err := s.segments.read(b.at, b.ref); !errors.Is(err, ErrDamaged) {
				return blob, err
			}
			s.staged.forget(b)
		}
	})
	return blob, err == nil
}

// AllStaged lists the staged blobs, in the order in which they were written.
func (s *Store) AllStaged() (commitments []chain.Hash) {
	for _, b := range s.staged.all() {
		commitments = append(commitments, b.ref.Commitment)
	}
	return commitments
}

// Unstage lets the store forget all staged blobs but keep, so that failed rounds
// take bounded space. It does nothing until enough of them have piled up.
// Those of keep that were durable stay so throughout.
func (s *Store) Unstage(keep []chain.Hash) error {
	return s.write(&s.writing, func() error {
		kept := slices.DeleteFunc(s.staged.all(), func(b stagedBlob) bool { return !slices.Contains(keep, b.ref.Commitment) })
		if s.staged.records-len(kept) <= garbageBlocks*s.genesis.NewestCharter().MaxBlobs {
			return nil
		}
		return s.restage(kept)
	})
}

// restage copies blobs to a new segment and drops everything else that is staged.
func (s *Store) restage(kept []stagedBlob) error {
	var blobs []chain.Blob
	for _, b := range kept {
		blob, err := s.segments.read(b.at, b.ref)
		if err == nil {
			blobs = append(blobs, blob)
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if err := s.segments.roll(); err != nil {
		return err
	}
	if _, err := s.appendStaged(blobs); err != nil {
		return err
	}
	if err := s.segments.settle(); err != nil {
		return err
	}
	old, active := s.staged.scratch, s.segments.end.Segment
	for _, b := range s.staged.all() {
		if b.at.Segment != active {
			s.staged.forget(b)
		}
	}
	s.staged.records, s.staged.scratch = len(blobs), active
	return s.segments.remove(old, active)
}

// recoverStaged finds the records after the last commit, in the segments that exist.
func (s *Store) recoverStaged(staging location, segments []uint64) error {
	s.staged.reset(staging)
	for _, n := range segments {
		from, before := location{Segment: n}, s.staged.records
		if n < staging.Segment {
			continue
		} else if n == staging.Segment {
			from = staging
		}
		// A record may exist only in the page cache, where after a failed fsync
		// another fsync would not save it. So it is written again.
		err := s.segments.scan(from, func(at location, b chain.Blob) error {
			s.staged.add(at, b)
			return s.segments.overwrite(at, b)
		})
		switch {
		case err != nil:
		case s.staged.records > before:
			err = s.segments.flush(n)
		case n >= s.staged.scratch:
			err = s.segments.remove(n, n+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
