package salvage

import (
	"errors"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// locator gives a layout to the blocks whose entries in the catalog were damaged.
// A peer has supplied their headers, and the hash chain shows that they were
// committed. Their blobs are found by content, in the segments that lie between
// the layouts on either side of the gap.
//
// Their certificates are lost, so they are recorded as damaged, for [store.Store.Survey] to report.
// An older block counts as skipped instead, unless a record is found that no other block's entry
// accounts for. It may never have been held, and may repeat the bytes of one that is.
// A record shows nothing for a block that was skipped or given up: see [segfile.Layout].
type locator struct {
	store *Salvager
	shelf ledger.Shelver

	// The gap that is being filled. A restart reads its segments again.
	Last    uint64           // its last height, or zero between gaps
	floor   uint64           // the first segment that can hold its blobs
	end     segfile.Location // its blobs lie before this
	Unread  []uint64         // segments
	skipped uint64           // that of the layout above it
}

// layoutsPerStep is how many layouts one step passes over in search of a gap.
const layoutsPerStep = 64 << 10

// step advances next.Rebuild.Located, or prepares to.
func (l *locator) step(next indexdb.State) error {
	switch {
	case l.Last == 0:
		return l.findGap(next)
	case len(l.Unread) > 0:
		return l.readSegment(next)
	}
	return l.fill(next)
}

func (l *locator) findGap(next indexdb.State) error {
	s, st := l.store, &next.Rebuild
	// The goal has a layout, so every gap ends below it.
	from := st.Located
	var after uint64
	err := s.Index.Heights(indexdb.TagLayout, from+1, func(height uint64) bool {
		if after = height; height != st.Located+1 || height == st.Goal.Tip.Height {
			return false
		}
		st.Located = height
		return height-from < layoutsPerStep
	})
	if err != nil {
		return err
	}
	if st.Located > from {
		return s.Ledger.Apply(s.Index.NewBatch(), next)
	}

	before, err := l.layoutBefore(*st)
	if err != nil {
		return err
	}
	above, err := indexdb.Get(s.Index, indexdb.Key(indexdb.TagLayout, after), segfile.DecodeLayout, nil)
	if err != nil {
		return err
	}
	numbers, err := s.Segments.List()
	if err != nil {
		return err
	}
	l.Last, l.floor, l.end, l.skipped = after-1, before.Floor, above.End, above.Skipped
	for _, n := range numbers {
		if n >= l.floor && (segfile.Location{Segment: n}).Before(l.end) {
			l.Unread = append(l.Unread, n)
		}
	}
	return nil
}

// layoutBefore returns that of the last block below the gap that is held, or the zero layout if none is.
// A restart may come amid skipped blocks. A record below that layout's floor would be pruned before the gap's blocks.
func (l *locator) layoutBefore(st indexdb.RebuildState) (before segfile.Layout, err error) {
	height := st.Located
	if height <= st.Goal.Older.High {
		height, err = l.store.Index.LastHeight(indexdb.TagLayout, height)
	}
	if err != nil || height < st.Goal.Kept {
		return segfile.Layout{}, err
	}
	return indexdb.Get(l.store.Index, indexdb.Key(indexdb.TagLayout, height), segfile.DecodeLayout, nil)
}

// readSegment notes where each record of the next segment is. The notes go into
// the index, so that a gap of any length takes no more memory than a short one.
func (l *locator) readSegment(next indexdb.State) error {
	const notesPerBatch = 8 << 10
	s := l.store
	if isCold, isThere := s.Segments.Cold.Has(l.Unread[0]); isCold && !isThere { // Its folder has been declared lost.
		l.Unread = l.Unread[1:]
		return nil
	}
	changes, notes := s.Index.NewBatch(), 0
	err := s.Segments.Comb(s.Segments.Path(l.Unread[0]), func(offset uint64, r segfile.Record) error {
		if at := (segfile.Location{Segment: l.Unread[0], Offset: offset}); r.IsTable() {
			changes.Set(tableKey(keyOfTable(r)), r.Table())
		} else if b := r.Blob; at.Before(l.end) {
			taken, err := l.isTaken(next.Rebuild, at, b.Commitment())
			if err != nil {
				return err
			}
			changes.Set(recordKey(b.Commitment(), taken), note{l.Last, at}.encode())
		}
		if notes++; notes%notesPerBatch != 0 {
			return nil
		}
		err := s.Ledger.Apply(changes, *s.Ledger.State())
		changes = s.Index.NewBatch()
		return err
	})
	if err := s.leaveForLater(err, next.Rebuild.Goal, l.Last, l.Unread[0]); err != nil {
		return err
	}
	l.Unread = l.Unread[1:]
	next.Sequence = s.Ledger.State().Sequence
	return s.Ledger.Apply(changes, next)
}

// isTaken reports whether a record is in the layout of some block that has an entry. That of any other is only the guess
// for an earlier gap. It does not look unless the gap has older blocks.
func (l *locator) isTaken(st indexdb.RebuildState, at segfile.Location, c chain.Hash) (taken bool, err error) {
	if st.Located >= st.Goal.Older.High {
		return false, nil
	}
	x := l.store.Index
	err = x.Hints(indexdb.CommitmentTopic(chain.Trace(c)), st.Goal.Tip.Height, func(height uint64, _ int) (bool, error) {
		places, err := indexdb.Get(x, indexdb.Key(indexdb.TagLayout, height), segfile.DecodeLayout, func() error { return folder.ErrNotFound })
		if errors.Is(err, folder.ErrNotFound) {
			return height > st.Goal.Kept, nil
		}
		if err == nil && slices.ContainsFunc(places.Runs, func(r segfile.Run) bool { return r.Holds(at) }) {
			taken, err = indexdb.Get(x, indexdb.Key(indexdb.TagCertificate, height), func(data []byte) (bool, error) { return len(data) > 0, nil }, nil)
		}
		return !taken && at.Before(places.End), err
	})
	return taken, err
}

// fill writes the layouts of the gap's next blocks.
func (l *locator) fill(next indexdb.State) error {
	s, st := l.store, &next.Rebuild
	changes := s.Index.NewBatch()
	for end := min(st.Located+entriesPerStep, l.Last); st.Located < end; st.Located++ {
		found := segfile.Layout{Floor: l.floor, End: l.end}
		if l.skipped <= st.Located+1 {
			found.Skipped = l.skipped
		}
		h, err := l.header(changes, st.Located+1)
		if errors.Is(err, indexdb.ErrNoRefs) { // Nothing says which blobs to look for, so a repair brings them all.
			if st.Located+1 > st.Goal.Older.High {
				changes.SetUncertified(st.Located+1, found)
			}
			continue
		} else if err != nil {
			if err := s.leaveForLater(err, st.Goal, st.Located+1); err != nil {
				return err
			}
			continue
		}
		e, err := s.Catalog.Read(h.Height)
		if err != nil {
			return err
		}
		disowned := e != nil && e.IsSkipped() && e.Header.Hash() == h.Hash()
		places, held, err := l.place(h, disowned || found.Skipped > 0 || s.expired.hasSkipped(h.Height))
		if err != nil {
			if err := s.leaveForLater(err, st.Goal, h.Height); err != nil {
				return err
			}
			continue
		}
		switch found.Runs = segfile.RunsOf(h, places); {
		case held && disowned: // Its shelf has outlived it, or has its blobs again.
			changes.SetBlock(e.Proof, found)
		case held || h.Height > st.Goal.Older.High:
			changes.SetUncertified(h.Height, found)
		}
	}
	if st.Located == l.Last {
		l.Last = 0
	}
	return s.Ledger.Apply(changes, next)
}

// header returns a block's whole header. If the index lacks the references, it takes them from the block's shelf, or from the tables in the segments.
func (l *locator) header(changes *indexdb.Batch, height uint64) (*chain.Header, error) {
	x := l.store.Index
	b, err := x.Brief(height)
	if err != nil {
		return nil, err
	}
	h, err := x.Complete(b)
	if errors.Is(err, indexdb.ErrNoRefs) {
		if h, err = l.shelf.Header(x, l.store.Segments, b); errors.Is(err, indexdb.ErrNoRefs) {
			h, err = completeByTables(b, l.table)
		}
		if err == nil {
			changes.SetRefs(h)
		}
	}
	return h, err
}

func (l *locator) table(key chain.Hash) ([]byte, error) {
	return indexdb.Get(l.store.Index, tableKey(key), func(data []byte) ([]byte, error) { return slices.Clone(data), nil }, func() error { return indexdb.ErrNoRefs })
}

// place returns where the blobs of a block are, and whether any of them shows that the block was held.
// A blob that is not found gets its place on the shelf. It reads as damaged, and a repair writes it there.
// A place in a new segment would lie above the staged blobs, which a start looks for only after the committed ones.
func (l *locator) place(h *chain.Header, skipped bool) (places []segfile.Location, held bool, err error) {
	places, shelved, err := l.onShelf(h)
	if err != nil {
		return nil, false, err
	}
	held = slices.Contains(shelved, true)
	for i, ref := range h.Blobs {
		if shelved[i] {
			continue
		}
		if at, taken, err := l.find(ref.Commitment); err == nil {
			places[i], held = at, held || !taken && !skipped
		} else if !errors.Is(err, folder.ErrNotFound) {
			return nil, false, err
		}
	}
	return places, held, nil
}

// onShelf returns the places of a block's blobs on its shelf, and which of them are there.
func (l *locator) onShelf(h *chain.Header) (places []segfile.Location, there []bool, err error) {
	if places, err = l.shelf.Places(l.store.Index, h); err != nil || len(places) == 0 {
		return nil, nil, err
	}
	there = make([]bool, len(places))
	if _, err := l.store.Segments.Cold.Stat(places[0].Segment); errors.Is(err, os.ErrNotExist) {
		return places, there, nil
	} else if err != nil {
		return nil, nil, l.store.Fuse.ReadFailed(err)
	}
	for i, ref := range h.Blobs {
		if _, err := l.store.Segments.Read(places[i], ref); err == nil {
			there[i] = true
		} else if !folder.Repairable(err) {
			return nil, nil, err
		}
	}
	return places, there, nil
}

// find returns a copy of a blob, if possible one that no layout has taken, or ErrNotFound if the gap's segments have none.
func (l *locator) find(c chain.Hash) (at segfile.Location, taken bool, err error) {
	for _, taken := range []bool{false, true} {
		n, err := indexdb.Get(l.store.Index, recordKey(c, taken), decodeNote, func() error { return folder.ErrNotFound })
		if err != nil && !errors.Is(err, folder.ErrNotFound) {
			return segfile.Location{}, false, err
		}
		if n.Gap == l.Last { // A record that was noted only for an earlier gap will be pruned with that.
			return n.At, taken, nil
		}
	}
	return segfile.Location{}, false, folder.ErrNotFound
}
