package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create makes a file that only its owner can read, and that has its name only once it is whole. It fails
// with [fs.ErrExist] and changes nothing if the name is taken. The next try removes the draft that a crash leaves.
func Create(path string, write func(*os.File) error) error {
	if err := checkFree(path); err != nil {
		return err
	}
	dir, prefix := filepath.Dir(path), filepath.Base(path)+".draft-"
	entries, _ := os.ReadDir(dir) // An old draft is in nobody's way.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	draft := filepath.Join(dir, prefix+rand.Text()[:8]) // No two processes share one.
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: errors.Unwrap(err)}
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = renameToFree(draft, path)
	}
	if err != nil {
		_ = os.Remove(draft) // The first error says more.
		return err
	}
	if err := SyncDir(vfs.Default, dir); err != nil {
		return errors.Join(err, os.Remove(path)) // It would keep the next try out.
	}
	return nil
}

func checkFree(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// renameOverOwn takes the name with an empty file first, for a system that cannot rename without replacing.
// A hard link would not do, since a crash could leave a secret under a second name.
func renameOverOwn(from, to string) error {
	file, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = file.Close(); err == nil {
		err = os.Rename(from, to)
	}
	if err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return nil
}
