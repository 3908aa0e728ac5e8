package cold

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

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
	f.fuse.Logger.Warn("set aside a cold segment that this store does not describe: it may have the only copies of some blobs", "folder", aside, "segment", n)
	return d.listAside(a)
}

// listAside notes what a folder has set aside.
func (d *disk) listAside(a *area) error {
	f := d.all
	names, err := d.list(f.fs.PathJoin(d.dir(a), unclaimedDir))
	if errors.Is(err, os.ErrNotExist) {
		_, err = d.list(d.dir(a)) // The disk may have just been unmounted.
	}
	if err != nil {
		return d.fail(err)
	}
	slices.Sort(names)
	f.mu.Lock()
	defer f.mu.Unlock()
	if !a.listed || !slices.Equal(names, a.aside) {
		a.listed, a.aside = true, names
		f.finds.Add(1)
	}
	return nil
}

// noteUnused takes the IDs at the disk's path, and lists the folders that no store uses: lost ones, old copies, and those of an earlier store.
func (d *disk) noteUnused(ids []string) {
	f := d.all
	ids = slices.Sorted(slices.Values(ids))
	for a, its := range f.places() {
		if its == d || f.standing(a).presence != present { // This one may yet arrive.
			ids = slices.DeleteFunc(ids, func(id string) bool { return id == a.id })
		}
	}
	if slices.Equal(ids, d.unused) {
		return
	}
	var spare []string
	for _, id := range ids {
		var paths []string
		if err := d.do(func(fs vfs.FS) (err error) { paths, err = unusedFiles(fs, f.blobs, d.path, id); return err }); err != nil {
			return // The next turn tries again.
		}
		spare = append(spare, paths...)
	}
	if d.unused = ids; len(spare) > 0 {
		f.fuse.Logger.Warn("a cold disk has folders that this node does not use, and leaves alone: they may have the only copies of some blobs", "path", d.path, "folders", ids)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	d.spare = spare
	f.finds.Add(1)
}

// unusedFiles returns the paths of a folder's blobs, unless it is another store's.
func unusedFiles(fs vfs.FS, blobs, path, id string) (paths []string, err error) {
	dir := fs.PathJoin(path, id)
	s, err := readStamp(fs, dir)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || s.checkOwner(fs, blobs, id) != nil {
		return nil, nil
	}
	for _, dir := range []string{fs.PathJoin(dir, unclaimedDir), dir} {
		names, err := fs.List(dir)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, folder.SegmentSuffix) || strings.HasSuffix(name, folder.ShelfSuffix) {
				paths = append(paths, fs.PathJoin(dir, name))
			}
		}
	}
	return paths, nil
}

// Aside is the files on cold disks that are not in use, and may have blobs which the store lacks.
type Aside struct {
	// Own have been set aside in the store's folders, and are in the order of their numbers. Unused lie in other folders.
	Own, Unused []string
	// Partial says that there may be more, since a folder has not been listed in this run.
	Partial bool
}

// Aside touches no disk.
func (f *Folders) Aside() (all Aside) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, a := range f.areas {
		if a.lost {
			continue
		}
		all.Partial = all.Partial || !a.listed
		for _, name := range a.aside {
			all.Own = append(all.Own, f.fs.PathJoin(a.disk.dir(a), unclaimedDir, name))
		}
	}
	slices.SortStableFunc(all.Own, func(a, b string) int { return cmp.Compare(f.fs.PathBase(a), f.fs.PathBase(b)) })
	for _, d := range f.disks {
		all.Unused, all.Partial = append(all.Unused, d.spare...), all.Partial || d.configured && d.state == Unknown
	}
	return all
}

// Finds changes whenever [Folders.Aside] does, or a disk can be used again.
func (f *Folders) Finds() uint64 { return f.finds.Load() }
