package sim

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	storeDir   = "data/store"
	indexDir   = storeDir + "/index"
	segmentDir = storeDir + "/blobs"
	logPath    = "data/wal/log"
	copyPath   = "home/log" // the second copy
	markPath   = "mark"     // in memory
)

// errDisk is what a failed write or fsync returns.
var errDisk = errors.New("simulated disk failure")

// mount is one process's view of a disk. It passes each write through a hook,
// which may end the process there or make the write fail.
//
// Pebble flushes and compacts on goroutines of its own, so which of its writes
// comes next is not a function of the seed. The hook therefore sees only the
// fsyncs of Pebble's batches, for which the replica waits, and a power cut keeps
// exactly what Pebble had synced. That is the same data whatever the background
// work has done to the files.
type mount struct {
	vfs.FS
	hook   func(name string, do func() error) error
	synced func(bytes int) // if not nil, is told of each fsync that the hook sees, and of what was written since the last
	dirty  int             // those bytes, outside the index
}

func inIndex(name string) bool { return strings.HasPrefix(name, indexDir) }

func (m *mount) write(name string, do func() error) error {
	if inIndex(name) {
		return do()
	}
	return m.hook(name, do)
}

func (m *mount) file(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &mountedFile{File: f, mount: m, name: name}, nil
}

func (m *mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var f vfs.File
	err := m.write(name, func() (err error) {
		f, err = m.FS.Create(name, category)
		return err
	})
	return m.file(name, f, err)
}

func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := m.FS.OpenReadWrite(name, category, opts...)
	return m.file(name, f, err)
}

func (m *mount) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := m.FS.ReuseForWrite(from, to, category)
	return m.file(to, f, err)
}

func (m *mount) OpenDir(name string) (vfs.File, error) {
	f, err := m.FS.OpenDir(name)
	return m.file(name, f, err)
}

func (m *mount) Rename(from, to string) error {
	return m.write(to, func() error { return m.FS.Rename(from, to) })
}

func (m *mount) Remove(name string) error {
	return m.write(name, func() error { return m.FS.Remove(name) })
}

// List sorts what the in-memory disk returns in the order of a map.
func (m *mount) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	slices.Sort(names)
	return names, err
}

type mountedFile struct {
	vfs.File
	mount *mount
	name  string

	written, flushed int // bytes of a file of the index, in all and at its last fsync
}

func (f *mountedFile) count(written []byte) {
	if inIndex(f.name) {
		f.written += len(written)
	} else {
		f.mount.dirty += len(written)
	}
}

// endsLog reports whether an fsync only closes a log whose batches are all durable. Pebble does that when its
// memtable is full, and the memtable is a skip list whose nodes have random sizes.
func (f *mountedFile) endsLog() bool {
	const trailerSize = 11
	return f.flushed > 0 && f.written-f.flushed <= trailerSize
}

func (f *mountedFile) Write(p []byte) (n int, err error) {
	f.count(p)
	err = f.mount.write(f.name, func() (err error) {
		n, err = f.File.Write(p)
		return err
	})
	return n, err
}

func (f *mountedFile) WriteAt(p []byte, offset int64) (n int, err error) {
	f.count(p)
	err = f.mount.write(f.name, func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

func (f *mountedFile) SyncData() error { return f.Sync() }

func (f *mountedFile) Sync() error {
	isLog := inIndex(f.name) && path.Ext(f.name) == ".log"
	if isLog && f.endsLog() {
		return f.File.Sync()
	}
	f.flushed = f.written
	if f.mount.synced != nil && (isLog || !inIndex(f.name)) {
		f.mount.synced(f.mount.dirty)
		f.mount.dirty = 0
	}
	if isLog {
		return f.mount.hook(indexDir+"/log", f.File.Sync) // Its number depends on the background work.
	}
	return f.mount.write(f.name, f.File.Sync)
}

// synced returns a new disk with exactly what was durable on the old one.
func synced(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// torn returns what a power cut leaves if the kernel had written back some
// folders, and bits of the files in them. It spoils the old disk.
func torn(d dice, disk *vfs.MemFS) *vfs.MemFS {
	var lucky []string
	for _, root := range []string{"data", path.Dir(copyPath), coldDir} {
		walk(disk, root, func(dir string, files []string) {
			if d.chance(0.7) {
				f := must(disk.OpenDir(dir))
				check(errors.Join(f.Sync(), f.Close()))
				lucky = append(lucky, files...)
			}
		})
	}
	left := synced(disk)
	for _, name := range lucky {
		if _, err := left.Stat(name); err == nil {
			writeFile(left, name, tear(d, readFile(left, name), readFile(disk, name)))
		}
	}
	return left
}

// tear returns a file's durable contents with some of what was written since.
func tear(d dice, durable, written []byte) []byte {
	from := 0
	for from < min(len(durable), len(written)) && durable[from] == written[from] {
		from++
	}
	if from == len(written) {
		return durable
	}
	lo, hi := from, from+d.IntN(len(written)-from+1)
	size := hi
	switch d.IntN(4) {
	case 0: // All of it arrived.
		hi, size = len(written), len(written)
	case 1: // The length did, but only the start of the data.
		size = len(written)
	case 2: // Only the end did.
		lo, hi, size = hi, len(written), len(written)
	}
	left := make([]byte, max(size, len(durable)))
	copy(left, durable)
	copy(left[lo:hi], written[lo:hi])
	return left
}

// walk visits each folder but Pebble's, with the paths of its files, in order.
func walk(disk *vfs.MemFS, dir string, visit func(dir string, files []string)) {
	names, err := disk.List(dir)
	if err != nil || inIndex(dir) {
		return
	}
	slices.Sort(names)
	var files []string
	for _, name := range names {
		if name = path.Join(dir, name); must(disk.Stat(name)).IsDir() {
			walk(disk, name, visit)
		} else {
			files = append(files, name)
		}
	}
	visit(dir, files)
}

// rot flips a bit in one of the files under dir, and reports whether there was any.
func rot(d dice, disk *vfs.MemFS, dir string) bool {
	var all []string
	walk(disk, dir, func(_ string, files []string) { all = append(all, files...) })
	return flipBit(d, disk, all)
}

// flipBit flips a bit in one of some files, and reports whether any had one.
func flipBit(d dice, disk *vfs.MemFS, files []string) bool {
	for _, name := range shuffled(d, files) {
		if data := readFile(disk, name); len(data) > 0 {
			data[d.IntN(len(data))] ^= 1 << d.IntN(8)
			writeFile(disk, name, data)
			return true
		}
	}
	return false
}

func readFile(disk *vfs.MemFS, name string) []byte {
	f := must(disk.Open(name))
	defer f.Close()
	return must(io.ReadAll(f))
}

// writeFile overwrites in place, so that a process that has the file open sees it.
func writeFile(disk *vfs.MemFS, name string, data []byte) {
	f := must(disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	must(f.Write(data))
	check(errors.Join(f.Sync(), f.Close()))
}
