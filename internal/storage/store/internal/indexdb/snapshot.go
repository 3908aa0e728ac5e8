package indexdb

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// Snapshot is an index as it was at one moment, taken without the help of the process that has it open.
//
// Pebble records every change of its set of files in the manifest, before it removes a table or uses a log again.
// So the files that were opened while the manifest stood still are a whole index. Tables never change, and stay
// readable for as long as they are open. The other files are small, and are read at once.
type Snapshot struct {
	Tables map[string]vfs.File
	Others map[string][]byte
}

// snapshotTries bounds the wait for a moment without a flush or a compaction. A try takes some milliseconds.
const snapshotTries = 1000

// IsTable reports whether a file of an index is one that never changes once the manifest has it.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// TakeSnapshot returns one of the index in dir. The caller closes it.
func TakeSnapshot(fs vfs.FS, dir string) (*Snapshot, error) {
	for range snapshotTries {
		s := &Snapshot{map[string]vfs.File{}, map[string][]byte{}}
		before, errBefore := readManifests(fs, dir)
		err := s.take(fs, dir)
		after, errAfter := readManifests(fs, dir)
		if err = errors.Join(errBefore, err, errAfter); err == nil && maps.EqualFunc(before, after, bytes.Equal) {
			return s, nil
		} else if s.Close(); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the index in %s changes too fast to be copied: stop the node, and repeat", dir)
}

func (s *Snapshot) take(fs vfs.FS, dir string) error {
	return eachFile(fs, dir, func(name, path string) error {
		if IsTable(name) {
			file, err := fs.Open(path)
			if err == nil {
				s.Tables[name] = file
			}
			return err
		}
		info, err := fs.Stat(path)
		if err != nil || info.IsDir() || name == "LOCK" {
			return err
		}
		data, err := durable.ReadFile(fs, path)
		if err == nil {
			s.Others[name] = data
		}
		return err
	})
}

// readManifests also returns the markers, whose names say which manifest counts.
func readManifests(fs vfs.FS, dir string) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, eachFile(fs, dir, func(name, path string) (err error) {
		if strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, "marker.") {
			files[name], err = durable.ReadFile(fs, path)
		}
		return err
	})
}

// eachFile passes over what is gone.
func eachFile(fs vfs.FS, dir string, visit func(name, path string) error) error {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if err := visit(name, fs.PathJoin(dir, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Close releases the tables.
func (s *Snapshot) Close() {
	for _, file := range s.Tables {
		_ = file.Close() // It has only been read.
	}
}
