// Package durable holds the file operations that take more than one call to
// survive a power cut: a name lasts only once its directory has been synced.
package durable

import (
	"bytes"
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MkdirAll creates dir and its missing parents.
func MkdirAll(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// Parents that exist are synced too, as a process that was killed may have
	// just made them. One that cannot be read or synced is not of our making.
	for parent := fs.PathDir(dir); parent != dir; dir, parent = parent, fs.PathDir(parent) {
		err := SyncDir(fs, parent)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SyncDir makes the names in dir durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Replace atomically gives path new contents. It returns the file, open for appending.
func Replace(fs vfs.FS, path string, contents []byte) (vfs.File, error) {
	return ReplaceWith(fs, path, func(f vfs.File) error {
		_, err := f.Write(bytes.Clone(contents)) // A vfs.File may change what it is given.
		return err
	})
}

// ReplaceWith is [Replace] for contents that a function writes.
func ReplaceWith(fs vfs.FS, path string, write func(vfs.File) error) (vfs.File, error) {
	temporary := path + ".new"
	f, err := fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = fs.Rename(temporary, path)
	}
	if err == nil {
		err = SyncDir(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ReadFile returns all of a small file.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}
