package salvage

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// adoptedAtOnce is how many bytes of blobs an [Adoption] gathers before it stores them.
const adoptedAtOnce = 16 << 20

// Adoption is one pass over what a rebuild has set aside: see unclaimed.go. Once the node has jumped, it has
// the headers that say which of those blobs were committed. Their blocks are then held, without certificates.
// It also reads the files on cold disks that are not in use, and repairs damaged blocks from all of them.
type Adoption struct {
	aside
	// Partial says that a cold folder has yet to be listed. Finds is the store's count of such news, from before the pass.
	Partial bool
	Finds   uint64
	// Repaired is the damaged blocks that the last step has made whole.
	Repaired []uint64

	damaged   []indexdb.Span // in order
	unused    int            // how many of the files, which come first, lie in folders that the store does not use
	next      int            // of the files
	shelves   []uint64       // that are still to be looked at
	emptyFrom uint64         // where the search for empty blocks goes on, or zero
	empty     []indexdb.Span // what it has found
	expired   expiredNote
	placed    bool // any block, since the files were begun
	unplaced  map[uint64]doubt
}

// Keeper is the open store, as an [Adoption] uses it from outside its locks.
type Keeper struct {
	// Read and write run a function under the lock for that, unless the store is closed.
	Read, Write func(func() error) error
	// Put stores some blobs of a block, and reports whether that was skipped until now, or else whether it is whole.
	Put func(*chain.Header, []chain.Blob) (taken, whole bool, err error)
	// Hold writes a batch that also records a skipped block as held, without its certificate. It needs the lock for writing.
	Hold     func(changes *indexdb.Batch, h *chain.Header, places []segfile.Location) error
	Gaps     func(from uint64) (gaps []indexdb.Span, next uint64, err error)
	Document func(chain.Hash) (chain.Blob, error)
}

func readBy[T any](k Keeper, f func() (T, error)) (value T, err error) {
	err = k.Read(func() error {
		value, err = f()
		return err
	})
	return value, err
}

// Adoption returns nil if nothing has been set aside. It needs no lock.
func (s *Salvager) Adoption(k Keeper, damaged []indexdb.Span) (*Adoption, error) {
	a := &Adoption{aside: aside{store: s, keeper: k, inventory: map[int]*inventory{}, names: namespaces{}}, emptyFrom: 1, unplaced: map[uint64]doubt{}}
	fs, found := s.Fuse.FS, false
	var unread []string
	for _, parent := range []string{s.Segments.Dir, s.Fuse.Dir} {
		names, err := fs.List(fs.PathJoin(parent, UnclaimedDir))
		if found = found || err == nil; err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, s.Fuse.ReadFailed(err)
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, segfile.SegmentSuffix) || strings.HasSuffix(name, PackSuffix) {
				a.Files = append(a.Files, fs.PathJoin(parent, UnclaimedDir, name))
			} else if strings.HasSuffix(name, unreadSuffix) {
				unread = append(unread, fs.PathJoin(parent, UnclaimedDir, name))
			}
		}
	}
	a.Finds, a.damaged = s.Segments.Cold.Finds(), damaged
	cold := s.Segments.Cold.Aside()
	if !s.mayHaveOnlyCopies() && len(damaged) == 0 { // Its peers have what it lacks, with the certificates.
		cold.Unused = nil
	}
	if a.Partial = cold.Partial; !found && len(cold.Own)+len(cold.Unused) == 0 {
		if a.emptyFrom = 0; a.Partial {
			return a, nil
		}
		return nil, nil
	}
	later, err := s.leftForLater()
	if err != nil {
		return nil, err
	}
	a.Files = slices.Concat(cold.Unused, later, cold.Own, a.Files, unread) // The last must not come between neighbours.
	a.unused = len(cold.Unused)
	if found {
		if a.shelves, err = s.Segments.Shelves(); err != nil {
			return nil, err
		}
	}
	if a.expired, err = readBy(k, s.ownExpired); err != nil {
		return nil, err
	}
	return a, nil
}

// Done reports whether no step is left.
func (a *Adoption) Done() bool {
	return a == nil || a.next == len(a.Files) && len(a.shelves)+len(a.empty) == 0 && a.emptyFrom == 0
}

