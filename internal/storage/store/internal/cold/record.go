package cold

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

const (
	// RecordsDir is the folder in blobs/ that says which files are cold.
	RecordsDir = "cold"
	idPrefix   = "barge-"

	pathFile, lostFile, replacedFile, vacantFile = "path", "lost", "replaced", "vacant"

	serialPrefix = "serial-"
	unclaimedDir = "unclaimed"
)

// Record is what the fast disk says of one cold folder.
type Record struct {
	ID   string
	Path string // of its disk; empty if that is no longer recorded
	Dir  string // where its files are
	// Files are their names, in order. One that is also in blobs/ counts there.
	Files []string
	// Lost is the operator's word, and Replaced adds that Path has a new disk.
	Lost, Replaced bool
	// Vacant says that there is no such folder: the one that Path had has moved. It counts as lost.
	Vacant bool

	serial uint64 // of its last stamp
}

// Records reads those of a folder of blobs. It touches no cold disk, and may run beside a node.
func Records(fs vfs.FS, blobs string) (records []Record, err error) {
	ids, err := fs.List(fs.PathJoin(blobs, RecordsDir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if !strings.HasPrefix(id, idPrefix) {
			continue
		}
		dir := recordDir(fs, blobs, id)
		names, err := fs.List(dir)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		r := Record{ID: id, Replaced: slices.Contains(names, replacedFile), Vacant: slices.Contains(names, vacantFile)}
		if r.Path, err = readPath(fs, dir); err != nil {
			return nil, err
		}
		r.Dir, r.Lost = fs.PathJoin(r.Path, id), r.Replaced || r.Vacant || slices.Contains(names, lostFile)
		for _, name := range names {
			if digits, isSerial := strings.CutPrefix(name, serialPrefix); isSerial {
				serial, _ := strconv.ParseUint(digits, 10, 63)
				r.serial = max(r.serial, serial)
			}
		}
		r.Files = slices.DeleteFunc(names, func(name string) bool { _, ok := folder.SegmentNumber(name); return !ok })
		if slices.Sort(r.Files); r.Path != "" || len(r.Files) > 0 { // Otherwise a crash has interrupted its making or its removal.
			records = append(records, r)
		}
	}
	return records, nil
}

// readPath returns nothing for a path that is missing or damaged. The folder is then found by its ID.
func readPath(fs vfs.FS, record string) (string, error) {
	data, err := durable.ReadFile(fs, fs.PathJoin(record, pathFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) && !isDeviceError(err) {
		return "", err
	}
	path, isWhole := strings.CutSuffix(string(data), "\n")
	if err != nil || !isWhole || strings.ContainsAny(path, "\n\x00") {
		return "", nil
	}
	return path, nil
}

func serialName(serial uint64) string { return fmt.Sprint(serialPrefix, serial) }

// ErrNoFolder means that a path is not that of a cold folder.
var ErrNoFolder = errors.New("this store has no cold folder there")

// DeclareLost durably gives up a folder. It deletes nothing, and may run beside a node.
func DeclareLost(fs vfs.FS, blobs, id string, replaced bool) error {
	records, err := Records(fs, blobs)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(records, func(r Record) bool { return r.ID == id }) {
		return fmt.Errorf("%s: %w", id, ErrNoFolder)
	} else if replaced {
		return mark(fs, recordDir(fs, blobs, id), replacedFile)
	}
	return mark(fs, recordDir(fs, blobs, id), lostFile)
}

// Place marks some files of a closed store as cold, and returns the folder at a path into which the caller must copy them.
func Place(fs vfs.FS, blobs, path string, names []string) (dir string, err error) {
	records, err := Records(fs, blobs)
	if err != nil {
		return "", err
	}
	if err := cmp.Or(durable.MkdirAll(fs, blobs), checkApart(fs, blobs, path)); err != nil {
		return "", err
	}
	var id string
	if i := slices.IndexFunc(records, func(r Record) bool { return r.Path == path && !r.Lost }); i >= 0 {
		id = records[i].ID
		var s *stamp
		s, err = readStamp(fs, records[i].Dir)
		err = cmp.Or(err, s.checkOwner(fs, blobs, id))
	} else {
		id = idPrefix + randomID()
		err = placeNew(fs, blobs, path, id)
	}
	if err != nil {
		return "", err
	}
	return fs.PathJoin(path, id), mark(fs, recordDir(fs, blobs, id), names...)
}

func placeNew(fs vfs.FS, blobs, path, id string) error {
	self, _, err := identify(fs, blobs)
	if err != nil {
		return err
	} else if err := makeFolder(fs, path, id); err != nil {
		return err
	} else if err := writeStamp(fs, fs.PathJoin(path, id), stamp{owner: self}); err != nil {
		return err
	}
	return writePath(fs, recordDir(fs, blobs, id), path)
}

func randomID() string { return strings.ToLower(rand.Text()[:16]) }

func recordDir(fs vfs.FS, blobs, id string) string { return fs.PathJoin(blobs, RecordsDir, id) }

// makeFolder makes one folder, and never its parent, whose disk may not be mounted.
func makeFolder(fs vfs.FS, parent, name string) error {
	if _, err := fs.Stat(parent); err != nil {
		return err
	}
	return cmp.Or(fs.MkdirAll(fs.PathJoin(parent, name), 0o700), durable.SyncDir(fs, parent))
}

func writePath(fs vfs.FS, record, path string) error {
	if err := durable.MkdirAll(fs, record); err != nil {
		return err
	}
	return replaceFile(fs, fs.PathJoin(record, pathFile), []byte(path+"\n"))
}

// mark durably makes empty files. It empties none that exists.
func mark(fs vfs.FS, record string, names ...string) error {
	for _, name := range names {
		if err := folder.ChangeFile(fs, fs.PathJoin(record, name), func(vfs.File) error { return nil }); err != nil {
			return err
		}
	}
	return durable.SyncDir(fs, record)
}

// unmark durably removes some.
func unmark(fs vfs.FS, record string, names ...string) error {
	for _, name := range names {
		if err := folder.RemoveIfExists(fs, fs.PathJoin(record, name)); err != nil {
			return err
		}
	}
	return durable.SyncDir(fs, record)
}
