package files

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	retryInterval = 20 * time.Millisecond
	warnInterval  = 10 * time.Second
)

// Waiting returns a file system whose calls wait for a free descriptor, until
// ctx ends. An open with the option [store.NoWait] fails at once instead.
//
// A store or a log that has failed to open a file for writing is of no further
// use, and a validator cannot vote without its reads. To them the wait is a slow disk.
func Waiting(ctx context.Context, fs vfs.FS, log *slog.Logger) vfs.FS {
	return &waitingFS{FS: fs, stopping: ctx.Done(), log: log}
}

type waitingFS struct {
	vfs.FS
	stopping <-chan struct{}
	log      *slog.Logger
	warned   atomic.Bool // within warnInterval
}

func await[T any](fs *waitingFS, open func() (T, error)) (T, error) {
	for {
		result, err := open()
		if err == nil || !errors.Is(diskerr.Explain(err), diskerr.ErrNoFiles) {
			return result, err
		}
		if !fs.warned.Swap(true) {
			fs.log.Warn("waiting to open a file", "error", diskerr.Explain(err))
			time.AfterFunc(warnInterval, func() { fs.warned.Store(false) })
		}
		select {
		case <-fs.stopping:
			return result, err
		case <-time.After(retryInterval):
		}
	}
}

func (fs *waitingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(options, store.NoWait) {
		return fs.FS.Open(name, options...)
	}
	return await(fs, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs *waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return await(fs, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *waitingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return await(fs, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite renames and opens in two steps, so that only the second is repeated.
func (fs *waitingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return renameAndOpen(fs, from, to, category)
}

func renameAndOpen(fs vfs.FS, from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(from, to); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(to, category)
}

func (fs *waitingFS) OpenDir(name string) (vfs.File, error) {
	return await(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *waitingFS) List(dir string) ([]string, error) {
	return await(fs, func() ([]string, error) { return fs.FS.List(dir) })
}
