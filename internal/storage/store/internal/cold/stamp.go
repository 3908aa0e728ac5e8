package cold

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// ErrRefused means that a folder can be read, and is not the one that this store may use.
var ErrRefused = errors.New("this node does not use it")

// stampFile is in each cold folder.
const stampFile = "stamp"

// stamp says which store uses a folder, and tells the folder from its earlier copies.
type stamp struct {
	// serial rises before each new file, and before the first other write of a run. The record on the fast disk follows.
	serial uint64
	owner  owner
	// window is for how long the owner keeps blobs, or zero if that is no longer than the chain does.
	window time.Duration
	// former is the longest window of an earlier owner. That store may still exist where this one cannot see it.
	former time.Duration
}

// owner is a store's folder of blobs. A copy of a home has the same records, but not the same folder.
type owner struct {
	path  string // without symbolic links
	inode uint64
}

const stampFormat = "serial %d\ninode %d\nowner %q\nwindow %d\nformer %d\n"

func (s stamp) encode() []byte {
	text := fmt.Appendf(nil, stampFormat, s.serial, s.owner.inode, s.owner.path, s.window, s.former)
	return fmt.Appendf(text, "%08x\n", crc32.ChecksumIEEE(text))
}

// readStamp reads from the device, and not from its cache, so it also shows that the disk works. It returns nil if the stamp is missing or damaged.
func readStamp(fs vfs.FS, dir string) (*stamp, error) {
	file, err := fs.Open(fs.PathJoin(dir, stampFile))
	if errors.Is(err, os.ErrNotExist) {
		_, err = fs.Stat(dir)
		return nil, err
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	dropCache(file)
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	var s stamp
	if _, err := fmt.Sscanf(string(data), stampFormat, &s.serial, &s.owner.inode, &s.owner.path, &s.window, &s.former); err != nil || string(s.encode()) != string(data) {
		return nil, nil
	}
	return &s, nil
}

func writeStamp(fs vfs.FS, dir string, s stamp) error {
	return replaceFile(fs, fs.PathJoin(dir, stampFile), s.encode())
}

func replaceFile(fs vfs.FS, path string, data []byte) error {
	file, err := durable.Replace(fs, path, data)
	if err != nil {
		return err
	}
	return file.Close()
}

// identify goes by the name alone on a file system that has no inodes.
func identify(fs vfs.FS, path string) (_ owner, device uint64, err error) {
	info, err := fs.Stat(path)
	if err != nil {
		return owner{}, 0, err
	}
	stat, isReal := info.Sys().(*syscall.Stat_t)
	if !isReal {
		return owner{path: filepath.Clean(path)}, 0, nil
	}
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	return owner{path, stat.Ino}, uint64(stat.Dev), err
}

// isSame reports whether two paths are known to lead to one folder.
func isSame(fs vfs.FS, a, b string) bool {
	first, firstDevice, errFirst := identify(fs, a)
	second, secondDevice, errSecond := identify(fs, b)
	return errFirst == nil && errSecond == nil && firstDevice == secondDevice && first.inode == second.inode && (first.inode != 0 || first.path == second.path)
}

// checkOwner fails if another store has stamped a folder, and still has it on record. So a home can be moved, and its copy is refused.
func (s *stamp) checkOwner(fs vfs.FS, blobs, id string) error {
	if s == nil || isSame(fs, s.owner.path, blobs) {
		return nil
	}
	_, err := fs.Stat(recordDir(fs, s.owner.path, id))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: it may belong to another store (%s): if that has moved here, delete the file %s in %s", ErrRefused, err.Error(), stampFile, id)
	}
	return fmt.Errorf("%w: %s belongs to the store with %s: if this is a copy of that home, declare the folder lost here; if the home has moved, remove the old one",
		ErrRefused, id, s.owner.path)
}

// othersWindow returns the longest window of any store that has used the folder, other than the one with some record of it.
// A snapshot of a disk has its original's path and inode, and shows only by the stamps that it has missed. A crash misses one at most.
func (s *stamp) othersWindow(self owner, serial uint64) time.Duration {
	if s == nil {
		return 0
	} else if s.owner != self || s.serial > serial+1 {
		return max(s.former, s.window)
	}
	return s.former
}

// checkWindow fails if a store would delete files that another one keeps. Only the operator knows whether that one still exists.
func checkWindow(own, others time.Duration, dir string) error {
	if own >= others {
		return nil
	}
	return fmt.Errorf("%w: another copy of this home has used it, and keeps blobs for longer: if that copy is in use, declare the folder lost here; "+
		"if it is gone for good, as after a move, delete %s", ErrRefused, filepath.Join(dir, stampFile))
}

// checkAge fails if the store has written to the folder since this copy of it was made.
func (s *stamp) checkAge(serial uint64) error {
	if s != nil && s.serial < serial {
		return fmt.Errorf("%w: it is an old copy of the folder: mount the disk with the present one, or declare that lost", ErrRefused)
	}
	return nil
}

// checkFiles fails unless a folder has all of some files.
func checkFiles(fs vfs.FS, dir string, wanted []string) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range wanted {
		if _, found := slices.BinarySearch(names, name); !found {
			return fmt.Errorf("%w: it lacks %s: finish copying it, or declare the folder lost", ErrRefused, name)
		}
	}
	return nil
}

// checkApart fails if a cold path is one of the store's own folders, or lies in one. A file could then be its own copy or marker.
func checkApart(fs vfs.FS, blobs, path string) error {
	place, _, err := identify(fs, path)
	if err != nil {
		return err
	}
	for _, own := range []string{fs.PathDir(blobs), blobs, fs.PathJoin(blobs, RecordsDir)} {
		if it, _, err := identify(fs, own); err == nil && isWithin(place.path, it.path) || isSame(fs, path, own) {
			return errInside(path)
		}
	}
	return nil
}

func isWithin(path, dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }

func errInside(path string) error {
	return fmt.Errorf("%w: storage.cold has %s, which is part of the node's own store: use a folder outside that, such as \"/hdd1\"", ErrRefused, path)
}

// Probe returns why a store could not use a folder now, as its node would judge with some window. It may hang with the disk.
func Probe(fs vfs.FS, blobs string, r Record, window time.Duration) error {
	s, err := readStamp(fs, r.Dir)
	if err != nil {
		return err
	} else if s == nil {
		return checkFiles(fs, r.Dir, r.Files)
	}
	self, _, err := identify(fs, blobs)
	return cmp.Or(err, s.checkOwner(fs, blobs, r.ID), s.checkAge(r.serial), checkWindow(window, s.othersWindow(self, r.serial), r.Dir))
}
