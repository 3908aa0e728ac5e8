package cold

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// Edge divides files: those below it are segments with lower numbers, and likewise shelves.
type Edge struct{ Segment, Shelf uint64 }

// Covers reports whether a file lies below the edge.
func (e Edge) Covers(n uint64) bool {
	return n < e.Segment || n >= folder.FirstShelf && n-folder.FirstShelf < e.Shelf
}

// Edges are what the store's blocks make of its files.
type Edges struct {
	Expired Edge   // No block that is kept has a blob below it.
	Aged    Edge   // None that must stay on the fast disk has.
	Sealed  uint64 // No segment below it will be appended to.
}

// Keeper is what tending needs of the store.
type Keeper struct {
	Edges func() (Edges, error)
	// Exclude runs a quick function while no file on the fast disk is being written in place.
	Exclude func(func()) error
	// RecordLosses durably notes each block that has a blob in a file which is missing.
	RecordLosses func() error
}

const (
	// turnsPerListing is how often a folder is compared with its markers, if nothing seems wrong.
	turnsPerListing = 3600
	// leastRoom is left free on a disk, or a hundredth of it if that is more, for repairs and for the shelves that are being filled.
	leastRoom = 1 << 20
)

// Tend does what is due on one disk: it finds what is missing, prunes, and moves one file there. It reports whether it has moved one.
// Disks can be tended at the same time, and should be, about once a second.
func (f *Folders) Tend(path string, k Keeper) (moved bool, err error) {
	d := f.disks[slices.Index(f.Paths(), path)]
	d.tending.Lock()
	defer d.tending.Unlock()
	err = f.work(d, func() error {
		if err := d.obey(k); err != nil {
			return err
		}
		err := d.attach()
		if d.turns++; d.turns%turnsPerListing == 0 || err != nil {
			d.doubted.Store(true)
		}
		if d.doubted.Swap(false) {
			if failure := d.reconcile(k); failure != nil {
				d.doubted.Store(true)
				return cmp.Or(err, failure)
			}
		}
		if err = cmp.Or(err, d.prune(k)); err != nil {
			return err
		}
		moved, err = d.moveNext(k)
		return err
	})
	return moved, err
}

// areas returns the disk's own, including lost ones.
func (d *disk) areas() []*area {
	d.all.mu.RLock()
	defer d.all.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(d.all.areas), func(a *area) bool { return a.disk != d })
}

// wordOn reads from the fast disk what the operator has declared of a folder.
func (f *Folders) wordOn(a *area) (lost, replaced bool, _ error) {
	var said [2]bool
	for i, word := range []string{lostFile, replacedFile} {
		_, err := f.fs.Stat(f.fs.PathJoin(f.record(a), word))
		if said[i] = err == nil; err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, false, err
		}
	}
	return said[0] || said[1], said[1], nil
}

// Heed has [Folders.Status] show the losses that have been declared, although their disks have not been tended since.
func (f *Folders) Heed() {
	for a := range f.places() {
		if lost, _, _ := f.wordOn(a); lost { // Tending reports a failure.
			a.declared.Store(true)
		}
	}
}

