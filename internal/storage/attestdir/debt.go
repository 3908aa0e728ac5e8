package attestdir

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// debtFile has the first height whose attestation the node may have yet to copy, in decimal. It is there from when
// the node is new, restored or far behind until it has been through its window.
const debtFile = "uncopied"

func (s *Slots) debtPath() string { return s.fs.PathJoin(s.folder, debtFile) }

// Owe durably notes that the peers' attestations from a height on have yet to be copied.
func (s *Slots) Owe(from uint64) error {
	if err := durable.MkdirAll(s.fs, s.folder); err != nil {
		return err
	}
	file, err := durable.Replace(s.fs, s.debtPath(), strconv.AppendUint(nil, from, 10))
	if err != nil {
		return err
	}
	return file.Close()
}

// OwedFrom returns the height of that note, or zero if there is none. One that cannot be read stands for all heights.
func (s *Slots) OwedFrom() uint64 {
	data, err := durable.ReadFile(s.fs, s.debtPath())
	if errors.Is(err, os.ErrNotExist) {
		return 0
	} else if from, err := strconv.ParseUint(string(data), 10, 63); err == nil {
		return max(from, 1)
	}
	return 1
}

// HaveRetiredSigners reports whether any block from a height through the tip was attested by a key that is no longer in office. The others can be signed again.
func HaveRetiredSigners(g *chain.Genesis, from, tip uint64) bool {
	inOffice := g.CharterAt(tip)
	hasRetired := func(v chain.Member) bool {
		return !slices.ContainsFunc(inOffice.Validators, func(w chain.Member) bool { return w.BLSKey == v.BLSKey })
	}
	for ch := g.CharterAt(from); ch != nil && ch.Number < inOffice.Number; ch = ch.Successor() {
		if ch.Attests() && slices.ContainsFunc(ch.Validators, hasRetired) {
			return true
		}
	}
	return false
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
