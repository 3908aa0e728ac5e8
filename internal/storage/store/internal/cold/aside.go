package cold

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// SetAside takes a cold segment out of use, and keeps it on its disk.
func (f *Folders) SetAside(n uint64) error {
	h, d := f.homeOf(n)
	if err := d.setAside(h.area, n); err != nil {
		return err
	}
	return f.forget(h.area, []uint64{n})
}

// setAside replaces no file. It also makes the folder on the fast disk which says that something has been set aside.
func (d *disk) setAside(a *area, n uint64) error {
	f := d.all
	if err := durable.MkdirAll(f.fs, f.fs.PathJoin(f.blobs, unclaimedDir)); err != nil {
		return f.fuse.WriteFailed(err)
	}
	aside := f.fs.PathJoin(d.dir(a), unclaimedDir)
	err := d.do(func(fs vfs.FS) error {
		if err := makeFolder(fs, d.dir(a), unclaimedDir); err != nil {
			return err
		}
		for again := 0; ; again++ {
			path := fs.PathJoin(aside, fmt.Sprintf("%010d-%d%s", n, again, folder.SegmentSuffix))
			if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
				return cmp.Or(fs.Rename(d.pathOf(a, n), path), durable.SyncDir(fs, aside), durable.SyncDir(fs, d.dir(a)))
			} else if err != nil {
				return err
			}
		}
	})
	if err != nil {
		return d.fail(err)
	}
	f.fuse.Logger.Warn("set aside a cold segment that this store does not describe: keep it until this node has caught up and lacks no older block", "folder", aside, "segment", n)
	return nil
}

// Aside returns the paths of the files that have been set aside, in the order of their numbers.
// A folder that cannot be listed stands for its files, and fails whoever reads it.
func (f *Folders) Aside() (paths []string) {
	for a, d := range f.places() {
		dir := f.fs.PathJoin(d.dir(a), unclaimedDir)
		names, err := d.list(d.dir(a))
		if err == nil && !slices.Contains(names, unclaimedDir) {
			continue
		} else if err == nil {
			names, err = d.list(dir)
		}
		if err != nil {
			paths = append(paths, dir)
		}
		for _, name := range names {
			paths = append(paths, f.fs.PathJoin(dir, name))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(f.fs.PathBase(a), f.fs.PathBase(b)) })
	return paths
}
