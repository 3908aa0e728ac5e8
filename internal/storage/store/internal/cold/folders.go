package cold

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// Options name the cold disks.
type Options struct {
	// Paths each lie on such a disk, and must exist.
	Paths []string
	// Patience is how long a read waits, if not two seconds. If it is negative, calls run on the caller's goroutine, as a simulator needs.
	Patience time.Duration
	// CheckDisk, if not nil, fails while a path is known to be an empty mount point. The path then gets no folder.
	CheckDisk func(path string) error
	// NewID replaces the random names of new folders.
	NewID func() string
	// Apart, if not nil, runs each call to a cold disk on a thread that shares no descriptor with the others.
	// Those calls then go to the real file system, since the store's may have files open.
	Apart func(task func())
}

// Windows say for how long a store keeps blobs.
type Windows struct {
	Own time.Duration
	// Stamped is Own, or zero if every node of the chain keeps blobs for as long.
	Stamped time.Duration
}

// Folders is all the cold folders of one store. It is safe for concurrent use.
type Folders struct {
	fuse    *folder.Fuse
	fs      vfs.FS
	real    vfs.FS // for [Options.Apart]
	blobs   string
	self    owner // fixed by [Folders.Load]
	options Options
	windows Windows
	stripe  uint64  // how many segments in a row go to one disk
	disks   []*disk // fixed by [Folders.Load]

	stopped chan struct{}
	stop    sync.Once
	working sync.RWMutex // shared by every call that changes a file, so that [Folders.Stop] waits for them

	losses  atomic.Uint64 // how often files were found missing
	settled atomic.Uint64 // how often the store has recorded that
	moved   atomic.Int64  // bytes
	finds   atomic.Uint64 // how often [Folders.Aside] has changed

	lengths sync.Map // from a number to an int64; see [Folders.Length]

	arriving sync.Mutex // held while a folder's record gets another path

	mu     sync.RWMutex // never held across a call to any disk
	areas  []*area
	homes  map[uint64]home
	moving map[uint64]bool // whether the source is still as the move found it
}

// area is one folder with an ID. A disk has several only if the operator has copied them there.
type area struct {
	id       string
	vacant   bool        // It is only a record, for a path whose folder has moved. It counts as lost.
	declared atomic.Bool // lost, which its disk's next turn will act on
	standing             // guarded by Folders.mu
}

// standing is all that changes about a folder.
type standing struct {
	disk           *disk
	presence       presence
	lost           bool
	files, missing int

	serial           uint64 // of the last stamp that this store knows of
	ahead            uint64 // that of a later stamp, until the folder has been listed; the fast disk may be from an earlier day
	claimed, renewed bool   // In this run it has had this store's stamp, and has got a new one.

	former time.Duration // for its next stamp

	identity string   // of its stamp, when that was last read or written; see [disk.stampIdentity]
	measured bool     // Its files' lengths have been checked since it last turned up.
	listed   bool     // in this run
	aside    []string // the names in its unclaimed/
}

// home is where a cold file is.
type home struct {
	area    *area
	unmade  bool // A write has claimed the place, and has yet to make the file.
	missing bool // The file is gone, and the store has yet to record what that costs.
}

// New returns the cold folders that go with a folder of blobs. It does not touch the disk.
func New(fuse *folder.Fuse, blobs string) *Folders {
	f := &Folders{fuse: fuse, fs: fuse.FS, blobs: blobs, stopped: make(chan struct{}), homes: map[uint64]home{}, moving: map[uint64]bool{}}
	f.Configure(Options{}, 0, Windows{})
	return f
}

// Configure must come before [Folders.Load]. Without it the folders that are on record are only read and pruned.
func (f *Folders) Configure(options Options, segmentBytes int64, windows Windows) {
	f.windows, f.real = windows, sectors.Wrap(vfs.Default, f.fuse.Logger)
	if options.Patience = cmp.Or(options.Patience, usualPatience); options.NewID == nil {
		options.NewID = randomID
	}
	// A lost disk then costs long runs of heights, which are cheaper to track and to fetch than many short ones.
	f.options, f.stripe = options, uint64(min(max(segmentBytes>>21, 1), 64))
}

