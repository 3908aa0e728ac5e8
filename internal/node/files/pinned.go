package files

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// ErrReplaced means that a path leads to another folder than it did.
var ErrReplaced = errors.New("is no longer the folder that the node opened, as after a mount or an unmount")

// Pinned is a file system that changes nothing by name inside some folders, once another folder has taken the place of one.
//
// A node opens, replaces and removes its files by their paths. If a disk is mounted over its data while it runs,
// those paths lead to the files of another store, of which it knows nothing.
type Pinned struct {
	vfs.FS
	pins []pin
}

type pin struct {
	path string
	held atomic.Pointer[os.File] // Being open, it keeps its identity. It is nil until the folder has been seen.
}

// Pin returns the real file system, with each folder pinned from when it first exists.
func Pin(folders ...string) *Pinned {
	fs := &Pinned{FS: vfs.Default, pins: make([]pin, len(folders))}
	for i, folder := range folders {
		fs.pins[i].path = folder
		_ = fs.pins[i].check() // The first write meets the same failure.
	}
	return fs
}

// check passes a folder that is gone. Nothing can be overwritten there, and its owner finds out what is lost.
func (p *pin) check() error {
	held := p.held.Load()
	named, err := os.Stat(p.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if held == nil {
		if held, err = os.Open(p.path); err == nil && !p.held.CompareAndSwap(nil, held) {
			err = held.Close()
		}
		return err
	}
	switch opened, err := held.Stat(); {
	case p.held.Load() != held: // It is being made anew.
		return nil
	case err != nil:
		return err
	case !os.SameFile(opened, named):
		return diskerr.Explain(fmt.Errorf("%s %w", p.path, ErrReplaced))
	}
	return nil
}

func (p *pin) release() {
	if held := p.held.Swap(nil); held != nil {
		_ = held.Close() // Nothing was written through it.
	}
}

// Replaced returns [ErrReplaced] if that holds for any of the folders, and otherwise nil.
func (fs *Pinned) Replaced() error {
	for i := range fs.pins {
		if err := fs.pins[i].check(); errors.Is(err, ErrReplaced) {
			return err
		}
	}
	return nil
}

// Release closes the folders, once nothing uses the file system any more.
func (fs *Pinned) Release() {
	for i := range fs.pins {
		fs.pins[i].release()
	}
}

// unpin is for a folder that the node itself moves, removes or makes again. The next check pins whatever is there.
func (fs *Pinned) unpin(path string) {
	for i := range fs.pins {
		if fs.pins[i].path == path {
			fs.pins[i].release()
		}
	}
}

// check checks the folders in which a path lies.
func (fs *Pinned) check(path string) error {
	for i := range fs.pins {
		if inside, err := filepath.Rel(fs.pins[i].path, path); err == nil && filepath.IsLocal(inside) {
			if err := fs.pins[i].check(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Create implements [vfs.FS].
func (fs *Pinned) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.check(name); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

// OpenReadWrite implements [vfs.FS].
func (fs *Pinned) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := fs.check(name); err != nil {
		return nil, err
	}
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	if err := fs.check(name); err != nil { // The mount may have come in between.
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ReuseForWrite implements [vfs.FS].
func (fs *Pinned) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return renameAndOpen(fs, from, to, category)
}

// Rename implements [vfs.FS].
func (fs *Pinned) Rename(from, to string) error {
	if err := cmp.Or(fs.check(from), fs.check(to)); err != nil {
		return err
	}
	fs.unpin(from)
	fs.unpin(to)
	return cmp.Or(fs.FS.Rename(from, to), fs.check(to))
}

// Remove implements [vfs.FS].
func (fs *Pinned) Remove(name string) error {
	if err := fs.check(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

// RemoveAll implements [vfs.FS].
func (fs *Pinned) RemoveAll(name string) error {
	if err := fs.check(name); err != nil {
		return err
	}
	fs.unpin(name)
	return fs.FS.RemoveAll(name)
}

// MkdirAll implements [vfs.FS].
func (fs *Pinned) MkdirAll(dir string, perm os.FileMode) error {
	if err := fs.check(dir); err != nil {
		return err
	}
	if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
		fs.unpin(dir)
	}
	return cmp.Or(fs.FS.MkdirAll(dir, perm), fs.check(dir))
}
