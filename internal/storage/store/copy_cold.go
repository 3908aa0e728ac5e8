package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/cold"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A copy has no cold folders: their files are in its blobs/. So it can be restored to any disks.

const (
	blobsFolder = "blobs"
	coldRecords = blobsFolder + "/" + cold.RecordsDir
)

// IsColdRecord reports whether a file of a store says which others lie in cold folders.
func IsColdRecord(name string) bool { return strings.HasPrefix(name, coldRecords+"/") }

// coldFiles is where a store's cold files are.
type coldFiles struct {
	paths map[string]string // by the names that they have in a copy
	dirs  []string
}

// listCold fails if a folder that has files cannot be used, since its disk may only be unmounted.
func listCold(fs vfs.FS, dir string) (coldFiles, error) {
	found := coldFiles{paths: map[string]string{}}
	folders, err := ColdFolders(fs, dir)
	if err != nil {
		return found, err
	}
	for _, f := range slices.DeleteFunc(folders, func(f ColdFolder) bool { return f.Lost }) {
		if err := ProbeCold(fs, dir, f); err != nil && len(f.Files) > 0 {
			return found, fmt.Errorf("cannot read the cold folder %s: mount its disk, start the node if it has moved, or give it up with barge cold lost: %w", f.Dir, err)
		}
		found.dirs = append(found.dirs, f.Dir)
		for _, name := range f.Files {
			found.paths[path.Join(blobsFolder, name)] = fs.PathJoin(f.Dir, name)
		}
		aside, err := fs.List(fs.PathJoin(f.Dir, salvage.UnclaimedDir))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return found, err
		}
		for _, name := range aside { // Each folder may have one of that name.
			own := strings.TrimSuffix(name, path.Ext(name)) + "-" + f.ID + path.Ext(name)
			found.paths[path.Join(blobsFolder, salvage.UnclaimedDir, own)] = fs.PathJoin(f.Dir, salvage.UnclaimedDir, name)
		}
	}
	return found, nil
}

// placesOf returns where to look for a file that is not on the fast disk. It may have moved since it was listed.
func (c coldFiles) placesOf(fs vfs.FS, name string) (paths []string) {
	if known, isCold := c.paths[name]; isCold {
		return []string{known}
	}
	if _, isSegment := segmentOf(name); isSegment {
		for _, dir := range c.dirs {
			paths = append(paths, fs.PathJoin(dir, path.Base(name)))
		}
	}
	return paths
}

// segmentOf returns the number of a segment or a shelf, if a file of a store is one.
func segmentOf(name string) (n uint64, isSegment bool) {
	n, isSegment = folder.SegmentNumber(path.Base(name))
	return n, isSegment && path.Dir(name) == blobsFolder
}

// Spread says how the files of a copy are to be shared between the fast disk and the cold ones.
type Spread struct {
	Paths []string         // of the cold disks
	Sizes map[string]int64 // of all the copy's files, by their names
	// HotBytes of the newest segments stay on the fast disk, and at least two. The node still writes to those.
	HotBytes int64
}

// spreadRun is how many files in a row go to one disk, at most. A lost disk then costs long runs of heights.
const spreadRun = 64

// PrepareCold durably gives the older files of a copy their places on cold disks, for a store in dir that is being restored.
// It returns their paths by their names. A repeat keeps the places, and removes what another copy has left in those folders.
func PrepareCold(fs vfs.FS, dir string, s Spread) (map[string]string, error) {
	unplaced, places, room := s.older(), map[string]string{}, map[string]int64{}
	for _, disk := range s.Paths {
		if _, err := fs.Stat(disk); err != nil {
			return nil, fmt.Errorf("storage.cold: mount that disk, or change the setting: %w", err)
		}
		usage, _ := fs.GetDiskUsage(disk) // Disks that do not say get equal shares.
		room[disk] = int64(usage.AvailBytes)
	}
	folders, err := ColdFolders(fs, dir)
	if err != nil {
		return nil, err
	}
	for _, f := range folders {
		record := fs.PathJoin(dir, coldRecords, f.ID)
		if !slices.Contains(s.Paths, f.Path) {
			if err := cmp.Or(fs.RemoveAll(record), durable.SyncDir(fs, fs.PathDir(record))); err != nil {
				return nil, err
			}
			continue
		}
		for _, base := range f.Files {
			if name := path.Join(blobsFolder, base); unplaced[name] {
				delete(unplaced, name)
				places[name], room[f.Path] = fs.PathJoin(f.Dir, base), room[f.Path]-s.Sizes[name]
				if info, err := fs.Stat(places[name]); err == nil {
					room[f.Path] += info.Size()
				}
			}
		}
		isPlaced := func(base string) bool { return places[path.Join(blobsFolder, base)] == fs.PathJoin(f.Dir, base) }
		if err := cmp.Or(removeSegments(fs, f.Dir, isPlaced), removeSegments(fs, record, isPlaced)); err != nil {
			return nil, err
		}
	}

	shares := map[string][]string{}
	for run := range slices.Chunk(slices.Sorted(maps.Keys(unplaced)), min(len(unplaced)/spreadRun+1, spreadRun)) {
		disk := slices.MaxFunc(s.Paths, func(a, b string) int { return cmp.Compare(room[a], room[b]) })
		for _, name := range run {
			shares[disk], room[disk] = append(shares[disk], path.Base(name)), room[disk]-s.Sizes[name]
		}
	}
	for _, disk := range s.Paths {
		at, err := PlaceCold(fs, dir, disk, shares[disk]) // It also syncs what a killed process has marked.
		if err != nil {
			return nil, err
		}
		for _, base := range shares[disk] {
			places[path.Join(blobsFolder, base)] = fs.PathJoin(at, base)
		}
	}
	return places, nil
}

// older returns the names of the files that go to cold disks.
func (s Spread) older() map[string]bool {
	names, hotFiles, hotBytes := map[string]bool{}, 0, int64(0)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.Sizes))) {
		if n, isSegment := segmentOf(name); !isSegment || len(s.Paths) == 0 {
			continue
		} else if n < segfile.FirstShelf && (hotFiles < 2 || hotBytes < s.HotBytes) {
			hotFiles, hotBytes = hotFiles+1, hotBytes+s.Sizes[name]
		} else {
			names[name] = true
		}
	}
	return names
}

// removeSegments durably removes all files with a segment's name from a folder, but for those that stay.
func removeSegments(fs vfs.FS, dir string, stays func(name string) bool) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, isSegment := folder.SegmentNumber(name); isSegment && !stays(name) {
			if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDir(fs, dir)
}