// Step reads one file, and returns the skipped blocks that are now held, wholly or in part. If it fails, the next goes on with another file.
func (a *Adoption) Step() (held []uint64, err error) {
	switch a.Repaired = nil; {
	case a.next < len(a.Files):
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
	above, offsets := a.expired.Height, map[chain.Hash]int64{}
	if i < a.unused { // The note is only about this store's own files.
		above = 0
	}
	flush := func() error {
		for _, height := range slices.Sorted(maps.Keys(gathered)) {
			if taken, err := a.offer(i, height, gathered[height], offsets); err != nil {
				return err
			} else if taken {
				held = append(held, height)
			}
		}
		clear(gathered)
		clear(offsets)
		size = 0
		return nil
	}
	err = s.scanAsideAt(a.Files[i], func(offset int64, r segfile.Record) error {
		if r.IsTable() {
			return nil
		}
		heights, err := readBy(a.keeper, func() ([]uint64, error) { return a.wanting(r.Blob.Commitment(), above) })
		for _, height := range heights {
			gathered[height], size = append(gathered[height], r.Blob), size+r.Size()
			offsets[r.Blob.Commitment()] = offset
		}
		if err != nil || size < adoptedAtOnce {
			return err
		}
		return flush()
	})
	err = cmp.Or(err, flush())
	return held, err
}

// wanting returns the blocks that have committed some bytes and are damaged, and the older ones that have no certificate, or are skipped and lie above a height.
func (a *Adoption) wanting(c chain.Hash, above uint64) (heights []uint64, err error) {
	s, bounds := a.store, a.store.Ledger.Bounds()
	err = s.Index.Hints(indexdb.CommitmentTopic(chain.Trace(c)), bounds.Tip.Height, func(height uint64, _ int) (bool, error) {
		i, _ := slices.BinarySearchFunc(a.damaged, height, func(run indexdb.Span, height uint64) int { return cmp.Compare(run.High, height) })
		if i < len(a.damaged) && a.damaged[i].Has(height) {
			heights = append(heights, height)
		} else if height > bounds.Older.High {
			return true, nil
		} else if _, err := s.Ledger.Certificate(height); errors.Is(err, folder.ErrSkipped) && height > above || errors.Is(err, folder.ErrDamaged) {
			heights = append(heights, height)
		}
		return height > bounds.Kept, s.Fuse.Err()
	})
	return heights, err
}

// offer stores blobs of the i-th file, and reports whether their block was skipped until now.
func (a *Adoption) offer(i int, height uint64, blobs []chain.Blob, offsets map[chain.Hash]int64) (taken bool, err error) {
	s := a.store
	o, err := readBy(a.keeper, func() (chain.Outline, error) { return s.Index.Outline(height, true) })
	if err != nil {
		return false, err
	}
	h, err := a.complete(i, o)
	if errors.Is(err, indexdb.ErrNoRefs) {
		d := a.unplaced[height]
		for _, b := range blobs {
			d.blobs = append(d.blobs, b.Commitment())
			s.noteLoose(b, a.Files[i], offsets[b.Commitment()])
		}
		a.unplaced[height] = doubt{d.blobs, d.nameless || errors.Is(err, errNoName)}
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := a.keeper.Write(func() error { return s.disownSkipped(height) }); err != nil {
		return false, err
	}
	taken, whole, err := a.keeper.Put(h, blobs)
	if whole {
		a.Repaired = append(a.Repaired, height)
	}
	return taken, err
}

// adoptShelf takes the skipped blocks whose blobs are still in their places.
func (a *Adoption) adoptShelf(number uint64) (held []uint64, err error) {
	s, l := a.store, locator{store: a.store}
	for height := max(1, number*segfile.HeightsPerShelf); err == nil && height/segfile.HeightsPerShelf == number && height <= s.Ledger.Bounds().Older.High; height++ {
		var changes *indexdb.Batch
		var h *chain.Header
		var places []segfile.Location
		var there []bool
		err = a.keeper.Read(func() (err error) { // The shelf may be cold, so no commit must wait for this.
			if own, err := s.Ledger.Lacking(height); own == nil {
				return err
			}
			changes = s.Index.NewBatch()
			if h, err = l.header(changes, height); errors.Is(err, indexdb.ErrNoRefs) {
				return nil
			} else if err == nil {
				places, there, err = l.onShelf(h)
			}
			return err
		})
		if !slices.Contains(there, true) {
			continue
		}
		err = a.keeper.Write(func() error {
			if own, err := s.Ledger.Lacking(height); own == nil {
				return err
			}
			held = append(held, height)
			return a.keeper.Hold(changes, h, places)
		})
	}
	return held, err
}

// findEmpty looks for gaps that have no blob at all. Nothing could be set aside of those, and they would count as missing for good.
// It takes only those beside a block without a certificate, since any other was never held, and would make a sound store seem damaged.
// Nor does it take a block below the first that the store is known to have held.
func (a *Adoption) findEmpty() error {
	gaps, next, err := a.keeper.Gaps(a.emptyFrom)
	if a.emptyFrom = 0; err != nil {
		return err
	}
	for _, gap := range gaps {
		if !a.isUncertified(gap.Low-1) && !a.isUncertified(gap.High+1) {
			continue
		}
		if empty, err := a.isEmpty(gap); err != nil {
			return err
		} else if gap.Low = max(gap.Low, a.expired.Fetched); empty && gap.Low <= gap.High {
			a.empty = append(a.empty, gap)
		}
	}
	a.emptyFrom = next
	return nil
}

// adoptEmpty takes the next blocks of those gaps, but for those that the store has jumped over and never fetched.
func (a *Adoption) adoptEmpty() (held []uint64, err error) {
	s, blocks := a.store, a.empty[0]
	if a.empty[0].Low += segfile.HeightsPerShelf; a.empty[0].Low > blocks.High {
		a.empty = a.empty[1:]
	} else {
		blocks.High = a.empty[0].Low - 1
	}
	err = a.keeper.Write(func() error {
		changes := s.Index.NewBatch()
		for height := blocks.Low; height <= min(blocks.High, s.Ledger.Bounds().Older.High); height++ {
			if own, err := s.Ledger.Lacking(height); err != nil {
				return err
			} else if own == nil || len(own.Rows) > 0 || s.expired.hasSkipped(height) {
				continue
			}
			l, err := s.Ledger.FirstLayout(height) // A shelf is pruned by its heights, so the floor is that of the later blocks.
			if l.Runs = nil; err != nil {
				return err
			}
			changes.SetUncertified(height, l)
			held = append(held, height)
		}
		return s.Ledger.ApplyHeld(changes, held...)
	})
	if err != nil {
		return nil, err
	}
	return held, nil
}

func (a *Adoption) isEmpty(blocks indexdb.Span) (bool, error) {
	for height := blocks.Low; height <= blocks.High; height++ {
		if b, err := readBy(a.keeper, func() (*chain.Brief, error) { return a.store.Ledger.Brief(height) }); err != nil || len(b.Rows) > 0 {
			return false, err
		}
	}
	return true, nil
}

func (a *Adoption) isUncertified(height uint64) bool {
	_, err := readBy(a.keeper, func() (*chain.Certificate, error) { return a.store.Ledger.Certificate(height) })
	return errors.Is(err, folder.ErrDamaged)
}
