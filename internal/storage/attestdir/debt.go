package attestdir

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// debtFile is empty. It is there from a start with an empty store until the node has copied the attestations of its window.
const debtFile = "uncopied"

func (s *Slots) debtPath() string { return s.fs.PathJoin(s.folder, debtFile) }

// Owe durably notes that the peers' attestations have yet to be copied.
func (s *Slots) Owe() error {
	if err := durable.MkdirAll(s.fs, s.folder); err != nil {
		return err
	}
	file, err := durable.Replace(s.fs, s.debtPath(), nil)
	if err != nil {
		return err
	}
	return file.Close()
}

// Owes reports whether that note is there, or may be.
func (s *Slots) Owes() bool {
	_, err := s.fs.Stat(s.debtPath())
	return !errors.Is(err, os.ErrNotExist)
}

// Settle makes the copies durable, and then removes the note. If a power cut brings that back, the node only looks again.
func (s *Slots) Settle() error {
	if err := s.Flush(); err != nil {
		return err
	} else if err := s.fs.Remove(s.debtPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// First returns the lowest entry from a height on, unless there is none or the folder cannot be listed.
func (s *Slots) First(from uint64) (_ Entry, found bool) {
	names, err := s.fs.List(s.folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Entry{}, false
	}
	var files []uint64 // by their first heights
	for _, name := range names {
		var first uint64
		if _, other := fmt.Sscanf(name, fileName, &first); other == nil {
			files = append(files, first)
		}
	}
	s.mu.RLock()
	for height := range s.waiting {
		files = append(files, height-height%slotsPerFile)
	}
	s.mu.RUnlock()
	slices.Sort(files)
	for _, first := range slices.Compact(files) {
		if low, end := max(first, from), first+slotsPerFile; low < end {
			if entries := s.Read(low, end-low); len(entries) > 0 {
				return entries[0], true
			}
		}
	}
	return Entry{}, false
}
