package store

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// adoptedAtOnce is how many bytes of blobs an [Adoption] gathers before it stores them.
const adoptedAtOnce = 16 << 20

// Adoption is one pass over what a rebuild has set aside: see unclaimed.go. Once the node has jumped, it has
// the headers that say which of those blobs were committed. Their blocks are then held, without certificates.
type Adoption struct {
	aside
	next      int      // of the files
	shelves   []uint64 // that are still to be looked at
	emptyFrom uint64   // where the search for empty blocks goes on, or zero
	empty     []Span   // what it has found
	expired   expiredNote
	placed    bool // any block, since the files were begun
	unplaced  map[uint64]doubt
}

// Adoption returns nil if nothing has been set aside.
func (s *Store) Adoption() (*Adoption, error) {
	a := &Adoption{aside: aside{store: s, inventory: map[int]*inventory{}, names: namespaces{}}, emptyFrom: 1, unplaced: map[uint64]doubt{}}
	fs, found := s.fuse.fs, false
	var unread []string
	for _, parent := range []string{s.segments.dir, s.fuse.dir} {
		names, err := fs.List(fs.PathJoin(parent, unclaimedDir))
		if found = found || err == nil; err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, s.fuse.readFailed(err)
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, segmentSuffix) || strings.HasSuffix(name, packSuffix) {
				a.files = append(a.files, fs.PathJoin(parent, unclaimedDir, name))
			} else if strings.HasSuffix(name, unreadSuffix) {
				unread = append(unread, fs.PathJoin(parent, unclaimedDir, name))
			}
		}
	}
	if !found {
		return nil, nil
	}
	a.files = append(a.files, unread...) // They must not come between neighbours.
	var err error
	if a.shelves, err = listNumbered(fs, s.segments.dir, shelfSuffix); err != nil {
		return nil, s.fuse.readFailed(err)
	}
	if a.expired, err = read(s, s.ownExpired); err != nil {
		return nil, err
	}
	return a, nil
}

// Done reports whether no step is left.
func (a *Adoption) Done() bool {
	return a == nil || a.next == len(a.files) && len(a.shelves)+len(a.empty) == 0 && a.emptyFrom == 0
}

// Step reads one file, and returns the skipped blocks that are now held, wholly or in part. If it fails, the next goes on with another file.
func (a *Adoption) Step() (held []uint64, err error) {
	switch {
	case a.next < len(a.files):
		a.next++
		held, err = a.adoptFile(a.next - 1)
	case len(a.empty) > 0:
		return a.adoptEmpty()
	case len(a.shelves) > 0:
		number := a.shelves[0]
		a.shelves = a.shelves[1:]
		held, err = a.adoptShelf(number)
	case a.placed && a.lacksNames(): // The blocks that it has placed since may have them, so it reads the files again.
		a.next, a.placed = 0, false
		clear(a.names)
		clear(a.unplaced)
	default:
		return nil, a.findEmpty()
	}
	a.placed = a.placed || len(held) > 0
	return held, err
}

func (a *Adoption) adoptFile(i int) (held []uint64, err error) {
	s, gathered, size := a.store, map[uint64][]chain.Blob{}, 0
	flush := func() error {
		for _, height := range slices.Sorted(maps.Keys(gathered)) {
			if taken, err := a.offer(i, height, gathered[height]); err != nil {
				return err
			} else if taken {
				held = append(held, height)
			}
		}
		clear(gathered)
		size = 0
		return nil
	}
	err = s.segments.scanAside(a.files[i], func(r record) error {
		if r.isTable() {
			return nil
		}
		heights, err := read(s, func() ([]uint64, error) { return s.wanting(r.blob.Commitment(), a.expired.Height) })
		for _, height := range heights {
			gathered[height], size = append(gathered[height], r.blob), size+r.size()
		}
		if err != nil || size < adoptedAtOnce {
			return err
		}
		return flush()
	})
	err = cmp.Or(err, flush())
	return held, err
}

// wanting returns the older blocks that have committed some bytes, and have no certificate, or are skipped and lie above a height.
func (s *Store) wanting(c chain.Hash, above uint64) (heights []uint64, err error) {
	bounds := s.Bounds()
	err = s.copies(byBytes(c), bounds.Older.High, func(height uint64, _ int) (bool, error) {
		if _, err := s.certificate(height); errors.Is(err, ErrSkipped) && height > above || errors.Is(err, ErrDamaged) {
			heights = append(heights, height)
		}
		return height > bounds.Kept, s.fuse.err()
	})
	return heights, err
}

