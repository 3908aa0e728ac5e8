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
// An older block counts as skipped instead, unless a record is found that no other block's layout
// accounts for. It may never have been held, and may repeat the bytes of one that is.
type locator struct {
	store *Store
	shelf shelver

	// The gap that is being filled. A restart reads its segments again.
	last   uint64   // its last height, or zero between gaps
	floor  uint64   // the first segment that can hold its blobs
	end    location // its blobs lie before this
	unread []uint64 // segments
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
	l.last, l.floor, l.end = after-1, before.Floor, above.End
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
	err := s.segments.scan(location{Segment: l.unread[0]}, func(at location, b chain.Blob) error {
		if at.before(l.end) {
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

// isTaken reports whether a record is in the layout of some block. It does not look unless the gap has older blocks.
func (l *locator) isTaken(st rebuildState, at location, c chain.Hash) (taken bool, err error) {
	if st.Located >= st.Goal.Older.High {
		return false, nil
	}
	x := l.store.index
	err = x.hints(commitmentTopic(c), st.Goal.Tip.Height, func(height uint64) (bool, error) {
		places, err := get(x, key(tagLayout, height), decodeLayout, func() error { return ErrNotFound })
		if errors.Is(err, ErrNotFound) {
			return height > st.Goal.Kept, nil
		}
		taken = slices.Contains(places.Blobs, at)
		return !taken && at.before(places.End), err
	})
	return taken, err
}

// fill writes the layouts of the gap's next blocks.
func (l *locator) fill(next state) error {
	s, st := l.store, &next.Rebuild
	changes := s.index.newBatch()
	var spare location // where the next blob that was not found will go
	for end := min(st.Located+entriesPerStep, l.last); st.Located < end; st.Located++ {
		h, err := s.index.header(st.Located + 1)
		if err != nil {
			return err
		}
		places, older := layout{Floor: l.floor, End: l.end}, h.Height <= st.Goal.Older.High
		if older {
			places.Blobs, err = l.placeOlder(h)
		} else {
			places.Blobs, err = l.place(h, &next, &spare)
		}
		if err != nil {
			return err
		} else if older && places.Blobs == nil {
			continue
		}
		changes.setUncertified(h.Height, places)
	}
	if st.Located == l.last {
		l.last = 0
	}
	return s.apply(changes, next)
}

// place returns where the blobs of a block are, or else are to go.
func (l *locator) place(h *chain.Header, next *state, spare *location) ([]location, error) {
	places, shelved, err := l.onShelf(h)
	for i := 0; i < len(places) && err == nil; i++ {
		if shelved[i] {
			continue
		}
		if places[i], _, err = l.find(h.Blobs[i].Commitment); errors.Is(err, ErrNotFound) {
			places[i], err = l.reserve(next, spare, h.Blobs[i].Size)
		}
	}
	return places, err
}

// placeOlder is place for an older block, whose blobs belong on its shelf unless the segments have them.
// It returns nil if nothing shows that the block was held.
func (l *locator) placeOlder(h *chain.Header) ([]location, error) {
	places, shelved, err := l.onShelf(h)
	if err != nil {
		return nil, err
	}
	found := slices.Contains(shelved, true)
	for i, ref := range h.Blobs {
		if shelved[i] {
			continue
		}
		if at, taken, err := l.find(ref.Commitment); err == nil {
			places[i], found = at, found || !taken
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	if !found {
		return nil, nil
	}
	return places, nil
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

// reserve returns a place for a blob that is not on the disk, in a segment that does
// not exist yet. The blob then reads as damaged, and a repair writes it there.
func (l *locator) reserve(next *state, spare *location, size int) (location, error) {
	if spare.Segment == 0 {
		top, err := get(l.store.index, key(tagLayout, next.Rebuild.Goal.Tip.Height), decodeLayout, nil)
		if err != nil {
			return location{}, err
		}
		numbers, err := l.store.segments.list()
		if err != nil {
			return location{}, err
		}
		spare.Segment = slices.Max(append(numbers, top.End.Segment, next.Staging.Segment)) + 1
		next.Staging = location{Segment: spare.Segment + 1}
	}
	at := *spare
	spare.Offset += uint64(recordHeadSize + size)
	return at, nil
}
