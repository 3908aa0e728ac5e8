package attestdir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/sectors"
)

// Damaged returns the files in a folder of slots that have a bad sector, or a slot that is neither empty nor intact.
func Damaged(fs vfs.FS, folder string) (paths []string, _ error) {
	names, err := fs.List(folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var height uint64
		if _, other := fmt.Sscanf(name, fileName, &height); other != nil {
			continue
		}
		path := fs.PathJoin(folder, name)
		data, damaged, err := sectors.ReadFile(fs, path)
		if err != nil {
			return paths, err
		}
		for ; len(data) >= slotSize && !damaged; data, height = data[slotSize:], height+1 { // A crash or a full disk may have cut the last short.
			_, intact := decode(data[:slotSize], height)
			damaged = !intact && len(bytes.Trim(data[:slotSize], "\x00")) > 0
		}
		if damaged {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// Lacks reports whether a file of an earlier copy of the folder has anything that this one has lost, and the heights of any such slots.
// It passes over those that the node has yet to copy, and over a peer's word that the node may have found false.
func (s *Slots) Lacks(earlier *Slots, name string) (heights []uint64, isLacking bool) {
	isGone := func(from *Slots) bool {
		_, err := from.fs.Stat(from.fs.PathJoin(from.folder, name))
		return errors.Is(err, os.ErrNotExist)
	}
	var first uint64
	hasLostFile, owed := isGone(s), s.OwedFrom()
	if _, other := fmt.Sscanf(name, fileName, &first); other != nil {
		return nil, hasLostFile && !isGone(earlier) && !strings.HasPrefix(name, debtFile)
	}
	own := s.Read(first, slotsPerFile)
	for _, e := range earlier.Read(first, slotsPerFile) {
		if (e.Checked || hasLostFile) && (owed == 0 || e.Height < owed) && !slices.ContainsFunc(own, func(o Entry) bool { return o.Height == e.Height }) {
			heights = append(heights, e.Height)
		}
	}
	return heights, len(heights) > 0
}

// Refill durably fills the empty and damaged slots of a file with those that an earlier copy of the folder had checked. Other files have no slots.
func (s *Slots) Refill(earlier *Slots, name string) error {
	var first uint64
	if _, other := fmt.Sscanf(name, fileName, &first); other != nil {
		return nil
	}
	own := s.Read(first, slotsPerFile)
	for _, e := range earlier.Read(first, slotsPerFile) {
		if e.Checked && !slices.ContainsFunc(own, func(o Entry) bool { return o.Height == e.Height }) {
			if err := s.Put(e); err != nil {
				return err
			}
		}
	}
	return s.Flush()
}
