// Package migration brings the store of an earlier release to today's format.
// It copies no blob, and survives a power cut at any point.
package migration

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/parts"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// This file migrates format 4, that of 6dca25a. It has no label and no files of headers, so its index holds the only copy of
// expired headers. Its catalog has other entries, and its index another name and state. Its segments and documents are as today.
//
//  1. Read the whole index. A store that is refused has not changed.
//  2. Delete the catalog, which makes room, and copy the index under today's name. That release can still use the store.
//  3. Write a label that says Leaving4. That release ignores it, so a start begins again for as long as the old index is in its place.
//  4. Put the copy in the index's place, write the catalog and the files of headers from it, and then today's label.
const (
	format4   = "barge.store.4"
	IndexCopy = "index.copy"
	// SlotGrowth4 is by how much that catalog's slots are smaller.
	SlotGrowth4 = 67
)

// admitter refuses a start that would cut the blocks which a store holds short. header returns that of a height.
type admitter func(held indexdb.Bounds, header func(height uint64) (*chain.Brief, error)) error

// From4 migrates a store that is not open, and gives it a label. It does nothing to one of any other format.
func From4(s *parts.Set, own labelfile.Label, admit admitter) error {
	l, itsFormat, err := s.Labels.ReadWithFormat()
	if err != nil || l != nil && itsFormat != labelfile.Leaving4 {
		return err
	}
	m := &migration4{Set: s, own: own, admit: admit, fs: s.Fuse.FS, logged: monotonic.Now()}
	if l == nil {
		l, err = m.copyIndex()
	} else {
		l, err = m.renewCopy(l)
	}
	if l == nil || err != nil {
		return err
	}
	if l.Genesis != s.Genesis.Hash() {
		return s.Fuse.OtherChain(l.Genesis, s.Genesis.Hash())
	}
	if err := m.swapIndex(); err != nil {
		return err
	}
	if err := s.Load(false); err != nil {
		return err
	}
	if err := cmp.Or(m.writeCopies(), s.Close()); err != nil {
		return err
	}
	return finish(s, *l)
}

type migration4 struct {
	*parts.Set
	own    labelfile.Label
	admit  admitter
	fs     vfs.FS
	logged time.Time
}

func (m *migration4) path(name string) string { return m.fs.PathJoin(m.Fuse.Dir, name) }

func (m *migration4) report(stage string, done, total uint64) {
	if done == 0 || monotonic.Now().Sub(m.logged) > 2*time.Second {
		m.logged = monotonic.Now()
		m.Fuse.Logger.Info("migrating the store", "from", format4, "stage", stage, "percent", min(100*done/max(1, total), 100))
	}
}