// Load reads the records on the fast disk, unless it has already. If it may write, it also undoes the moves that a crash has interrupted.
// That only drops their markers. The cold files stay until a listing has compared them with the hot ones.
func (f *Folders) Load(readOnly bool) error {
	if f.InUse() {
		return nil
	}
	records, err := Records(f.fs, f.blobs)
	var hot []string
	if len(records) > 0 {
		hot, err = f.fs.List(f.blobs)
		slices.Sort(hot)
	}
	if err == nil && len(records)+len(f.options.Paths) > 0 {
		if f.self, _, err = identify(f.fs, f.blobs); readOnly && errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	if err != nil {
		return f.fuse.ReadFailed(err)
	}
	for _, path := range f.options.Paths {
		f.diskAt(path).configured = true
	}
	for _, r := range records {
		a := &area{id: r.ID, vacant: r.Vacant, standing: standing{disk: f.diskAt(r.Path), lost: r.Lost, serial: r.serial}}
		var twins []string
		for _, name := range r.Files {
			n, _ := folder.SegmentNumber(name)
			if _, isHot := slices.BinarySearch(hot, name); isHot || f.homes[n].area != nil {
				twins = append(twins, name)
			} else {
				f.setHome(n, home{area: a, missing: r.Lost})
			}
		}
		if f.areas = append(f.areas, a); !readOnly {
			if err := unmark(f.fs, f.record(a), twins...); err != nil { // It also syncs what a killed process has marked.
				return f.fuse.WriteFailed(err)
			}
		}
	}
	return nil
}

func (f *Folders) diskAt(path string) *disk {
	if i := slices.IndexFunc(f.disks, func(d *disk) bool { return d.path == path }); i >= 0 {
		return f.disks[i]
	}
	d := &disk{all: f, path: path, state: Unknown, leftOver: map[string]bool{}, grown: map[string]bool{}, reads: make(chan struct{}, maxReads), probes: make(chan struct{}, 1)}
	d.doubted.Store(true)
	f.disks = append(f.disks, d)
	return d
}

// InUse reports whether any cold folder is configured or on record.
func (f *Folders) InUse() bool { return len(f.disks) > 0 }

// Stop makes every call to a cold disk fail at once. It returns when nothing changes the fast disk any more.
func (f *Folders) Stop() {
	f.stop.Do(func() { close(f.stopped) })
	f.working.Lock()
	defer f.working.Unlock()
}

func (f *Folders) isStopped() bool {
	select {
	case <-f.stopped:
		return true
	default:
		return false
	}
}

// work runs a task unless the folders are stopped.
func (f *Folders) work(d *disk, task func() error) error {
	f.working.RLock()
	defer f.working.RUnlock()
	if f.isStopped() {
		return d.offline(errStopped)
	}
	return task()
}

// setHome needs f.mu. The zero home forgets the file.
func (f *Folders) setHome(n uint64, h home) {
	f.homes[n].count(-1)
	if delete(f.homes, n); h.area != nil {
		f.homes[n] = h
	}
	h.count(+1)
}

func (h home) count(change int) {
	if h.area != nil {
		h.area.files += change
	}
	if h.missing {
		h.area.missing += change
	}
}

// homeOf returns a nil disk if a file is not cold.
func (f *Folders) homeOf(n uint64) (home, *disk) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if h := f.homes[n]; h.area != nil {
		return h, h.area.disk
	}
	return home{}, nil
}

func (f *Folders) record(a *area) string { return recordDir(f.fs, f.blobs, a.id) }

func (f *Folders) hotPath(n uint64) string { return f.fs.PathJoin(f.blobs, folder.SegmentName(n)) }

func (d *disk) dir(a *area) string { return d.all.fs.PathJoin(d.path, a.id) }

func (d *disk) pathOf(a *area, n uint64) string {
	return d.all.fs.PathJoin(d.dir(a), folder.SegmentName(n))
}

// Has reports whether a file's place is in a cold folder, and whether it is there as far as is known.
func (f *Folders) Has(n uint64) (isCold, isThere bool) {
	h, d := f.homeOf(n)
	return d != nil, d != nil && !h.unmade && !h.missing
}

// Path returns where a file is, whether or not it is cold.
func (f *Folders) Path(n uint64) string {
	if h, d := f.homeOf(n); d != nil {
		return d.pathOf(h.area, n)
	}
	return f.hotPath(n)
}

