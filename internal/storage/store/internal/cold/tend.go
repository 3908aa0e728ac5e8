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
	// RecordLosses durably notes each block that has a blob in a file which is missing or too short. It is nil if the index cannot be written.
	RecordLosses func() error
	// Rebuilding says that the index is not whole. Folders are then only found or given up.
	Rebuilding bool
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
		err := d.attach(k)
		if k.Rebuilding {
			return err
		}
		if d.turns++; d.turns%turnsPerListing == 0 {
			d.doubted.Store(true)
		}
		if d.doubted.Swap(false) || d.missed.Load() {
			if failure := d.reconcile(k); failure != nil {
				d.doubted.Store(true)
				return cmp.Or(err, failure)
			} else if err == nil && !d.doubted.Load() {
				d.missed.Store(false)
			}
		}
		if err != nil {
			return err
		} else if err = d.prune(k); err != nil {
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
		if lost && !a.lost {
			a.lost = true
			f.finds.Add(1)
		}
		now := a.standing
		f.mu.Unlock()
		if lost && now.files > now.missing {
			f.fuse.Logger.Warn("the operator has declared a cold folder lost, so its blocks are fetched again", "path", d.path, "files", now.files)
			f.lose(a, f.filesOf(a, func(uint64, home) bool { return true }))
		}
		if k.Rebuilding {
			continue
		} else if lost {
			if err := f.settle(a, k); err != nil {
				return err
			}
		}
		// The record of a lost folder keeps the path from getting a new one, which might land under an empty mount point.
		if replaced || !d.configured && (now.lost || now.files == 0) {
			if !now.lost && now.presence == present && len(now.aside) == 0 { // The folder stays if it has anything else.
				_ = d.do(func(fs vfs.FS) error { return cmp.Or(fs.Remove(fs.PathJoin(d.dir(a), stampFile)), fs.Remove(d.dir(a))) })
			}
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
	if len(missing) == 0 || k.RecordLosses == nil {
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

// Look finds the files that are missing, for a store that is only read. It returns why a disk could not be listed, if one could not.
func (f *Folders) Look() (err error) {
	for a, d := range f.places() {
		failure := d.fail(d.do(func(fs vfs.FS) error {
			s, err := readStamp(fs, d.dir(a))
			if errors.Is(err, os.ErrNotExist) {
				return errUnmounted
			}
			return cmp.Or(err, s.checkAge(f.standing(a).serial))
		}))
		if failure == nil {
			_, failure = d.compare(a)
		}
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
	for _, a := range d.live() {
		isPresent := d.all.standing(a).presence == present
		if isPresent {
			err = cmp.Or(err, d.account(a, k))
		}
		if err = cmp.Or(err, d.all.settle(a, k)); err == nil && isPresent {
			err = d.checkLengths(a, k)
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
			err = d.fail(d.do(func(fs vfs.FS) error { return folder.RemoveIfExists(fs, fs.PathJoin(d.dir(a), name)) }))
		} else {
			err = d.heedGrowth(a, name)
		}
	}
	if d.pruned = (Edge{}); err != nil {
		return err
	} else if ahead := d.all.standing(a).ahead; ahead > 0 {
		if err := d.all.setSerial(a, ahead); err != nil {
			return err
		}
	}
	return d.listAside(a)
}

// adopt deals with a file that has no marker:
//
//   - If the store has that number elsewhere, with the same bytes, the file is left over from a move. It stays until the other is gone.
//   - If the store has it nowhere, and knows of all that was written to the folder, the file has lost its marker, and gets one.
//   - Any other is set aside. The fast disk may have been put back to an earlier day, and then uses the number for other blobs.
func (d *disk) adopt(a *area, n uint64, edges Edges, k Keeper) error {
	f := d.all
	var isElsewhere bool
	var unknown error
	mayBeOwn := (n < edges.Sealed || n >= folder.FirstShelf) && f.standing(a).ahead == 0
	err := k.Exclude(func() {
		if _, unknown = f.fs.Stat(f.hotPath(n)); errors.Is(unknown, os.ErrNotExist) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if unknown, isElsewhere = nil, f.homes[n].area != nil; !isElsewhere && mayBeOwn {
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
	case !isElsewhere && mayBeOwn:
		return f.fuse.WriteFailed(mark(f.fs, f.record(a), folder.SegmentName(n)))
	case isElsewhere && d.leftOver[d.pathOf(a, n)]:
		return nil
	case isElsewhere:
		if same, err := d.isLeftOver(a, n); err != nil || same {
			d.leftOver[d.pathOf(a, n)] = err == nil
			return d.fail(err)
		}
	}
	return d.setAside(a, n)
}

// isLeftOver reports whether a file without a marker has the bytes of the one that is in use. It is false if that cannot be read.
func (d *disk) isLeftOver(a *area, n uint64) (bool, error) {
	own, err := d.all.Open(n)
	if err != nil {
		return false, nil
	}
	defer own.Close()
	want, err := digestOf(own)
	if err != nil || want.size == 0 {
		return false, nil
	}
	return d.matches(d.pathOf(a, n), want)
}

// filesPerPruning bounds how long writes wait for one.
const filesPerPruning = 64

// prune removes the disk's files that have expired. If a crash brings one back, it is adopted and removed again.
func (d *disk) prune(k Keeper) error {
	edges, err := k.Edges()
	if err != nil || edges.Expired == d.pruned {
		return err
	}
	for _, a := range d.live() {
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
