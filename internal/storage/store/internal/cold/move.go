package cold

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

const (
	copySuffix = ".new"
	// pieceBytes makes a disk's seeks cheap beside its transfers.
	pieceBytes = 8 << 20
	// piecesPerSync bounds what one fsync has to write, and how much of the page cache a move takes.
	piecesPerSync = 8
	// longestRest is for how many turns a disk that keeps failing is left alone.
	longestRest = 64
)

// moveNext measures the disk's room, and moves the oldest file that is its to take.
func (d *disk) moveNext(k Keeper) (moved bool, err error) {
	f := d.all
	a := d.target()
	if a == nil {
		return false, nil
	} else if d.resting > 0 {
		d.resting--
		return false, nil
	}
	if err := d.measure(0); err != nil {
		return false, err
	} else if d.unwritable.Load() {
		if err := d.announce(a); err != nil {
			d.rest()
			return false, err
		}
		d.unwritable.Store(false)
	}
	if d.failures == 0 {
		d.note(OK, nil)
	}
	edges, err := k.Edges()
	if err != nil || !d.configured {
		return false, err
	}
	waiting, err := f.Waiting(edges)
	if err != nil {
		return false, err
	}
	var n uint64
	if len(waiting) > 0 {
		err = k.Exclude(func() { n, moved = d.choose(waiting) })
	}
	if err != nil {
		return false, err
	} else if !moved {
		d.failures = 0
		return false, nil
	}
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.moving, n)
	}()
	if moved, err = d.move(a, n, k); errors.Is(err, folder.ErrOffline) {
		d.rest()
	} else if err == nil {
		d.failures = 0
		d.note(OK, nil)
	}
	return moved, err
}

// rest leaves a disk alone after a failed write, for longer each time.
func (d *disk) rest() {
	d.resting, d.failures = min(1<<min(d.failures, 16), longestRest), d.failures+1
	d.unwritable.Store(true)
}

// announce is [disk.renew] for a caller that does not hold d.changing.
func (d *disk) announce(a *area) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.fail(d.renew(a))
}

