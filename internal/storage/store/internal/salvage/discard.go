package salvage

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
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

func besideAndInIndex(fs vfs.FS, dir string) []string {
	return []string{dir, fs.PathJoin(dir, "index")}
}

// DiscardIndex sets the index of a closed store aside until a rebuild has finished.
func DiscardIndex(fs vfs.FS, dir string) error {
	index, aside := fs.PathJoin(dir, "index"), fs.PathJoin(dir, indexdb.DamagedIndex)
	if _, err := fs.Stat(aside); err == nil {
		aside = fs.PathJoin(dir, indexdb.UnusedIndex) // That of an unfinished rebuild is worth less.
	}
	err := fs.RemoveAll(fs.PathJoin(dir, indexdb.UnusedIndex))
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
		err = folder.RemoveIfExists(fs, fs.PathJoin(dir, "witness"))
	}
	if err == nil {
		err = durable.SyncDir(fs, dir)
	}
	if err != nil {
		return fmt.Errorf("%w in %s: %w", folder.ErrWrite, dir, diskerr.Explain(err))
	}
	return nil
}

// emptyIndex moves the files of an index into a folder inside it. The manifests go first and
// the markers that name them last, so that Pebble calls whatever a crash leaves corrupt or empty.
func emptyIndex(fs vfs.FS, index string) error {
	unused, damaged := fs.PathJoin(index, indexdb.UnusedIndex), fs.PathJoin(index, indexdb.DamagedIndex)
	names, err := fs.List(index)
	if err = cmp.Or(err, durable.MkdirAll(fs, unused)); err != nil {
		return err
	}
	turns := make([][]string, 4)
	for _, name := range slices.Sorted(slices.Values(names)) {
		turn := 1
		switch {
		case slices.Contains([]string{indexdb.UnusedIndex, indexdb.DamagedIndex, UnclaimedDir, "lost+found"}, name):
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
	if slices.Contains(names, indexdb.DamagedIndex) {
		return nil
	}
	return cmp.Or(fs.Rename(unused, damaged), durable.SyncDir(fs, index))
}

// RemoveDiscarded removes what [DiscardIndex] has set aside.
func (s *Salvager) RemoveDiscarded() error {
	fs := s.Fuse.FS
	for _, parent := range besideAndInIndex(fs, s.Fuse.Dir) {
		for _, name := range []string{indexdb.DamagedIndex, indexdb.UnusedIndex} {
			path := fs.PathJoin(parent, name)
			if _, err := fs.Stat(path); err != nil {
				continue
			}
			if err := fs.RemoveAll(path); err != nil {
				return s.Fuse.WriteFailed(err)
			}
		}
	}
	return nil
}
