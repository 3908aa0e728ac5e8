package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// These folders lie beside the index, or inside it if that has a volume of its own.
const (
	damagedIndex = "index.damaged"
	unusedIndex  = "index.unused"
)

func besideAndInIndex(fs vfs.FS, dir string) []string {
	return []string{dir, fs.PathJoin(dir, "index")}
}

// DiscardIndex makes the next [Open] rebuild the index of a store that is closed.
// It is for an index that gave [ErrCorrupt].
//
// The index is only set aside until the rebuild has finished.
func DiscardIndex(fs vfs.FS, dir string) error {
	index, aside := fs.PathJoin(dir, "index"), fs.PathJoin(dir, damagedIndex)
	if _, err := fs.Stat(aside); err == nil {
		aside = fs.PathJoin(dir, unusedIndex) // That of an unfinished rebuild is worth less.
	}
	err := fs.RemoveAll(fs.PathJoin(dir, unusedIndex))
	if _, noLink := os.Readlink(index); err == nil && noLink == nil { // The new index belongs on the same volume.
		err = emptyIndex(fs, index)
	} else if err == nil {
		if err = fs.Rename(index, aside); errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV) {
			err = emptyIndex(fs, index)
		} else if errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	// The sequence marker goes last, because without it a damaged index could pass for a sound one.
	if err == nil {
		err = durable.SyncDir(fs, dir)
	}
	if err == nil {
		err = removeIfExists(fs, fs.PathJoin(dir, "witness"))
	}
	if err == nil {
		err = durable.SyncDir(fs, dir)
	}
	if err != nil {
		return fmt.Errorf("%w in %s: %w", ErrWrite, dir, diskerr.Explain(err))
	}
	return nil
}

// emptyIndex moves the files of an index into a folder inside it. The manifests go first and
// the markers that name them last, so that Pebble calls whatever a crash leaves corrupt or empty.
func emptyIndex(fs vfs.FS, index string) error {
	unused, damaged := fs.PathJoin(index, unusedIndex), fs.PathJoin(index, damagedIndex)
	names, err := fs.List(index)
	if err = cmp.Or(err, durable.MkdirAll(fs, unused)); err != nil {
		return err
	}
	turns := make([][]string, 4)
	for _, name := range slices.Sorted(slices.Values(names)) {
		turn := 1
		switch {
		case slices.Contains([]string{unusedIndex, damagedIndex, unclaimedDir, "lost+found"}, name):
			continue
		case strings.HasPrefix(name, "MANIFEST"):
			turn = 0
		case strings.HasPrefix(name, "marker.manifest."):
			turn = 2
		case strings.HasPrefix(name, "marker."):
			turn = 3
		}
		turns[turn] = append(turns[turn], name)
	}
	for _, turn := range turns {
		for _, name := range turn {
			if err := fs.Rename(fs.PathJoin(index, name), fs.PathJoin(unused, name)); err != nil {
				return err
			}
		}
		if err := cmp.Or(durable.SyncDir(fs, unused), durable.SyncDir(fs, index)); err != nil {
			return err
		}
	}
	if slices.Contains(names, damagedIndex) {
		return nil
	}
	return cmp.Or(fs.Rename(unused, damaged), durable.SyncDir(fs, index))
}

// removeDiscarded removes what [DiscardIndex] has set aside.
func (s *Store) removeDiscarded() error {
	fs := s.fuse.fs
	for _, parent := range besideAndInIndex(fs, s.fuse.dir) {
		for _, name := range []string{damagedIndex, unusedIndex} {
			path := fs.PathJoin(parent, name)
			if _, err := fs.Stat(path); err != nil {
				continue
			}
			if err := fs.RemoveAll(path); err != nil {
				return s.fuse.writeFailed(err)
			}
		}
	}
	return nil
}