// Waiting returns the files on the fast disk that are old enough to move and have not expired, oldest first.
func (f *Folders) Waiting(edges Edges) (numbers []uint64, err error) {
	names, err := f.fs.List(f.blobs)
	if err != nil {
		return nil, f.fuse.ReadFailed(err)
	}
	for _, name := range names {
		if n, isSegment := folder.SegmentNumber(name); isSegment && edges.Aged.Covers(n) && !edges.Expired.Covers(n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// target returns the folder that gets the disk's new files, or nil.
func (d *disk) target() *area {
	d.all.mu.RLock()
	defer d.all.mu.RUnlock()
	return d.targetLocked()
}

func (d *disk) targetLocked() *area {
	for _, a := range d.all.areas {
		if a.disk == d && !a.lost && a.presence == present {
			return a
		}
	}
	return nil
}

// measure fails if the disk has too little room for some more bytes.
func (d *disk) measure(bytes int64) error {
	var usage vfs.DiskUsage
	err := d.do(func(fs vfs.FS) (err error) { usage, err = fs.GetDiskUsage(d.path); return err })
	if errors.Is(err, vfs.ErrUnsupported) || err == nil && usage.TotalBytes == 0 { // FUSE says so of a file system that does not know.
		return nil
	} else if err != nil {
		return d.fail(err)
	}
	d.all.mu.Lock()
	d.usage = usage
	d.all.mu.Unlock()
	if usage.AvailBytes < uint64(bytes)+max(leastRoom, usage.TotalBytes/100) {
		d.note(Full, syscall.ENOSPC)
		return d.offline(syscall.ENOSPC)
	}
	return nil
}

// takers returns the disks that take new files, counting one more. It needs f.mu.
func (f *Folders) takers(also *disk) []*disk {
	return slices.DeleteFunc(slices.Clone(f.disks), func(d *disk) bool {
		return d != also && (!d.configured || d.state != OK || d.lateWrites.Load() > 0 || d.targetLocked() == nil)
	})
}

// taker deals the files out to some disks.
func (f *Folders) taker(disks []*disk, n uint64) *disk {
	if n < folder.FirstShelf {
		n /= f.stripe
	}
	return disks[n%uint64(len(disks))]
}

// choose claims a file for a move. Once many wait, a disk also takes those of slower ones.
func (d *disk) choose(waiting []uint64) (n uint64, found bool) {
	f := d.all
	f.mu.Lock()
	defer f.mu.Unlock()
	takers := f.takers(d)
	free := slices.DeleteFunc(waiting, func(n uint64) bool { _, isMoving := f.moving[n]; return isMoving || f.homes[n].area != nil })
	i := slices.IndexFunc(free, func(n uint64) bool { return f.taker(takers, n) == d })
	if i < 0 && uint64(len(free)) <= 2*f.stripe*uint64(len(takers)) {
		return 0, false
	}
	n = free[max(i, 0)]
	f.moving[n] = true
	return n, true
}

// Touch must come before each write in place to a file on the fast disk. It spoils any copy that is being made.
func (f *Folders) Touch(n uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.moving[n] {
		f.moving[n] = false
	}
}

// move reports false, and no error, if the source has changed or has been pruned meanwhile.
func (d *disk) move(a *area, n uint64, k Keeper) (moved bool, err error) {
	f, path := d.all, d.pathOf(a, n)
	source, err := f.fs.Open(f.hotPath(n))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, f.fuse.ReadFailed(err)
	}
	defer source.Close()
	want, err := d.copy(source, path+copySuffix)
	if err == nil {
		err = d.announce(a)
	}
	if err == nil {
		err = d.publish(a, n, want)
	}
	if err != nil {
		_ = d.do(func(fs vfs.FS) error { return fs.Remove(path + copySuffix) }) // Otherwise the next listing finds it.
		return false, err
	}

	d.changing.Lock()
	defer d.changing.Unlock()
	if err := mark(f.fs, f.record(a), folder.SegmentName(n)); err != nil {
		return false, f.fuse.WriteFailed(err)
	}
	err = k.Exclude(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if moved = f.moving[n] && !a.lost; moved {
			f.setHome(n, home{area: a})
		}
	})
	if err != nil {
		return false, err
	} else if !moved {
		if err := unmark(f.fs, f.record(a), folder.SegmentName(n)); err != nil {
			return false, f.fuse.WriteFailed(err)
		} else if err := d.do(func(fs vfs.FS) error { return fs.Remove(path) }); err != nil {
			return false, d.fail(err)
		}
		return false, nil
	}
	f.moved.Add(want.size)
	// The copy takes no repair before this is durable, since a source that came back would count instead.
	return true, f.fuse.WriteFailed(cmp.Or(folder.RemoveIfExists(f.fs, f.hotPath(n)), durable.SyncDir(f.fs, f.blobs)))
}

// digest tells a copy from its source. It is no defence against forgery.
type digest struct {
	size   int64
	pieces []uint64
}

var digestSeed = maphash.MakeSeed()

func (d *digest) add(piece []byte) {
	d.size, d.pieces = d.size+int64(len(piece)), append(d.pieces, maphash.Bytes(digestSeed, piece))
}

func digestOf(file io.ReaderAt) (sum digest, err error) {
	for buffer := make([]byte, pieceBytes); err == nil; {
		var n int
		if n, err = file.ReadAt(buffer, sum.size); n > 0 {
			sum.add(buffer[:n])
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return sum, err
}

// copy durably writes a new file with the source's bytes.
func (d *disk) copy(source vfs.File, path string) (want digest, err error) {
	info, err := source.Stat()
	if err != nil {
		return want, d.all.fuse.ReadFailed(err)
	} else if err := d.measure(info.Size()); err != nil {
		return want, err
	}
	err = d.do(func(fs vfs.FS) error {
		copied, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return copied.Close()
	})
	buffer := make([]byte, min(pieceBytes, info.Size()))
	for err == nil && want.size < info.Size() {
		offset, piece := want.size, buffer[:min(pieceBytes, info.Size()-want.size)]
		if n, err := source.ReadAt(piece, offset); n < len(piece) {
			return want, d.all.fuse.ReadFailed(err)
		}
		want.add(piece)
		syncs := len(want.pieces)%piecesPerSync == 0 || want.size == info.Size()
		err = d.do(func(fs vfs.FS) error {
			return folder.ChangeFile(fs, path, func(copied vfs.File) error {
				if err := writeSparse(copied, piece, offset); err != nil || !syncs {
					return err
				}
				defer dropCache(copied)
				return copied.Sync()
			})
		})
	}
	return want, d.fail(err)
}

// matches reads a cold file, and compares it with a digest.
func (d *disk) matches(path string, want digest) (bool, error) {
	buffer := make([]byte, min(pieceBytes, want.size)+1)
	for i, sum := range want.pieces {
		offset := int64(i) * pieceBytes
		size, n := int(min(pieceBytes, want.size-offset)), 0
		if err := d.do(func(fs vfs.FS) error {
			copied, err := fs.Open(path)
			if err != nil {
				return err
			}
			defer copied.Close()
			defer dropCache(copied)
			if n, err = copied.ReadAt(buffer[:size+1], offset); errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}); err != nil {
			return false, err
		}
		if isLast := i == len(want.pieces)-1; n < size || isLast && n > size || maphash.Bytes(digestSeed, buffer[:size]) != sum {
			return false, nil
		}
	}
	return true, nil
}

// publish reads a copy back, and durably gives it its name. A file that has that name already is set aside, unless it has the same bytes.
func (d *disk) publish(a *area, n uint64, want digest) error {
	path := d.pathOf(a, n)
	if same, err := d.matches(path+copySuffix, want); err != nil {
		return d.fail(err)
	} else if !same {
		return d.fail(fmt.Errorf("%s has not read back as it was written", path+copySuffix))
	}
	err := d.do(func(fs vfs.FS) error { _, err := fs.Stat(path); return err })
	if err == nil {
		var same bool
		if same, err = d.matches(path, want); err == nil && (!same || want.size == 0) {
			if err := d.setAside(a, n); err != nil {
				return err
			}
		}
	} else if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = d.do(func(fs vfs.FS) error {
			if err := fs.Rename(path+copySuffix, path); err != nil {
				return err
			}
			return durable.SyncDir(fs, d.dir(a))
		})
	}
	if err != nil {
		return d.fail(err)
	}
	return nil
}
