package objects

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

type folder struct {
	fs      vfs.FS
	root    string
	mark    mark
	made    sync.Map        // the folders whose names are durable
	writing [256]sync.Mutex // by a hash of the key, since two writes of one key would share a temporary file
}

// OpenFolder returns a store with a file for each object. It creates the folder if that is missing.
// The store fails for as long as the path leads to a folder with no archive, as when its disk is not mounted.
func OpenFolder(fs vfs.FS, root string) (Store, error) {
	if root == "" {
		return nil, errors.New("name a folder or an s3:// URL")
	}
	if err := durable.MkdirAll(fs, root); err != nil {
		return nil, err
	}
	f := &folder{fs: fs, root: root}
	return f, f.findMark()
}

func (f *folder) Path(key string) string { return f.fs.PathJoin(f.root, key) }

func (f *folder) Get(_ context.Context, key string, from, limit int) ([]byte, error) {
	file, err := f.fs.Open(f.Path(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(f.requireSame(), ErrMissing)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readUpTo(io.NewSectionReader(file, int64(from), int64(limit)), max(0, info.Size()-int64(from)), limit)
}

func (f *folder) Put(_ context.Context, key string, data []byte) error {
	if err := cmp.Or(f.makeMark(key), f.requireSame()); err != nil {
		return err
	}
	name := f.Path(key)
	dir := f.fs.PathDir(name)
	if _, made := f.made.Load(dir); !made {
		if err := durable.MkdirAll(f.fs, dir); err != nil {
			return err
		}
		f.made.Store(dir, nil)
	}
	lock := &f.writing[uint8(crc32.ChecksumIEEE([]byte(key)))]
	lock.Lock()
	defer lock.Unlock()
	file, err := durable.Replace(f.fs, name, data)
	if err != nil {
		f.made.Clear() // Somebody may have removed folders.
		return err
	}
	return cmp.Or(file.Close(), f.requireSame())
}

func (f *folder) List(_ context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if f.walk(folder, after, yield) {
			if err := f.requireSame(); err != nil {
				yield("", err)
			}
		}
	}
}

// walk reports whether to go on.
func (f *folder) walk(key, after string, yield func(string, error) bool) bool {
	if key <= after && !strings.HasPrefix(after, key+"/") {
		return true
	}
	name := f.Path(key)
	info, err := f.fs.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	} else if err == nil && !info.IsDir() {
		return yield(key, nil)
	}
	children, err := f.fs.List(name)
	if err != nil {
		yield("", err)
		return false
	}
	slices.Sort(children)
	return !slices.ContainsFunc(children, func(child string) bool { return !f.walk(path.Join(key, child), after, yield) })
}
