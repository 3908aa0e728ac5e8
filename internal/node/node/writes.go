package node

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/monotonic"
)

// slowWrite is how long an fsync takes for a few in a row to make the loop look stuck.
const slowWrite = 250 * time.Millisecond

// writes tells a slow disk from one that hangs, while the loop waits for it: the slow one goes on finishing fsyncs.
type writes struct{ lastSlow atomic.Pointer[write] }

type write struct {
	ended time.Time
	took  time.Duration
}

func (w *writes) timed(sync func() error) error {
	began := monotonic.Now()
	err := sync()
	if ended := monotonic.Now(); ended.Sub(began) >= slowWrite {
		w.lastSlow.Store(&write{ended, ended.Sub(began)})
	} else {
		w.lastSlow.Store(nil)
	}
	return err
}

// explainUntil returns until when a loop that was to wake at some time may be waiting for an fsync that is as slow as the last.
func (w *writes) explainUntil(wake time.Time) time.Time {
	last := w.lastSlow.Load()
	if last == nil {
		return wake
	}
	return wake.Add(max(0, last.ended.Sub(wake)) + last.took)
}

// watch returns a file system whose fsyncs are timed.
func (w *writes) watch(fs vfs.FS) vfs.FS { return watchedFS{fs, w} }

type watchedFS struct {
	vfs.FS
	writes *writes
}

func (fs watchedFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, fs.writes}, nil
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs watchedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.ReuseForWrite(from, to, category))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

type watchedFile struct {
	vfs.File
	writes *writes
}

func (f watchedFile) Sync() error     { return f.writes.timed(f.File.Sync) }
func (f watchedFile) SyncData() error { return f.writes.timed(f.File.SyncData) }
