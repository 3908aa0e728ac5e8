package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// fuse holds the first failure of a store, for good.
type fuse struct {
	fs      vfs.FS
	dir     string
	logger  *slog.Logger
	failure atomic.Pointer[error]
}

func (f *fuse) err() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// blow returns the first failure, of which later ones are usually just effects.
func (f *fuse) blow(err error) error {
	if f.failure.CompareAndSwap(nil, &err) {
		f.logger.Error("the store has failed", "error", err)
	}
	return f.err()
}

// writeFailed blows the fuse unless cause is nil.
func (f *fuse) writeFailed(cause error) error {
	if cause == nil {
		return nil
	}
	return f.blow(fmt.Errorf("%w in %s: %w", ErrWrite, f.dir, diskerr.Explain(cause)))
}

// readFailed explains a read that the system refused. It leaves the fuse
// whole, because the same read may succeed later.
func (f *fuse) readFailed(cause error) error {
	return fmt.Errorf("cannot read the store in %s: %w", f.dir, diskerr.Explain(cause))
}

// corrupt blows the fuse, for an index whose bytes were read and are wrong, or
// that has lost a file. It is the only source of [ErrCorrupt], and never gives
// it for a call that the system refused. After a failed write, what looks
// corrupt is only unwritten.
func (f *fuse) corrupt(cause error) error {
	if diskerr.Is(cause) {
		return f.readFailed(cause)
	}
	if _, err := f.fs.Stat(f.dir); err != nil {
		return f.readFailed(err) // Every file looks lost once its disk has been unmounted.
	}
	err := fmt.Errorf("%w: %w; keep the blobs: the node rebuilds the index from them once it meets this damage, or is started without %s/index",
		ErrCorrupt, cause, f.dir)
	if first := f.blow(err); !errors.Is(first, ErrCorrupt) {
		return first
	}
	return err
}

// guard makes a change unless the fuse has blown, and reports success either way.
func (f *fuse) guard(change func() error) error {
	if f.err() == nil {
		_ = f.writeFailed(change()) // The store asks the fuse.
	}
	return nil
}

// fusedFS is the file system as Pebble sees it. Pebble answers a failed write
// by exiting, panicking or retrying for ever, so it is never told of one.
// Instead the fuse blows and all later changes are dropped: to the disk that is
// a power cut, which Pebble recovers from. The store asks the fuse after every
// commit, so it never takes a dropped write for a durable one.
type fusedFS struct {
	vfs.FS
	fuse *fuse
}

func (fs fusedFS) create(open func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil) // stands in if the fuse has blown
	err := fs.fuse.guard(func() error {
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
	return fs.fuse.guard(func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs fusedFS) Rename(from, to string) error {
	return fs.fuse.guard(func() error { return fs.FS.Rename(from, to) })
}

func (fs fusedFS) Remove(name string) error {
	return fs.fuse.guard(func() error { return removeIfExists(fs.FS, name) })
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
		return nil, fs.fuse.writeFailed(err)
	}
	return nil, fs.fuse.blow(fmt.Errorf("cannot lock the store in %s: %w; stop the node that uses it", fs.fuse.dir, err))
}

type fusedFile struct {
	vfs.File
	fuse *fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	return len(p), f.fuse.guard(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f fusedFile) Sync() error     { return f.fuse.guard(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fuse.guard(f.File.SyncData) }

func (f fusedFile) SyncTo(length int64) (full bool, err error) {
	err = f.fuse.guard(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, err
}

func (f fusedFile) Close() error {
	err := f.File.Close()
	return f.fuse.guard(func() error { return err })
}
