package store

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
)

// This file migrates format 4, that of 6dca25a. It has no label and no files of headers, so its index holds the only copy of
// expired headers. Its catalog has other entries, and its index another name and state. Its segments and documents are as today.
//
//  1. Read the whole index. A store that is refused has not changed.
//  2. Delete the catalog, which makes room, and copy the index under today's name. That release can still use the store.
//  3. Write a label that says leaving4. That release ignores it, so a start begins again for as long as the old index is in its place.
//  4. Put the copy in the index's place, write the catalog and the files of headers from it, and then today's label.
const (
	format4   = "barge.store.4"
	leaving4  = "barge.store.4, being migrated"
	indexCopy = "index.copy"
	// slotGrowth4 is by how much that catalog's slots are smaller.
	slotGrowth4 = 67
)

var errLeaving4 = errors.New("the store's migration is unfinished: start the node, and let it finish")

// migrate4 does nothing to a store of any other format.
func (s *Store) migrate4() error {
	l, itsFormat, err := s.readLabelAndFormat()
	if err != nil || l != nil && itsFormat != leaving4 {
		return err
	}
	m := &migration4{Store: s, fs: s.fuse.fs, logged: monotonic.Now()}
	if l == nil {
		l, err = m.copyIndex()
	} else {
		l, err = m.renewCopy(l)
	}
	if l == nil || err != nil {
		return err
	}
	if l.Genesis != s.genesis.Hash() {
		return s.otherChain(l.Genesis)
	}
	if err := m.swapIndex(); err != nil {
		return err
	}
	if err := s.load(false); err != nil {
		return err
	}
	if err := cmp.Or(m.writeCopies(), s.Close()); err != nil {
		return err
	}
	return s.finishMigration(*l)
}

type migration4 struct {
	*Store
	fs     vfs.FS
	logged time.Time
}

func (m *migration4) path(name string) string { return m.fs.PathJoin(m.fuse.dir, name) }

func (m *migration4) report(stage string, done, total uint64) {
	if done == 0 || monotonic.Now().Sub(m.logged) > 2*time.Second {
		m.logged = monotonic.Now()
		m.options.Logger.Info("migrating the store", "from", format4, "stage", stage, "percent", min(100*done/max(1, total), 100))
	}
}

// copyIndex is steps 1 to 3. It returns no label if the store is not of format 4.
func (m *migration4) copyIndex() (*label, error) {
	old := newStore(m.fs, m.fuse.dir, m.genesis, m.options)
	if !old.openIndex4() {
		return nil, nil
	}
	defer old.index.close() // It has only read.
	st, err := old.admit4()
	if err == nil {
		err = m.scan(old.index, "checking the index", func(_, _ []byte) error { return nil })
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRebuilding) { // The usual advice, to rebuild, would lose the expired headers.
		return nil, m.notWhole()
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(removeIfExists(m.fs, m.path(labelFile)), durable.SyncDir(m.fs, m.fuse.dir)); err != nil { // It would vouch for half a copy.
		return nil, m.fuse.writeFailed(err)
	}
	if err := m.removeCatalog(); err != nil {
		return nil, m.fuse.writeFailed(err)
	}
	if err := m.writeIndexCopy(old.index, st); err != nil {
		return nil, errors.Join(err, m.fs.RemoveAll(m.path(indexCopy)))
	}
	l := m.ownLabel()
	return &l, m.replaceLabel(leaving4, l)
}

func (s *Store) openIndex4() bool {
	if s.checkIndexFormat() == nil {
		return false
	}
	s.index = newIndex(s.fuse.fs, s.fuse.dir, s.fuse, s.genesis)
	o, named := s.index.options(s.fuse.fs, true), *comparer
	named.Name, o.Comparer, s.index.decodeState = format4, &named, decodeState4
	var err error
	s.index.db, err = pebble.Open(s.fuse.fs.PathJoin(s.fuse.dir, "index"), o)
	return err == nil
}

// admit4 is [Store.admit] for that format.
func (s *Store) admit4() (*state, error) {
	st, err := s.loadState4()
	if err != nil {
		return nil, err
	}
	left := st.Bounds
	if err := s.expire(&left, s.index.brief); err != nil {
		return nil, err
	}
	return st, s.checkWindow(st.Bounds, left)
}

// read4 makes a store whose index [Store.openIndex4] has opened ready for reading.
func (s *Store) read4() error {
	st, err := s.loadState4()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRebuilding) {
		err = (&migration4{Store: s}).notWhole()
	}
	if err != nil {
		return errors.Join(err, s.index.close())
	}
	s.current.Store(st)
	s.recent.reset(st.Tip)
	return nil
}

func (s *Store) loadState4() (*state, error) {
	st, err := s.index.loadState()
	switch {
	case err != nil:
		return nil, err
	case st == nil || st.Rebuild != rebuildState{}:
		return nil, ErrRebuilding
	case st.Genesis != s.genesis.Hash():
		return nil, s.otherChain(st.Genesis)
	}
	if err := s.completeTips(st); err != nil {
		return nil, err
	}
	numbers, err := s.catalog.list()
	if err != nil {
		return nil, s.fuse.readFailed(err)
	}
	if s.catalog.oldSlotSize -= slotGrowth4; len(numbers) > 0 {
		last, size := numbers[len(numbers)-1], int64(s.catalog.oldSlotSize)
		if info, err := s.fuse.fs.Stat(s.catalog.path(last)); err != nil {
			return nil, s.fuse.readFailed(err)
		} else if last*entriesPerFile+uint64((info.Size()+size-1)/size) > st.Tip.Height+1 { // The index is older than the catalog.
			return nil, ErrCorrupt
		}
	}
	return st, nil
}