// obey gives up the folders that the operator has declared lost, and forgets those that are of no more use.
func (d *disk) obey(k Keeper) error {
	f := d.all
	for _, a := range d.areas() {
		lost, replaced, err := f.wordOn(a)
		if err != nil {
			return f.fuse.ReadFailed(err)
		}
		f.mu.Lock()
		a.lost = a.lost || lost
		files := a.files
		f.mu.Unlock()
		if lost && files > 0 {
			f.fuse.Logger.Warn("the operator has declared a cold folder lost, so its blocks are fetched again", "path", d.path, "files", files)
			f.lose(a, f.filesOf(a, func(uint64, home) bool { return true }))
			if err := f.settle(a, k); err != nil {
				return err
			}
		}
		// The record of a lost folder keeps the path from getting a new one, which might land under an empty mount point.
		if replaced || !d.configured && (lost || files == 0) {
			if err := f.drop(a); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Folders) drop(a *area) error {
	// The path goes first. Without it and without files, what is left counts for nothing.
	if err := unmark(f.fs, f.record(a), pathFile); err != nil {
		return f.fuse.WriteFailed(err)
	}
	f.mu.Lock()
	f.areas = slices.DeleteFunc(f.areas, func(other *area) bool { return other == a })
	f.mu.Unlock()
	return f.fuse.WriteFailed(f.fs.RemoveAll(f.record(a)))
}

// lose makes reads of some files fail as damage. No write makes one again before [Folders.settle], or its other blocks would seem whole.
func (f *Folders) lose(a *area, numbers []uint64) {
	for _, n := range numbers {
		f.mu.Lock()
		if f.homes[n].area == a {
			f.setHome(n, home{area: a, missing: true})
		}
		f.mu.Unlock()
	}
	if len(numbers) > 0 {
		f.losses.Add(1)
	}
}

// settle has the store record what a folder's missing files cost, and then forgets them.
func (f *Folders) settle(a *area, k Keeper) error {
	missing := f.filesOf(a, func(_ uint64, h home) bool { return h.missing })
	if len(missing) == 0 {
		return nil
	}
	if err := k.Exclude(func() {}); err != nil { // A write that began before the loss has now reached the index.
		return err
	} else if err := k.RecordLosses(); err != nil {
		return err
	}
	f.settled.Add(1) // first, or for a moment nothing would show the loss
	return f.forget(a, missing)
}

// attach finds the folders that the disk has now, and gives it its first. It fails if one is absent.
func (d *disk) attach() error {
	f := d.all
	own := d.areas()
	if !d.configured && len(own) == 0 {
		return nil
	}
	f.mu.RLock()
	allLost := len(own) > 0 && !slices.ContainsFunc(own, func(a *area) bool { return !a.lost })
	f.mu.RUnlock()
	if allLost {
		d.note(Lost, errDeclared)
		return nil
	}
	names, err := d.list(d.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return d.fail(err)
	}
	arrived, absent := d.sight(names)
	for _, a := range arrived {
		f.fuse.Logger.Info("a cold folder is at another path now", "id", a.id, "path", d.path)
		if err := writePath(f.fs, f.record(a), d.path); err != nil {
			return f.fuse.WriteFailed(err)
		}
		d.doubted.Store(true)
	}
	if absent {
		return d.fail(errUnmounted)
	} else if err != nil {
		return d.fail(err)
	}
	if len(d.areas()) > 0 || f.awaitsAny(names) {
		return nil
	}
	a := &area{id: idPrefix + f.options.NewID(), disk: d}
	if err := d.do(func(fs vfs.FS) error { return makeFolder(fs, d.path, a.id) }); err != nil {
		return d.fail(err)
	} else if err := writePath(f.fs, f.record(a), d.path); err != nil {
		return f.fuse.WriteFailed(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.areas = append(f.areas, a)
	return nil
}

// sight takes the names at the disk's path. It returns the folders that have come from a disk which no longer has them,
// and reports whether one of its own is absent.
func (d *disk) sight(names []string) (arrived []*area, absent bool) {
	f := d.all
	f.mu.Lock()
	defer f.mu.Unlock()
	foreign := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasPrefix(name, idPrefix) })
	for _, a := range f.areas {
		isHere := slices.Contains(names, a.id)
		if foreign = slices.DeleteFunc(foreign, func(id string) bool { return id == a.id }); a.lost {
			continue
		}
		if a.disk != d && isHere && a.absent {
			a.disk, arrived = d, append(arrived, a)
		}
		if a.disk == d {
			a.absent, absent = !isHere, absent || !isHere
		}
	}
	if !slices.Equal(foreign, d.foreign) && len(foreign) > 0 {
		f.fuse.Logger.Warn("a cold disk has folders of another store, or lost ones, which this node leaves alone: delete them if no node needs them", "path", d.path, "folders", foreign)
	}
	d.foreign = foreign
	return arrived, absent
}

// awaitsAny reports whether some names include a folder that is on record elsewhere, and so may be about to arrive.
func (f *Folders) awaitsAny(names []string) bool {
	for a := range f.places() {
		if slices.Contains(names, a.id) {
			return true
		}
	}
	return false
}

// Look finds the files that are missing, for a store that is only read. It returns why a disk could not be listed, if one could not.
func (f *Folders) Look() (err error) {
	for a, d := range f.places() {
		_, failure := d.compare(a)
		err = cmp.Or(err, failure)
	}
	return err
}

// compare lists a folder, and notes which of its files are missing. It returns the names that have no marker there.
func (d *disk) compare(a *area) (unmarked []string, err error) {
	names, err := d.list(d.dir(a))
	if errors.Is(err, os.ErrNotExist) {
		return nil, d.fail(errUnmounted)
	} else if err != nil {
		return nil, d.fail(err)
	}
	there := map[uint64]bool{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		n, isSegment := folder.SegmentNumber(name)
		if h, _ := d.all.homeOf(n); isSegment && h.area == a {
			there[n] = true
		} else {
			unmarked = append(unmarked, name)
		}
	}
	d.all.lose(a, d.all.filesOf(a, func(n uint64, h home) bool { return !there[n] && !h.unmade && !h.missing }))
	return unmarked, nil
}

// reconcile makes the markers of the disk's folders agree with their files.
func (d *disk) reconcile(k Keeper) (err error) {
	for a, its := range d.all.places() {
		if its == d {
			err = cmp.Or(err, d.account(a, k), d.all.settle(a, k))
		}
	}
	return err
}

// account compares a folder with its markers, and deals with the files that have none.
func (d *disk) account(a *area, k Keeper) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	unmarked, err := d.compare(a)
	if err != nil {
		return err
	}
	edges, err := k.Edges()
	for i := 0; i < len(unmarked) && err == nil; i++ {
		name := unmarked[i]
		if n, isSegment := folder.SegmentNumber(name); isSegment {
			err = d.adopt(a, n, edges, k)
		} else if stem, isCopy := strings.CutSuffix(name, copySuffix); isCopy && folder.IsNumbered(stem) {
			if err = d.do(func(fs vfs.FS) error { return folder.RemoveIfExists(fs, fs.PathJoin(d.dir(a), name)) }); err != nil {
				err = d.fail(err)
			}
		}
	}
	d.pruned = Edge{}
	return err
}

// adopt deals with a file that has no marker. If the store has that file elsewhere, this one is left over from a move, and is adopted and pruned
// once the other has been. If the store has not come so far, its fast disk has been put back to an earlier day, and the number will have other blobs.
func (d *disk) adopt(a *area, n uint64, edges Edges, k Keeper) error {
	f := d.all
	var isElsewhere bool
	var unknown error
	isSealed := n < edges.Sealed || n >= folder.FirstShelf
	err := k.Exclude(func() {
		if _, unknown = f.fs.Stat(f.hotPath(n)); errors.Is(unknown, os.ErrNotExist) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if unknown, isElsewhere = nil, f.homes[n].area != nil; !isElsewhere && isSealed {
				f.setHome(n, home{area: a})
			}
		} else {
			isElsewhere = true
		}
	})
	switch {
	case err != nil:
		return err
	case unknown != nil:
		return f.fuse.ReadFailed(unknown)
	case isElsewhere:
		return nil
	case isSealed:
		return f.fuse.WriteFailed(mark(f.fs, f.record(a), folder.SegmentName(n)))
	}
	return d.setAside(a, n)
}

