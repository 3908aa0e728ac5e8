package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// garbageBlocks is how many blocks' worth of unwanted blobs [Store.UnstageRows]
// leaves be. The next round often wants the same blobs again.
const garbageBlocks = 4

// MostVouched is how many bytes of rows a caller of [Store.UnstageRows] may keep beside those of a few blocks.
// With six blobs a block it outlasts the rounds of 39 Byzantine nodes and two honest proposers.
func MostVouched(ch *chain.Charter) int { return max(32<<20, 3*ch.MaxTurnSize()) }

// mostStaged is how many bytes failed rounds can leave at one height. Unwanted and kept blobs pile up in the segment
// that has committed ones, which stays, and again in later ones. A crash in [Store.restage] leaves one more copy of the kept ones.
func mostStaged(ch *chain.Charter) int64 {
	const roundBlocks = 4 // a lock, a later polka, and the streams of the round that ends and of the next
	turn := int64(ch.MaxTurnSize())
	return 2*garbageBlocks*turn + 3*(int64(MostVouched(ch))+roundBlocks*turn)
}

// staged is the records on disk that no committed block refers to yet: blobs, and the tables that make rows of them.
type staged struct {
	mu     sync.Mutex // guards the maps, which readers use too
	blobs  map[chain.Hash]segfile.Extent
	tables map[chain.RowRef]segfile.Extent

	weight  int           // of the blobs that were written, counting repeats and those since found damaged
	bytes   int           // of the tables, likewise
	scratch uint64        // segments from this one on hold no committed blob
	started time.Duration // the tip's elapsed time when the active segment got its first record
}

func findStaged[K comparable](st *staged, in *map[K]segfile.Extent, key K) (segfile.Extent, bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	e, ok := (*in)[key]
	return e, ok
}

// forgetStaged leaves a record that has been written again meanwhile.
func forgetStaged[K comparable](st *staged, in *map[K]segfile.Extent, key K, e segfile.Extent) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if (*in)[key] == e {
		delete(*in, key)
	}
}

// allStaged returns the keys in the order of their records.
func allStaged[K comparable](st *staged, in *map[K]segfile.Extent) []K {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.SortedFunc(maps.Keys(*in), func(a, b K) int {
		x, y := (*in)[a].At, (*in)[b].At
		return cmp.Or(cmp.Compare(x.Segment, y.Segment), cmp.Compare(x.Offset, y.Offset))
	})
}

func (st *staged) add(ch *chain.Charter, at segfile.Location, r segfile.Record) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if r.IsTable() {
		st.tables[r.Row], st.bytes = segfile.Extent{At: at, Size: len(r.Body)}, st.bytes+len(r.Body)
	} else {
		st.blobs[r.Blob.Commitment()], st.weight = segfile.Extent{At: at, Size: len(r.Body)}, st.weight+ch.Weight(len(r.Body))
	}
}

// keepOnly forgets the records outside one segment.
func (st *staged) keepOnly(ch *chain.Charter, segment uint64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	maps.DeleteFunc(st.blobs, func(_ chain.Hash, e segfile.Extent) bool { return e.At.Segment != segment })
	maps.DeleteFunc(st.tables, func(_ chain.RowRef, e segfile.Extent) bool { return e.At.Segment != segment })
	st.weight, st.bytes, st.scratch = 0, 0, segment
	for _, e := range st.blobs {
		st.weight += ch.Weight(e.Size)
	}
	for _, e := range st.tables {
		st.bytes += e.Size
	}
}

// reset forgets everything. Committed blobs end at staging.
func (st *staged) reset(staging segfile.Location) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.blobs, st.tables, st.weight, st.bytes, st.scratch = map[chain.Hash]segfile.Extent{}, map[chain.RowRef]segfile.Extent{}, 0, 0, staging.Segment
	if staging.Offset > 0 {
		st.scratch++
	}
}

// StageRows appends rows of the undecided height, without an fsync. It writes no blob or table twice, and
// does nothing once that height is committed. A commit forgets all that is staged, whatever its height.
func (s *Store) StageRows(height uint64, rows ...*chain.Row) error {
	return s.write(&s.writing, func() (err error) {
		if height > s.Bounds().Tip.Height {
			_, err = s.stage(recordsOfRows(rows...))
		}
		return err
	})
}

// recordsOfRows puts each table after its blobs, so that a table is seldom found without them.
func recordsOfRows(rows ...*chain.Row) (records []segfile.Record) {
	for _, row := range rows {
		records = append(append(records, segfile.RecordsOf(row.Blobs()...)...), segfile.TableRecord(row))
	}
	return records
}

// stage returns where each record is.
func (s *Store) stage(records []segfile.Record) ([]segfile.Location, error) {
	if s.rebuild.Load() != nil {
		return nil, ErrRebuilding
	}
	return s.appendStaged(records, func(segfile.Location) bool { return true })
}