// offer stores blobs of the i-th file, and reports whether their block was skipped until now.
func (a *Adoption) offer(i int, height uint64, blobs []chain.Blob) (taken bool, err error) {
	s := a.store
	o, err := s.Outline(height, true)
	if err != nil {
		return false, err
	}
	h, err := a.complete(i, o)
	if errors.Is(err, errNoRefs) {
		d := a.unplaced[height]
		for _, b := range blobs {
			d.blobs = append(d.blobs, b.Commitment())
		}
		a.unplaced[height] = doubt{d.blobs, d.nameless || errors.Is(err, errNoName)}
		return false, nil
	} else if err != nil {
		return false, err
	}
	if taken, err = s.Shelve(h, blobs); !taken && err == nil {
		_, err = s.RepairBlobs(height, blobs)
	}
	return taken, err
}

// adoptShelf takes the skipped blocks whose blobs are still in their places.
func (a *Adoption) adoptShelf(number uint64) (held []uint64, err error) {
	s, l := a.store, locator{store: a.store}
	for height := max(1, number*heightsPerShelf); err == nil && height/heightsPerShelf == number && height <= s.Bounds().Older.High; height++ {
		err = s.write(&s.writing, func() error {
			if own, err := s.lacking(height); own == nil {
				return err
			}
			changes := s.index.newBatch()
			h, err := l.header(changes, height)
			if errors.Is(err, errNoRefs) {
				return nil
			} else if err != nil {
				return err
			}
			places, there, err := l.onShelf(h)
			if !slices.Contains(there, true) {
				return err
			}
			held = append(held, height)
			return s.holdOlder(changes, h, places)
		})
	}
	return held, err
}

// findEmpty looks for gaps that have no blob at all. Nothing could be set aside of those, and they would count as missing for good.
// It takes only those beside a block without a certificate, since any other was never held, and would make a sound store seem damaged.
// Nor does it take a block below the first that the store is known to have held.
func (a *Adoption) findEmpty() error {
	gaps, next, err := a.store.Gaps(a.emptyFrom)
	if a.emptyFrom = 0; err != nil {
		return err
	}
	for _, gap := range gaps {
		if !a.store.isUncertified(gap.Low-1) && !a.store.isUncertified(gap.High+1) {
			continue
		}
		if empty, err := a.store.isEmpty(gap); err != nil {
			return err
		} else if gap.Low = max(gap.Low, a.expired.Fetched); empty && gap.Low <= gap.High {
			a.empty = append(a.empty, gap)
		}
	}
	a.emptyFrom = next
	return nil
}

// adoptEmpty takes the next blocks of those gaps.
func (a *Adoption) adoptEmpty() (held []uint64, err error) {
	s, blocks := a.store, a.empty[0]
	if a.empty[0].Low += heightsPerShelf; a.empty[0].Low > blocks.High {
		a.empty = a.empty[1:]
	} else {
		blocks.High = a.empty[0].Low - 1
	}
	err = s.write(&s.writing, func() error {
		changes := s.index.newBatch()
		for height := blocks.Low; height <= min(blocks.High, s.Bounds().Older.High); height++ {
			if own, err := s.lacking(height); err != nil {
				return err
			} else if own == nil || len(own.Rows) > 0 {
				continue
			}
			l, err := s.firstLayout(height) // As in [Store.Fill].
			if l.Runs = nil; err != nil {
				return err
			}
			changes.setUncertified(height, l)
			held = append(held, height)
		}
		return s.apply(changes, *s.current.Load())
	})
	if err != nil {
		return nil, err
	}
	return held, nil
}

func (s *Store) isEmpty(blocks Span) (bool, error) {
	for height := blocks.Low; height <= blocks.High; height++ {
		if b, err := s.Brief(height); err != nil || len(b.Rows) > 0 {
			return false, err
		}
	}
	return true, nil
}

func (s *Store) isUncertified(height uint64) bool {
	_, err := s.BriefProof(height)
	return errors.Is(err, ErrDamaged)
}
