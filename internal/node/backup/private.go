package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Private is this machine's file system, on which each new file and folder is for its owner alone from the first moment.
type Private struct {
	vfs.FS
	uid, gid int // as for [os.Chown]
}

// ForCaller returns one that makes files for whoever runs the process.
func ForCaller() Private { return Private{vfs.Default, -1, -1} }

// ForOwnerOf returns one on which root makes files for the owner of a folder, as whom the node runs.
func ForOwnerOf(dir string) (Private, error) {
	info, err := os.Stat(dir)
	if err != nil || os.Geteuid() != 0 {
		return ForCaller(), err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return Private{vfs.Default, int(owner.Uid), int(owner.Gid)}, nil
}

// Create fails on a file system that ignores the mode, before any key is written there.
func (p Private) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	empty, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := empty.Stat()
	if err == nil && info.Mode().Perm()&0o077 != 0 {
		err = fmt.Errorf("the file system lets other users read %s: choose one that keeps a file's mode", path)
	}
	if err == nil && p.uid > 0 {
		err = empty.Chown(p.uid, p.gid)
	}
	if err = errors.Join(err, empty.Close()); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(path, category)
}

// Lock makes the file if there is none. Another user who could open it could hold the lock.
func (p Private) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// MkdirAll leaves the folders that exist as they are.
func (p Private) MkdirAll(dir string, _ os.FileMode) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := p.MkdirAll(filepath.Dir(dir), 0); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Clean(dir), 0o700); err != nil || p.uid <= 0 {
		return err
	}
	return os.Lchown(dir, p.uid, p.gid)
}
