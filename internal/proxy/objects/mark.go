package objects

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

const markPrefix = ".barge-archive-"

// mark is an empty file with a random name, by which a folder is known again.
// The numbers of its device and inode would not do, since they can change when the same disk is mounted again.
type mark struct {
	making sync.Mutex
	path   atomic.Pointer[string] // nil until it is found or made
}

// findMark takes the mark in the top folder, if it can see one. Otherwise the first put sees to it, so a folder that cannot be written still opens.
func (f *folder) findMark() error {
	path, err := f.markIn(f.root)
	if path != "" {
		f.mark.path.Store(&path)
	} else if isForbidden(err) {
		return nil
	}
	return err
}

// markIn returns the path of a folder's mark, or "".
func (f *folder) markIn(dir string) (string, error) {
	names, err := f.fs.List(dir)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, markPrefix) }); i >= 0 {
		return f.fs.PathJoin(dir, names[i]), nil
	}
	return "", err
}

// makeMark marks the highest folder on the way to a key that allows it. So it needs no right that a put does not.
func (f *folder) makeMark(key string) error {
	f.mark.making.Lock()
	defer f.mark.making.Unlock()
	if f.mark.path.Load() != nil {
		return nil
	}
	var refusal error
	dir := f.root
	for name := range strings.SplitSeq(key, "/") {
		err := f.makeMarkIn(dir)
		if errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(refusal, err)
		} else if !isForbidden(err) {
			return err
		}
		refusal, dir = err, f.fs.PathJoin(dir, name)
	}
	return refusal
}

// makeMarkIn takes the folder's own mark, if it has one.
func (f *folder) makeMarkIn(dir string) error {
	path, err := f.markIn(dir)
	if err == nil && path == "" {
		path = f.fs.PathJoin(dir, markPrefix+rand.Text())
		var file vfs.File
		if file, err = f.fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
	}
	if err == nil {
		err = durable.SyncDir(f.fs, dir)
	}
	if err == nil {
		f.mark.path.Store(&path)
	}
	return err
}

func isForbidden(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// requireSame fails unless the path still leads to the folder that was opened.
// If it leads to another archive, as when the disk was mounted late, later requests go there. The caller finds out what that one lacks.
func (f *folder) requireSame() error {
	sign, path := f.root, f.mark.path.Load()
	if path != nil {
		sign = *path
	}
	_, err := f.fs.Stat(sign)
	if errors.Is(err, fs.ErrNotExist) {
		if path != nil && f.hasArchive() && f.mark.path.CompareAndSwap(path, nil) {
			f.made.Clear()
			_ = f.findMark() // Or the next put makes one.
		}
		return fmt.Errorf("%s is gone, so this is not the folder that was opened; mount its disk again, or restart the proxy", sign)
	}
	return err
}

// hasArchive reports whether the folder has the progress of any chain's namespace. One of an earlier release has no mark.
func (f *folder) hasArchive() bool {
	var has func(dir string, depth int) bool
	has = func(dir string, depth int) bool {
		names, _ := f.fs.List(dir) // It may be a file.
		return slices.ContainsFunc(names, func(name string) bool {
			return depth == 0 && name == ProgressName || depth > 0 && has(f.fs.PathJoin(dir, name), depth-1)
		})
	}
	return has(f.root, 2)
}
