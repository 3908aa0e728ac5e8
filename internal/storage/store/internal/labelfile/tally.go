package labelfile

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

// The tally records a [Cut] on a disk that allows nothing but deletions. It is a folder of empty
// files, one for each bit of a few cuts, and a bit is set by deleting its file. Each cut is:
//
//	window u64 | first 8 bytes of the tip's hash
//
// The hash is set last and cleared first, so a cut that is half written, like any files that are lost, names no tip.
const TallyDir = "tally"

const tallyCuts = 3

// Tally has two words for each cut.
type Tally [2 * tallyCuts]uint64

func (t Tally) Cuts() (cuts []Cut) {
	for words := range slices.Chunk(t[:], 2) {
		c := Cut{Window: time.Duration(words[0])}
		binary.BigEndian.PutUint64(c.Tip[:], words[1])
		cuts = append(cuts, c)
	}
	return cuts
}

func (f Labels) tallyPath() string { return f.Fuse.FS.PathJoin(f.Fuse.Dir, TallyDir) }

func tallyFile(word, bit int) string { return strconv.Itoa(64*word + bit) }

func (f Labels) ReadTally() (t Tally, err error) {
	names, err := f.Fuse.FS.List(f.tallyPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return t, f.Fuse.ReadFailed(err)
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
func (f Labels) changeTally(word int, bits uint64, change func(path string) error) error {
	for bit := range 64 {
		if bits&(1<<bit) == 0 {
			continue
		}
		if err := change(f.Fuse.FS.PathJoin(f.tallyPath(), tallyFile(word, bit))); err != nil {
			return err
		}
	}
	return durable.SyncDir(f.Fuse.FS, f.tallyPath())
}

// MarkTally records a cut, and reports whether it had a place for it.
// One that has another cut, or of which files are missing, stays as it is.
func (f Labels) MarkTally(c Cut) (marked bool, err error) {
	has, err := f.ReadTally()
	if err != nil {
		return false, err
	}
	window, tip := uint64(c.Window), binary.BigEndian.Uint64(c.Tip[:])
	for i, old := range has.Cuts() {
		switch hasWindow, hasTip := has[2*i], has[2*i+1]; {
		case old.IsAt(c.Tip) && old.Window <= c.Window:
			return true, f.Fuse.WriteFailed(durable.SyncDir(f.Fuse.FS, f.tallyPath()))
		case hasTip != tip && hasWindow&^window == 0 && hasTip&^tip == 0:
			if err = f.changeTally(2*i, window&^hasWindow, f.Fuse.FS.Remove); err == nil {
				err = f.changeTally(2*i+1, tip&^hasTip, f.Fuse.FS.Remove)
			}
			return true, f.Fuse.WriteFailed(err)
		}
	}
	return false, nil
}

// ClearTally makes its files. The index must
// have recorded any cut that it holds. A disk that has no room for them does without.
func (f Labels) ClearTally() error {
	has, err := f.ReadTally()
	if err != nil || has == (Tally{}) {
		return err
	}
	err = durable.MkdirAll(f.Fuse.FS, f.tallyPath())
	for word, bits := range slices.Backward(has[:]) {
		if err == nil {
			err = f.changeTally(word, bits, f.createEmpty)
		}
	}
	if err != nil && errors.Is(diskerr.Explain(err), diskerr.ErrFull) {
		return nil
	}
	return f.Fuse.WriteFailed(err)
}

func (f Labels) createEmpty(path string) error {
	file, err := f.Fuse.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