// appendStaged writes the records of which no copy is staged in a place that suits, and returns where each is.
func (s *Store) appendStaged(records []segfile.Record, suits func(segfile.Location) bool) ([]segfile.Location, error) {
	if s.segments.End.Offset == 0 {
		s.staged.started = s.Bounds().Tip.Elapsed
	}
	var fresh []segfile.Record
	places, next, planned := make([]segfile.Location, len(records)), s.segments.End, map[[2]chain.Hash]segfile.Location{}
	for i, r := range records {
		old, staged := findStaged(&s.staged, &s.staged.blobs, r.Blob.Commitment())
		if r.IsTable() {
			old, staged = findStaged(&s.staged, &s.staged.tables, r.Row)
		}
		name := [2]chain.Hash{cmp.Or(r.Row.Root, r.Blob.Commitment()), r.Row.Posts}
		if staged && suits(old.At) {
			places[i] = old.At
		} else if at, twice := planned[name]; twice {
			places[i] = at
		} else {
			places[i], planned[name], fresh = next, next, append(fresh, r)
			next.Offset += uint64(r.Size())
		}
	}
	at := s.segments.End
	if err := s.segments.Append(fresh); err != nil {
		return nil, err
	}
	for _, r := range fresh {
		s.staged.add(s.genesis.NewestCharter(), at, r)
		at.Offset += uint64(r.Size())
	}
	return places, nil
}

// stageBlocks returns where the blobs of each block are. No two of the blocks share a record,
// since only a record of its own shows a rebuild that an older block was held: see [salvage.locator].
func (s *Store) stageBlocks(blocks []chain.Block) ([][]segfile.Location, error) {
	if s.rebuild.Load() != nil {
		return nil, ErrRebuilding
	}
	var places [][]segfile.Location
	taken := map[segfile.Location]bool{}
	for len(blocks) > 0 { // Blocks that have no bytes in common are written together.
		count, records := 1, segfile.RecordsOf(blocks[0].Blobs()...)
		for seen := (map[chain.Hash]bool{}); count < len(blocks); count++ {
			for _, b := range blocks[count-1].Blobs() {
				seen[b.Commitment()] = true
			}
			if slices.ContainsFunc(blocks[count].Blobs(), func(b chain.Blob) bool { return seen[b.Commitment()] }) {
				break
			}
			records = append(records, segfile.RecordsOf(blocks[count].Blobs()...)...)
		}
		all, err := s.appendStaged(records, func(at segfile.Location) bool { return !taken[at] })
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(all) && count < len(blocks); i++ {
			taken[all[i]] = true
		}
		for _, b := range blocks[:count] {
			places, all = append(places, all[:len(b.Blobs())]), all[len(b.Blobs()):]
		}
		blocks = blocks[count:]
	}
	return places, nil
}

// Sync makes all that is staged durable. It is free if it already is, and
// [Store.StageRows] does not wait for it.
func (s *Store) Sync() error { return s.write(&s.segments.Syncing, s.segments.Sync) }

// Staged returns a staged blob, also after a restart. Earlier formats staged blobs without rows.
func (s *Store) Staged(c chain.Hash) (chain.Blob, bool) {
	r, err := read(s, func() (segfile.Record, error) { return s.stagedBlob(c) })
	return r.Blob, err == nil
}

// StagedRow returns a staged row, also after a restart. It reads and hashes the blobs.
func (s *Store) StagedRow(ref chain.RowRef) (*chain.Row, bool) {
	row, err := read(s, func() (*chain.Row, error) { return s.stagedRow(ref) })
	return row, err == nil
}

// StagedRows lists the staged rows, in the order in which they were written. After a power cut some may lack a blob.
func (s *Store) StagedRows() []chain.RowRef { return allStaged(&s.staged, &s.staged.tables) }

func (s *Store) stagedBlob(c chain.Hash) (segfile.Record, error) {
	return readStaged(s, &s.staged.blobs, c, func(r segfile.Record) bool { return r.Blob.Commitment() == c })
}

func (s *Store) stagedTable(ref chain.RowRef) (segfile.Record, error) {
	return readStaged(s, &s.staged.tables, ref, func(r segfile.Record) bool { return r.Row == ref })
}

// readStaged fails with [ErrNotFound] if a record is not staged, or is damaged and must be staged anew.
func readStaged[K comparable](s *Store, in *map[K]segfile.Extent, key K, matches func(segfile.Record) bool) (segfile.Record, error) {
	for {
		e, ok := findStaged(&s.staged, in, key)
		if !ok {
			return segfile.Record{}, ErrNotFound
		}
		if r, err := s.segments.ReadRecord(e, matches); !errors.Is(err, ErrDamaged) { // Otherwise it may have been moved just now.
			return r, err
		}
		forgetStaged(&s.staged, in, key, e)
	}
}