// Numbers returns those of the cold files that are there, in no order.
func (f *Folders) Numbers() (numbers []uint64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for n, h := range f.homes {
		if !h.unmade && !h.missing {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// Reader is an open file.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// inEither calls one of two functions for a file, wherever it is, also if it moves meanwhile.
func inEither[T any](f *Folders, n uint64, hot func(path string) (T, error), cold func(d *disk, path string) (T, error)) (value T, err error) {
	h, d := f.homeOf(n)
	if d == nil {
		if value, err = hot(f.hotPath(n)); !errors.Is(err, os.ErrNotExist) {
			return value, err
		} else if h, d = f.homeOf(n); d == nil {
			return value, err
		}
	}
	if h.unmade || h.missing {
		return value, &os.PathError{Op: "open", Path: d.pathOf(h.area, n), Err: os.ErrNotExist}
	}
	return cold(d, d.pathOf(h.area, n))
}

// Open opens a file, whether or not it is cold. It fails with [os.ErrNotExist] only if that is known.
func (f *Folders) Open(n uint64, options ...vfs.OpenOption) (Reader, error) {
	return inEither(f, n,
		func(path string) (Reader, error) { return f.fs.Open(path, options...) },
		func(d *disk, path string) (Reader, error) {
			return file{disk: d, path: path, options: options, inUse: true}, nil
		})
}

// Stat is like [Folders.Open].
func (f *Folders) Stat(n uint64) (vfs.FileInfo, error) {
	return inEither(f, n, f.fs.Stat, func(d *disk, path string) (vfs.FileInfo, error) {
		var info vfs.FileInfo
		if err := d.do(func(fs vfs.FS) (err error) { info, err = fs.Stat(path); return err }); err != nil {
			return nil, d.unread(err)
		}
		return info, nil
	})
}

// Sync makes a file's bytes durable, whether or not it is cold.
func (f *Folders) Sync(n uint64) error {
	sync := func(fs vfs.FS, path string) error {
		file, err := fs.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	_, err := inEither(f, n,
		func(path string) (none struct{}, _ error) { return none, sync(f.fs, path) },
		func(d *disk, path string) (none struct{}, _ error) {
			if h, _ := f.homeOf(n); h.area == nil || f.standing(h.area).presence != present { // The bytes may be those of an old copy.
				return none, d.offline(errors.New("its folder has not been seen there"))
			}
			return none, d.fail(d.do(func(fs vfs.FS) error { return sync(fs, path) }))
		})
	return err
}

// OpenPath opens a file by its path, which may lie in a cold folder.
func (f *Folders) OpenPath(path string) (Reader, error) {
	for _, d := range f.disks {
		if d.path != "" && strings.HasPrefix(path, f.fs.PathJoin(d.path, idPrefix)) {
			return file{disk: d, path: path}, nil
		}
	}
	return f.fs.Open(path)
}

// places returns the folders that are not lost, each with its disk.
func (f *Folders) places() iter.Seq2[*area, *disk] {
	f.mu.RLock()
	defer f.mu.RUnlock()
	areas, disks := slices.DeleteFunc(slices.Clone(f.areas), func(a *area) bool { return a.lost }), []*disk(nil)
	for _, a := range areas {
		disks = append(disks, a.disk)
	}
	return func(yield func(*area, *disk) bool) {
		for i := 0; i < len(areas) && yield(areas[i], disks[i]); i++ {
		}
	}
}

// filesOf returns those of a folder that suit, in order.
func (f *Folders) filesOf(a *area, suits func(uint64, home) bool) []uint64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	var numbers []uint64
	for n, h := range f.homes {
		if h.area == a && suits(n, h) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// forget durably removes the markers of some files of a folder.
func (f *Folders) forget(a *area, numbers []uint64) error {
	if len(numbers) == 0 {
		return nil
	}
	names := make([]string, len(numbers))
	for i, n := range numbers {
		names[i] = folder.SegmentName(n)
	}
	if err := unmark(f.fs, f.record(a), names...); err != nil {
		return f.fuse.WriteFailed(err)
	}
	for _, n := range numbers {
		f.mu.Lock()
		f.setHome(n, home{})
		f.mu.Unlock()
	}
	return nil
}

// Status is how one cold disk is doing.
type Status struct {
	Path    string
	State   State
	Trouble error // nil if it is OK
	Files   int
	Usage   vfs.DiskUsage // as last measured
}

// Status does not touch any disk.
func (f *Folders) Status() (all []Status) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, d := range f.disks {
		s := Status{Path: d.path, State: d.state, Trouble: d.trouble, Usage: d.usage}
		if d.lateReads.Load()+d.lateWrites.Load() > 0 {
			s.State, s.Trouble = Hung, errHung
		} else if s.State.Answers() && d.missed.Load() {
			s.State, s.Trouble = Unknown, errMissing
		}
		inUse := d.configured
		for _, a := range f.areas {
			if a.disk == d {
				s.Files, inUse = s.Files+a.files, true
				if a.files > 0 && (a.lost || a.declared.Load()) {
					s.State, s.Trouble = Lost, errDeclared
				} else if (a.missing > 0 || a.files > 0 && !a.measured) && s.State.Answers() {
					s.State, s.Trouble = Unknown, errMissing
				}
			}
		}
		if inUse {
			all = append(all, s)
		}
	}
	return all
}

// Paths returns those of all the disks, for [Folders.Tend].
func (f *Folders) Paths() (paths []string) {
	for _, d := range f.disks {
		paths = append(paths, d.path)
	}
	return paths
}

// Losses returns how often cold files have been found missing, and how often the store has since recorded which blocks that costs.
func (f *Folders) Losses() (found, recorded uint64) { return f.losses.Load(), f.settled.Load() }

// Moved returns how many bytes have been moved since the start.
func (f *Folders) Moved() int64 { return f.moved.Load() }

// CheckPaths refuses a path that by its name lies in the store. It touches no disk, so links and mounts are found only by [Folders.Tend].
func (f *Folders) CheckPaths() error {
	store, err := filepath.Abs(f.fuse.Dir)
	for _, path := range f.options.Paths {
		if err == nil && isWithin(path, store) {
			return errInside(path)
		}
	}
	return nil
}
