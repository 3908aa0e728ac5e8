package store

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// The tally records a [cut] on a disk that allows nothing but deletions. It is a folder of empty
// files, one for each bit of a few cuts, and a bit is set by deleting its file. Each cut is:
//
//	window u64 | first 8 bytes of the tip's hash
//
// The hash is set last and cleared first, so a cut that is half written, like any files that are lost, names no tip.
const tallyDir = "tally"

const tallyCuts = 3

// tally has two words for each cut.
type tally [2 * tallyCuts]uint64

func (t tally) cuts() (cuts []cut) {
	for words := range slices.Chunk(t[:], 2) {
		c := cut{Window: time.Duration(words[0])}
		binary.BigEndian.PutUint64(c.Tip[:], words[1])
		cuts = append(cuts, c)
	}
	return cuts
}

func (s *Store) tallyPath() string { return s.fuse.fs.PathJoin(s.fuse.dir, tallyDir) }

func tallyFile(word, bit int) string { return strconv.Itoa(64*word + bit) }

func (s *Store) readTally() (t tally, err error) {
	names, err := s.fuse.fs.List(s.tallyPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return t, s.fuse.readFailed(err)
	}
	slices.Sort(names)
	for word := range t {
		for bit := range 64 {
			if _, found := slices.BinarySearch(names, tallyFile(word, bit)); !found {
				t[word] |= 1 << bit
			}
		}
	}
	return t, nil
}

// changeTally durably applies a change to the files of those bits of one word that are set.
func (s *Store) changeTally(word int, bits uint64, change func(path string) error) error {
	for bit := range 64 {
		if bits&(1<<bit) == 0 {
			continue
		}
		if err := change(s.fuse.fs.PathJoin(s.tallyPath(), tallyFile(word, bit))); err != nil {
			return err
		}
	}
	return durable.SyncDir(s.fuse.fs, s.tallyPath())
}

// markTally records a cut, and reports whether it had a place for it.
// One that has another cut, or of which files are missing, stays as it is.
func (s *Store) markTally(c cut) (marked bool, err error) {
	has, err := s.readTally()
	if err != nil {
		return false, err
	}
	window, tip := uint64(c.Window), binary.BigEndian.Uint64(c.Tip[:])
	for i, old := range has.cuts() {
		switch hasWindow, hasTip := has[2*i], has[2*i+1]; {
		case old.isAt(c.Tip) && old.Window <= c.Window:
			return true, s.fuse.writeFailed(durable.SyncDir(s.fuse.fs, s.tallyPath()))
		case hasTip != tip && hasWindow&^window == 0 && hasTip&^tip == 0:
			if err = s.changeTally(2*i, window&^hasWindow, s.fuse.fs.Remove); err == nil {
				err = s.changeTally(2*i+1, tip&^hasTip, s.fuse.fs.Remove)
			}
			return true, s.fuse.writeFailed(err)
		}
	}
	return false, nil
}

// clearTally makes its files, if this store's window could be shortened. The index must
// have recorded any cut that it holds. A disk that has no room for them does without.
func (s *Store) clearTally() error {
	if !s.keepsMore() {
		return nil
	}
	has, err := s.readTally()
	if err != nil || has == (tally{}) {
		return err
	}
	err = durable.MkdirAll(s.fuse.fs, s.tallyPath())
	for word, bits := range slices.Backward(has[:]) {
		if err == nil {
			err = s.changeTally(word, bits, s.createEmpty)
		}
	}
	if err != nil && errors.Is(diskerr.Explain(err), diskerr.ErrFull) {
		return nil
	}
	return s.fuse.writeFailed(err)
}

func (s *Store) createEmpty(path string) error {
	file, err := s.fuse.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