func (s *Store) stagedRow(ref chain.RowRef) (*chain.Row, error) {
	table, failure := s.stagedTable(ref)
	if failure != nil {
		return nil, failure
	}
	row, err := chain.JoinRow(table.Table(), func(ref chain.BlobRef) (chain.Blob, bool) {
		var r segfile.Record
		r, failure = s.stagedBlob(ref.Commitment)
		return r.Blob, failure == nil
	})
	if err != nil || row.Ref() != ref {
		return nil, cmp.Or(failure, ErrNotFound)
	}
	return row, nil
}

// UnstageRows lets the store forget all staged rows but keep, so that failed rounds take bounded space. It does nothing until
// enough of them have piled up, and then copies the others. Those of keep that were durable stay so throughout.
func (s *Store) UnstageRows(keep []chain.RowRef) error {
	return s.write(&s.writing, func() error {
		ch := s.genesis.NewestCharter()
		if !s.staged.isLittered(ch, 0, 0) {
			return nil
		}
		var tables []chain.RowRef
		wanted, weight, bytes := map[chain.Hash]bool{}, 0, 0
		for _, ref := range s.StagedRows() {
			table, err := s.stagedTable(ref)
			if errors.Is(err, ErrNotFound) {
				continue
			} else if err != nil {
				return err
			}
			kept := slices.Contains(keep, ref)
			refs, _ := chain.TableRefs(table.Table()) // Its checksum has passed.
			for _, blob := range refs {
				wanted[blob.Commitment] = wanted[blob.Commitment] || kept
			}
			if kept {
				tables, bytes = append(tables, ref), bytes+len(table.Body)
			}
		}
		// The blobs of a block that was locked under an earlier format are in no row.
		keepsLoose := s.Bounds().Tip.Version == 0
		blobs := slices.DeleteFunc(allStaged(&s.staged, &s.staged.blobs), func(c chain.Hash) bool {
			kept, inRow := wanted[c]
			if kept = kept || !inRow && keepsLoose; kept {
				e, _ := findStaged(&s.staged, &s.staged.blobs, c)
				weight += ch.Weight(e.Size)
			}
			return !kept
		})
		if !s.staged.isLittered(ch, weight, bytes) {
			return nil
		}
		return s.restage(blobs, tables)
	})
}

// isLittered reports whether too much is staged beside blobs of some weight and tables of some size.
func (st *staged) isLittered(ch *chain.Charter, weight, bytes int) bool {
	return st.weight-weight > garbageBlocks*ch.BlockBytes || st.bytes-bytes > garbageBlocks*(ch.MaxTurnSize()-ch.BlockBytes)
}

// restage copies some records to a new segment, a few at a time, and drops everything else that is staged.
func (s *Store) restage(blobs []chain.Hash, tables []chain.RowRef) error {
	if err := s.segments.Roll(); err != nil {
		return err
	}
	var records []segfile.Record
	for i, bytes := 0, 0; i < len(blobs)+len(tables); i++ {
		var r segfile.Record
		var err error
		if i < len(blobs) {
			r, err = s.stagedBlob(blobs[i])
		} else {
			r, err = s.stagedTable(tables[i-len(blobs)])
		}
		if err == nil {
			records, bytes = append(records, r), bytes+r.Size()
		} else if !errors.Is(err, ErrNotFound) {
			return err
		}
		if bytes >= segfile.GatherDirect || i == len(blobs)+len(tables)-1 {
			if _, err := s.appendStaged(records, func(segfile.Location) bool { return false }); err != nil {
				return err
			}
			records, bytes = nil, 0
		}
	}
	if err := s.segments.Settle(); err != nil {
		return err
	}
	old, active := s.staged.scratch, s.segments.End.Segment
	s.staged.keepOnly(s.genesis.NewestCharter(), active)
	return s.segments.Remove(old, active)
}

// recoverStaged finds the records after the last commit, in the segments that exist.
func (s *Store) recoverStaged(staging segfile.Location, segments []uint64) error {
	s.staged.reset(staging)
	for _, from := range segfile.StartsFrom(staging, segments) {
		n := from.Segment
		if s.segments.IsCold(n) { // It has committed blobs, whose entries a rebuild has not found.
			continue
		}
		// A record may exist only in the page cache, where after a failed fsync
		// another fsync would not save it. So it is written again.
		again := s.segments.Rewriter()
		err := s.segments.Scan(from, func(at segfile.Location, r segfile.Record) error {
			s.staged.add(s.genesis.NewestCharter(), at, r)
			return again.Put(at, r)
		})
		found := again.File != nil
		if err = cmp.Or(err, again.Finish(err == nil)); err == nil && !found && n >= s.staged.scratch {
			err = s.segments.Remove(n, n+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