// scan visits all records but the states.
func (m *migration4) scan(x *index, stage string, visit func(key, value []byte) error) error {
	iter, err := x.db.NewIter(nil)
	if err != nil {
		return x.explain(err)
	}
	total, _ := x.db.EstimateDiskUsage([]byte{0}, []byte{0xff}) // It is only for the log.
	m.report(stage, 0, total)
	for count, more := 1, iter.First(); more && err == nil; count, more = count+1, iter.Next() {
		if iter.Key()[0] != tagState {
			err = visit(iter.Key(), iter.Value())
		}
		if count%(1<<14) == 0 {
			done, _ := x.db.EstimateDiskUsage([]byte{0}, iter.Key())
			m.report(stage, max(1, done), total)
		}
	}
	return cmp.Or(err, x.explain(iter.Close()), x.fuse.err())
}

func (m *migration4) removeCatalog() error {
	numbers, err := m.catalog.list()
	for _, n := range numbers {
		err = errors.Join(err, m.fs.Remove(m.catalog.path(n)))
	}
	m.catalog.old.Clear()
	return errors.Join(err, durable.SyncDir(m.fs, m.catalog.dir))
}

func (m *migration4) writeIndexCopy(old *index, st *state) (err error) {
	const batchBytes = 1 << 20
	if err := errors.Join(m.fs.RemoveAll(m.path(indexCopy)), durable.MkdirAll(m.fs, m.path(indexCopy))); err != nil {
		return m.fuse.writeFailed(err)
	}
	x := newIndex(m.fs, m.fuse.dir, m.fuse, m.genesis)
	o := x.options(m.fs, false)
	o.DisableWAL, o.MemTableSize = true, 16*batchBytes // A copy that is interrupted is begun again.
	if x.db, err = pebble.Open(m.path(indexCopy), o); err != nil {
		return x.explain(err)
	}
	changes := x.newBatch()
	flush := func() error {
		defer changes.changes.Reset()
		return cmp.Or(m.fuse.writeFailed(changes.changes.Commit(pebble.NoSync)), m.fuse.err())
	}
	err = m.scan(old, "copying the index", func(key, value []byte) error {
		if changes.set(key, value); changes.changes.Len() < batchBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		st.Cataloged = 0
		changes.set(key(tagState, 0), st.encode())
		changes.set(key(tagState, st.Sequence), st.encode())
		err = cmp.Or(flush(), x.explain(x.db.Flush()))
	}
	return cmp.Or(err, x.explain(x.close()), m.fuse.err())
}

// writeCopies gives every header a copy outside the index. After a power cut it goes on with the file that it was at.
func (m *migration4) writeCopies() error {
	next := *m.current.Load()
	tip := next.Tip.Height
	for first := max(next.Cataloged+1, next.Kept); first <= tip; first = next.Cataloged + 1 {
		m.report("writing the catalog", first-next.Kept, tip-next.Kept)
		next = *m.current.Load()
		next.Cataloged = min(first|(entriesPerFile-1), tip)
		for height := first; height <= next.Cataloged; height++ {
			if err := m.copyEntry(height); err != nil {
				return err
			}
		}
		if err := m.catalog.sync(); err != nil {
			return err
		}
		if err := m.apply(m.index.newBatch(), next); err != nil {
			return err
		}
	}
	for m.headerFiles.next < m.HeaderFiles() {
		m.report("copying the headers", m.headerFiles.next, m.HeaderFiles())
		if err := m.copyHeaders(); err != nil {
			return err
		}
	}
	return m.writeHeadersBelow(next.Kept, m.HeaderFiles(), draftSuffix)
}

type bounds4 struct {
	Tip            Link
	_              [4*8 + 65]byte // the rest of the anchor
	Earliest, Kept uint64
}

type state4 struct {
	Sequence        uint64
	Genesis         chain.Hash
	Bounds          bounds4
	Swept           uint64
	Staging         location
	Backfilled      [8]Span
	Cataloged       uint64
	Goal            bounds4
	Copied, Located uint64
}

// decodeState4 gives the tip only its height and hash. See [Store.completeTips].
func decodeState4(data []byte) (*state, error) {
	var old state4
	if n, err := binary.Decode(data, binary.BigEndian, &old); err != nil || n != len(data) {
		return nil, fmt.Errorf("%w of its index, which is not %s", diskerr.ErrFormat, format4)
	}
	return &state{
		Sequence: old.Sequence, Genesis: old.Genesis, Swept: old.Swept, Staging: old.Staging, Backfilled: old.Backfilled,
		Bounds:  Bounds{Tip: chain.Anchor{Height: old.Bounds.Tip.Height, Hash: old.Bounds.Tip.Hash}, Earliest: old.Bounds.Earliest, Kept: old.Bounds.Kept},
		Rebuild: rebuildState{Goal: Bounds{Kept: old.Goal.Kept}}, // It is enough to know that one is under way.
	}, nil
}
