package store

import (
	"errors"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// locator gives a layout to the blocks whose entries in the catalog were damaged.
// A peer has supplied their headers, and the hash chain shows that they were
// committed. Their blobs are found by content, in the segments that lie between
// the layouts on either side of the gap.
//
// Their certificates are lost, so they are recorded as damaged, for [Store.Survey] to report.
// An older block counts as skipped instead, unless a record is found that no other block's entry
// accounts for. It may never have been held, and may repeat the bytes of one that is.
// A record shows nothing for a block that was skipped or given up: see [layout].
type locator struct {
	store *Store
	shelf shelver

	// The gap that is being filled. A restart reads its segments again.
	last    uint64   // its last height, or zero between gaps
	floor   uint64   // the first segment that can hold its blobs
	end     location // its blobs lie before this
	unread  []uint64 // segments
	skipped uint64   // that of the layout above it
}

// layoutsPerStep is how many layouts one step passes over in search of a gap.
const layoutsPerStep = 64 << 10

// step advances next.Rebuild.Located, or prepares to.
func (l *locator) step(next state) error {
	switch {
	case l.last == 0:
		return l.findGap(next)
	case len(l.unread) > 0:
		return l.readSegment(next)
	}
	return l.fill(next)
}

func (l *locator) findGap(next state) error {
	s, st := l.store, &next.Rebuild
	// The goal has a layout, so every gap ends below it.
	from := st.Located
	var after uint64
	err := s.index.heights(tagLayout, from+1, func(height uint64) bool {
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
		return s.apply(s.index.newBatch(), next)
	}

	before, err := l.layoutBefore(*st)
	if err != nil {
		return err
	}
	above, err := get(s.index, key(tagLayout, after), decodeLayout, nil)
	if err != nil {
		return err
	}
	numbers, err := s.segments.list()
	if err != nil {
		return err
	}
	l.last, l.floor, l.end, l.skipped = after-1, before.Floor, above.End, above.Skipped
	for _, n := range numbers {
		if n >= l.floor && (location{Segment: n}).before(l.end) {
			l.unread = append(l.unread, n)
		}
	}
	return nil
}

// layoutBefore returns that of the last block below the gap that is held, or the zero layout if none is.
// A restart may come amid skipped blocks. A record below that layout's floor would be pruned before the gap's blocks.
func (l *locator) layoutBefore(st rebuildState) (before layout, err error) {
	height := st.Located
	if height <= st.Goal.Older.High {
		height, err = l.store.index.lastHeight(tagLayout, height)
	}
	if err != nil || height < st.Goal.Kept {
		return layout{}, err
	}
	return get(l.store.index, key(tagLayout, height), decodeLayout, nil)
}

// readSegment notes where each record of the next segment is. The notes go into
// the index, so that a gap of any length takes no more memory than a short one.
func (l *locator) readSegment(next state) error {
	const notesPerBatch = 8 << 10
	s := l.store
	changes, notes := s.index.newBatch(), 0
	err := s.segments.comb(s.segments.path(l.unread[0]), func(offset uint64, r record) error {
		if at := (location{l.unread[0], offset}); r.isTable() {
			changes.set(tableKey(r.row.Root), r.table())
		} else if b := r.blob; at.before(l.end) {
			taken, err := l.isTaken(next.Rebuild, at, b.Commitment())
			if err != nil {
				return err
			}
			changes.set(recordKey(b.Commitment(), taken), note{l.last, at}.encode())
		}
		if notes++; notes%notesPerBatch != 0 {
			return nil
		}
		err := s.apply(changes, *s.current.Load())
		changes = s.index.newBatch()
		return err
	})
	if err != nil {
		return err
	}
	l.unread = l.unread[1:]
	next.Sequence = s.current.Load().Sequence
	return s.apply(changes, next)
}

// isTaken reports whether a record is in the layout of some block that has an entry. That of any other is only the guess
// for an earlier gap. It does not look unless the gap has older blocks.
func (l *locator) isTaken(st rebuildState, at location, c chain.Hash) (taken bool, err error) {
	if st.Located >= st.Goal.Older.High {
		return false, nil
	}
	x := l.store.index
	err = x.hints(commitmentTopic(chain.Trace(c)), st.Goal.Tip.Height, func(height uint64, _ int) (bool, error) {
		places, err := get(x, key(tagLayout, height), decodeLayout, func() error { return ErrNotFound })
		if errors.Is(err, ErrNotFound) {
			return height > st.Goal.Kept, nil
		}
		if err == nil && slices.ContainsFunc(places.Runs, func(r run) bool { return r.holds(at) }) {
			taken, err = get(x, key(tagCertificate, height), func(data []byte) (bool, error) { return len(data) > 0, nil }, nil)
		}
		return !taken && at.before(places.End), err
	})
	return taken, err
}

// fill writes the layouts of the gap's next blocks.
func (l *locator) fill(next state) error {
	s, st := l.store, &next.Rebuild
	changes := s.index.newBatch()
	for end := min(st.Located+entriesPerStep, l.last); st.Located < end; st.Located++ {
		found := layout{Floor: l.floor, End: l.end}
		if l.skipped <= st.Located+1 {
			found.Skipped = l.skipped
		}
		h, err := l.header(changes, st.Located+1)
		if errors.Is(err, errNoRefs) { // Nothing says which blobs to look for, so a repair brings them all.
			if st.Located+1 > st.Goal.Older.High {
				changes.setUncertified(st.Located+1, found)
			}
			continue
		} else if err != nil {
			return err
		}
		e, err := s.catalog.read(h.Height)
		if err != nil {
			return err
		}
		disowned := e != nil && e.isSkipped() && e.Header.Hash() == h.Hash()
		places, held, err := l.place(h, disowned || found.Skipped > 0)
		if err != nil {
			return err
		}
		switch found.Runs = runsOf(h, places); {
		case held && disowned: // Its shelf has outlived it, or has its blobs again.
			changes.setBlock(e.Proof, found)
		case held || h.Height > st.Goal.Older.High:
			changes.setUncertified(h.Height, found)
		}
	}
	if st.Located == l.last {
		l.last = 0
	}
	return s.apply(changes, next)
}

// header returns a block's whole header. If the index lacks the references, it takes them from the block's shelf, or from the tables in the segments.
func (l *locator) header(changes *batch, height uint64) (*chain.Header, error) {
	x := l.store.index
	b, err := x.brief(height)
	if err != nil {
		return nil, err
	}
	h, err := x.complete(b)
	if errors.Is(err, errNoRefs) {
		if h, err = l.shelf.header(l.store, b); errors.Is(err, errNoRefs) {
			h, err = completeByTables(b, l.table)
		}
		if err == nil {
			changes.setRefs(h)
		}
	}
	return h, err
}

func (l *locator) table(root chain.Hash) ([]byte, error) {
	return get(l.store.index, tableKey(root), func(data []byte) ([]byte, error) { return slices.Clone(data), nil }, func() error { return errNoRefs })
}

// place returns where the blobs of a block are, and whether any of them shows that the block was held.
// A blob that is not found gets its place on the shelf. It reads as damaged, and a repair writes it there.
// A place in a new segment would lie above the staged blobs, which a start looks for only after the committed ones.
func (l *locator) place(h *chain.Header, skipped bool) (places []location, held bool, err error) {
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
		} else if !errors.Is(err, ErrNotFound) {
			return nil, false, err
		}
	}
	return places, held, nil
}

