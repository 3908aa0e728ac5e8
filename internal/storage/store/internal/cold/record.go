package cold

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

const (
	// RecordsDir is the folder in blobs/ that says which files are cold.
	RecordsDir = "cold"
	idPrefix   = "barge-"

	pathFile, lostFile, replacedFile = "path", "lost", "replaced"
	unclaimedDir                     = "unclaimed"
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
		names, errNames := fs.List(dir)
		path, errPath := durable.ReadFile(fs, fs.PathJoin(dir, pathFile))
		for _, err := range []error{errNames, errPath} {
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, err
			}
		}
		r := Record{ID: id, Path: strings.TrimSpace(string(path)), Replaced: slices.Contains(names, replacedFile)}
		r.Dir, r.Lost = fs.PathJoin(r.Path, id), r.Replaced || slices.Contains(names, lostFile)
		r.Files = slices.DeleteFunc(names, func(name string) bool { _, ok := folder.SegmentNumber(name); return !ok })
		if slices.Sort(r.Files); r.Path != "" || len(r.Files) > 0 { // Otherwise a crash has interrupted its making or its removal.
			records = append(records, r)
		}
	}
	return records, nil
}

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
	var id string
	if i := slices.IndexFunc(records, func(r Record) bool { return r.Path == path && !r.Lost }); i >= 0 {
		id = records[i].ID
		_, err = fs.Stat(records[i].Dir)
	} else {
		id = idPrefix + randomID()
		if err = makeFolder(fs, path, id); err == nil {
			err = writePath(fs, recordDir(fs, blobs, id), path)
		}
	}
	if err != nil {
		return "", err
	}
	return fs.PathJoin(path, id), mark(fs, recordDir(fs, blobs, id), names...)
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
	file, err := durable.Replace(fs, fs.PathJoin(record, pathFile), []byte(path+"\n"))
	if err != nil {
		return err
	}
	return file.Close()
}

// mark durably makes empty files.
func mark(fs vfs.FS, record string, names ...string) error {
	for _, name := range names {
		file, err := fs.Create(fs.PathJoin(record, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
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
