package indexdb

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// fusedFS is the file system as Pebble sees it. Pebble answers a failed write
// by exiting, panicking or retrying for ever, so it is never told of one.
// Instead the fuse blows and all later changes are dropped: to the disk that is
// a power cut, which Pebble recovers from. The store asks the fuse after every
// commit, so it never takes a dropped write for a durable one.
type fusedFS struct {
	vfs.FS
	fuse *folder.Fuse
}

func (fs fusedFS) create(open func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil) // stands in if the fuse has blown
	err := fs.fuse.Guard(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	return fusedFile{file, fs.fuse}, err
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.create(func() (vfs.File, error) {
		// Pebble points a marker at a new manifest without syncing the manifest's
		// name first, and a power cut could keep the marker alone.
		if strings.HasPrefix(fs.PathBase(name), "marker.manifest.") {
			if err := durable.SyncDir(fs.FS, fs.PathDir(name)); err != nil {
				return nil, err
			}
		}
		return fs.FS.Create(name, category)
	})
}

func (fs fusedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.create(func() (vfs.File, error) { return fs.FS.ReuseForWrite(from, to, category) })
}

// Open shows Pebble its OPTIONS file as empty. That file is only a note of the
// last run's settings, which has no checksum and is written anew at each start,
// but Pebble would refuse a sound index if it could not parse it.
func (fs fusedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	return fs.FS.Open(name, options...)
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fusedFile{dir, fs.fuse}, nil
}

func (fs fusedFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.fuse.Guard(func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs fusedFS) Rename(from, to string) error {
	return fs.fuse.Guard(func() error { return fs.FS.Rename(from, to) })
}

func (fs fusedFS) Remove(name string) error {
	return fs.fuse.Guard(func() error { return folder.RemoveIfExists(fs.FS, name) })
}

// GetDiskUsage is only advice to Pebble, so its failure must not pass for damage.
func (fs fusedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage, err := fs.FS.GetDiskUsage(path); err == nil {
		return usage, nil
	}
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func (fs fusedFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	switch {
	case err == nil:
		return lock, nil
	case diskerr.Is(err) && !errors.Is(err, syscall.EAGAIN):
		return nil, fs.fuse.WriteFailed(err)
	}
	return nil, fs.fuse.Blow(fmt.Errorf("cannot lock the store in %s: %w; stop the node that uses it", fs.fuse.Dir, err))
}

type fusedFile struct {
	vfs.File
	fuse *folder.Fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	return len(p), f.fuse.Guard(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f fusedFile) Sync() error     { return f.fuse.Guard(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fuse.Guard(f.File.SyncData) }

func (f fusedFile) SyncTo(length int64) (full bool, err error) {
	err = f.fuse.Guard(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, err
}

func (f fusedFile) Close() error {
	err := f.File.Close()
	return f.fuse.Guard(func() error { return err })
}

// lockless keeps Pebble from writing its lock file when it only reads. A reader holds the lock of the home.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