// onShelf returns the places of a block's blobs on its shelf, and which of them are there.
func (l *locator) onShelf(h *chain.Header) (places []location, there []bool, err error) {
	if places, err = l.shelf.places(l.store.index, h); err != nil || len(places) == 0 {
		return nil, nil, err
	}
	there = make([]bool, len(places))
	if _, err := l.store.segments.fs.Stat(l.store.segments.path(places[0].Segment)); errors.Is(err, os.ErrNotExist) {
		return places, there, nil
	} else if err != nil {
		return nil, nil, l.store.fuse.readFailed(err)
	}
	for i, ref := range h.Blobs {
		if _, err := l.store.segments.read(places[i], ref); err == nil {
			there[i] = true
		} else if !Repairable(err) {
			return nil, nil, err
		}
	}
	return places, there, nil
}

// find returns a copy of a blob, if possible one that no layout has taken, or ErrNotFound if the gap's segments have none.
func (l *locator) find(c chain.Hash) (at location, taken bool, err error) {
	for _, taken := range []bool{false, true} {
		n, err := get(l.store.index, recordKey(c, taken), decodeNote, func() error { return ErrNotFound })
		if err != nil && !errors.Is(err, ErrNotFound) {
			return location{}, false, err
		}
		if n.Gap == l.last { // A record that was noted only for an earlier gap will be pruned with that.
			return n.At, taken, nil
		}
	}
	return location{}, false, ErrNotFound
}