// copyIndex is steps 1 to 3. It returns no label if the store is not of format 4.
func (m *migration4) copyIndex() (*labelfile.Label, error) {
	old := parts.New(m.fs, m.Fuse.Dir, m.Genesis, m.Fuse.Logger)
	if !OpenIndex4(old) {
		return nil, nil
	}
	defer old.Index.Close() // It has only read.
	st, err := loadState4(old)
	if err == nil {
		err = m.admit(st.Bounds, old.Index.Brief)
	}
	if err == nil {
		err = m.scan(old.Index, "checking the index", func(_, _ []byte) error { return nil })
	}
	if errors.Is(err, folder.ErrCorrupt) || errors.Is(err, folder.ErrRebuilding) { // The usual advice, to rebuild, would lose the expired headers.
		return nil, m.notWhole()
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(folder.RemoveIfExists(m.fs, m.path(labelfile.Name)), durable.SyncDir(m.fs, m.Fuse.Dir)); err != nil { // It would vouch for half a copy.
		return nil, m.Fuse.WriteFailed(err)
	}
	if err := m.removeCatalog(); err != nil {
		return nil, m.Fuse.WriteFailed(err)
	}
	if err := m.writeIndexCopy(old.Index, st); err != nil {
		return nil, errors.Join(err, m.fs.RemoveAll(m.path(IndexCopy)))
	}
	return &m.own, m.Labels.Replace(labelfile.Leaving4, m.own)
}

// OpenIndex4 opens the index for reading, if it has format 4.
func OpenIndex4(s *parts.Set) bool {
	return s.CheckIndexFormat() != nil && s.Index.OpenEarlier(format4, decodeState4) == nil
}

// Read4 makes a store whose index [OpenIndex4] has opened ready for reading.
func Read4(s *parts.Set) error {
	st, err := loadState4(s)
	if errors.Is(err, folder.ErrCorrupt) || errors.Is(err, folder.ErrRebuilding) {
		err = (&migration4{Set: s}).notWhole()
	}
	if err != nil {
		return errors.Join(err, s.Index.Close())
	}
	s.Ledger.Show(st)
	return nil
}

func loadState4(s *parts.Set) (*indexdb.State, error) {
	st, err := s.Index.LoadState()
	switch {
	case err != nil:
		return nil, err
	case st == nil || st.Rebuild != indexdb.RebuildState{}:
		return nil, folder.ErrRebuilding
	case st.Genesis != s.Genesis.Hash():
		return nil, s.Fuse.OtherChain(st.Genesis, s.Genesis.Hash())
	}
	if err := s.Ledger.CompleteTips(st); err != nil {
		return nil, err
	}
	numbers, err := s.Catalog.List()
	if err != nil {
		return nil, s.Fuse.ReadFailed(err)
	}
	if s.Catalog.OldSlotSize -= SlotGrowth4; len(numbers) > 0 {
		last, size := numbers[len(numbers)-1], int64(s.Catalog.OldSlotSize)
		if info, err := s.Fuse.FS.Stat(s.Catalog.Path(last)); err != nil {
			return nil, s.Fuse.ReadFailed(err)
		} else if last*catfile.EntriesPerFile+uint64((info.Size()+size-1)/size) > st.Tip.Height+1 { // The index is older than the catalog.
			return nil, folder.ErrCorrupt
		}
	}
	return st, nil
}

// scan visits all records but the states.
func (m *migration4) scan(x *indexdb.Index, stage string, visit func(key, value []byte) error) error {
	iter, err := x.DB.NewIter(nil)
	if err != nil {
		return x.Explain(err)
	}
	total, _ := x.DB.EstimateDiskUsage([]byte{0}, []byte{0xff}) // It is only for the log.
	m.report(stage, 0, total)
	for count, more := 1, iter.First(); more && err == nil; count, more = count+1, iter.Next() {
		if iter.Key()[0] != indexdb.TagState {
			err = visit(iter.Key(), iter.Value())
		}
		if count%(1<<14) == 0 {
			done, _ := x.DB.EstimateDiskUsage([]byte{0}, iter.Key())
			m.report(stage, max(1, done), total)
		}
	}
	return cmp.Or(err, x.Explain(iter.Close()), x.Fuse.Err())
}

func (m *migration4) removeCatalog() error {
	numbers, err := m.Catalog.List()
	for _, n := range numbers {
		err = errors.Join(err, m.fs.Remove(m.Catalog.Path(n)))
	}
	m.Catalog.Old.Clear()
	return errors.Join(err, durable.SyncDir(m.fs, m.Catalog.Dir))
}

func (m *migration4) writeIndexCopy(old *indexdb.Index, st *indexdb.State) (err error) {
	const batchBytes = 1 << 20
	if err := errors.Join(m.fs.RemoveAll(m.path(IndexCopy)), durable.MkdirAll(m.fs, m.path(IndexCopy))); err != nil {
		return m.Fuse.WriteFailed(err)
	}
	x := indexdb.New(m.Fuse, m.Genesis)
	o := x.Options(m.fs, false)
	o.DisableWAL, o.MemTableSize = true, 16*batchBytes // A copy that is interrupted is begun again.
	if x.DB, err = pebble.Open(m.path(IndexCopy), o); err != nil {
		return x.Explain(err)
	}
	changes := x.NewBatch()
	flush := func() error {
		defer changes.Changes.Reset()
		return cmp.Or(m.Fuse.WriteFailed(changes.Changes.Commit(pebble.NoSync)), m.Fuse.Err())
	}
	err = m.scan(old, "copying the index", func(key, value []byte) error {
		if changes.Set(key, value); changes.Changes.Len() < batchBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		st.Cataloged = 0
		changes.Set(indexdb.Key(indexdb.TagState, 0), st.Encode())
		changes.Set(indexdb.Key(indexdb.TagState, st.Sequence), st.Encode())
		err = cmp.Or(flush(), x.Explain(x.DB.Flush()))
	}
	return cmp.Or(err, x.Explain(x.Close()), m.Fuse.Err())
}

// writeCopies gives every header a copy outside the index. After a power cut it goes on with the file that it was at.
func (m *migration4) writeCopies() error {
	next := *m.Ledger.State()
	tip := next.Tip.Height
	for first := max(next.Cataloged+1, next.Kept); first <= tip; first = next.Cataloged + 1 {
		m.report("writing the catalog", first-next.Kept, tip-next.Kept)
		next = *m.Ledger.State()
		next.Cataloged = min(first|(catfile.EntriesPerFile-1), tip)
		for height := first; height <= next.Cataloged; height++ {
			if err := m.Catalog.CopyEntry(height); err != nil {
				return err
			}
		}
		if err := m.Catalog.Sync(); err != nil {
			return err
		}
		if err := m.Ledger.Apply(m.Index.NewBatch(), next); err != nil {
			return err
		}
	}
	for m.HeaderFiles.Next < m.HeaderFiles.Filled() {
		m.report("copying the headers", m.HeaderFiles.Next, m.HeaderFiles.Filled())
		if err := m.HeaderFiles.Copy(); err != nil {
			return err
		}
	}
	return m.HeaderFiles.WriteBelow(next.Kept, m.HeaderFiles.Filled(), hdrfile.DraftSuffix)
}

type bounds4 struct {
	Tip            indexdb.Link
	_              [4*8 + 65]byte // the rest of the anchor
	Earliest, Kept uint64
}

type state4 struct {
	Sequence        uint64
	Genesis         chain.Hash
	Bounds          bounds4
	Swept           uint64
	Staging         segfile.Location
	Backfilled      [8]indexdb.Span
	Cataloged       uint64
	Goal            bounds4
	Copied, Located uint64
}

// decodeState4 gives the tip only its height and hash. See [ledger.Ledger.CompleteTips].
func decodeState4(data []byte) (*indexdb.State, error) {
	var old state4
	if n, err := binary.Decode(data, binary.BigEndian, &old); err != nil || n != len(data) {
		return nil, fmt.Errorf("%w of its index, which is not %s", diskerr.ErrFormat, format4)
	}
	return &indexdb.State{
		Sequence: old.Sequence, Genesis: old.Genesis, Swept: old.Swept, Staging: old.Staging, Backfilled: old.Backfilled,
		Bounds:  indexdb.Bounds{Tip: chain.Anchor{Height: old.Bounds.Tip.Height, Hash: old.Bounds.Tip.Hash}, Earliest: old.Bounds.Earliest, Kept: old.Bounds.Kept},
		Rebuild: indexdb.RebuildState{Goal: indexdb.Bounds{Kept: old.Goal.Kept}}, // It is enough to know that one is under way.
	}, nil
}
