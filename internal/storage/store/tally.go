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
// files, one for each bit of the cut, and a bit is set by deleting its file:
//
//	window u64 | first 8 bytes of the tip's hash
//
// The hash is set last and cleared first, so a cut that is half written, like any files that are lost, names no tip.
const tallyDir = "tally"

type tally [2]uint64

const tallyWindow, tallyTip = 0, 1

func (t tally) cut() (c cut) {
	c.Window = time.Duration(t[tallyWindow])
	binary.BigEndian.PutUint64(c.Tip[:], t[tallyTip])
	return c
}

func (s *Store) tallyPath() string { return s.fuse.fs.PathJoin(s.fuse.dir, tallyDir) }

func tallyFile(word, bit int) string { return strconv.Itoa(64*word + bit) }

func (s *Store) readTally() (t tally, err error) {
	names, err := s.fuse.fs.List(s.tallyPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return t, s.fuse.readFailed(err)
	}
	for word := range t {
		for bit := range 64 {
			if !slices.Contains(names, tallyFile(word, bit)) {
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

// markTally records a cut. If the tally has another, or files of it are missing, it stays as it is.
func (s *Store) markTally(c cut) error {
	want := tally{uint64(c.Window), binary.BigEndian.Uint64(c.Tip[:])}
	has, err := s.readTally()
	if err != nil || has[tallyWindow]&^want[tallyWindow] != 0 || has[tallyTip]&^want[tallyTip] != 0 {
		return err
	}
	for _, word := range []int{tallyWindow, tallyTip} {
		if err == nil {
			err = s.changeTally(word, want[word]&^has[word], s.fuse.fs.Remove)
		}
	}
	return s.fuse.writeFailed(err)
}

// clearTally makes its files, if this store's window could be shortened. The index must
// have recorded any cut that it holds. A disk that has no room for them does without.
func (s *Store) clearTally() error {
	if s.ownLabel().Window == s.genesis.Retention.Duration {
		return nil
	}
	has, err := s.readTally()
	if err != nil || has == (tally{}) {
		return err
	}
	err = durable.MkdirAll(s.fuse.fs, s.tallyPath())
	for _, word := range []int{tallyTip, tallyWindow} {
		if err == nil {
			err = s.changeTally(word, has[word], s.createEmpty)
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