// filesPerPruning bounds how long writes wait for one.
const filesPerPruning = 64

// prune removes the disk's files that have expired. If a crash brings one back, it is adopted and removed again.
func (d *disk) prune(k Keeper) error {
	edges, err := k.Edges()
	if err != nil || edges.Expired == d.pruned {
		return err
	}
	for a, its := range d.all.places() {
		if its != d {
			continue
		}
		for some := range slices.Chunk(d.expired(a, edges.Expired), filesPerPruning) {
			if err := d.remove(a, some, k); err != nil {
				return err
			}
		}
	}
	d.pruned = edges.Expired
	return nil
}

// expired returns the files of a folder that lie below an edge. It goes through all of them only after a listing.
func (d *disk) expired(a *area, edge Edge) (numbers []uint64) {
	if d.pruned == (Edge{}) {
		return d.all.filesOf(a, func(n uint64, _ home) bool { return edge.Covers(n) })
	}
	for _, run := range [][2]uint64{{d.pruned.Segment, edge.Segment}, {folder.FirstShelf + d.pruned.Shelf, folder.FirstShelf + edge.Shelf}} {
		for n := run[0]; n < run[1]; n++ {
			if h, _ := d.all.homeOf(n); h.area == a {
				numbers = append(numbers, n)
			}
		}
	}
	return numbers
}

func (d *disk) remove(a *area, numbers []uint64, k Keeper) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	edges, err := k.Edges() // The window may have been widened, and a shelf filled again.
	if err != nil {
		return err
	}
	numbers = slices.DeleteFunc(slices.Clone(numbers), func(n uint64) bool { return !edges.Expired.Covers(n) })
	for _, n := range numbers {
		if err := d.do(func(fs vfs.FS) error { return folder.RemoveIfExists(fs, d.pathOf(a, n)) }); err != nil {
			return d.fail(err)
		}
	}
	return d.all.forget(a, numbers)
}
