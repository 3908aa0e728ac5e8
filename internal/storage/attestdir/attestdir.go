// Package attestdir keeps attestations. That of each block has a slot in a file, by its height:
//
//	checksum u32 | checked u8 | length u16 | [chain.Attestation] | zeros
//
// Slots wait in memory until there are many, or until they are flushed. An attestation proves itself, so a damaged slot is only an empty one.
// A hand-over, which is the attestation of the block that announces a charter, cannot be signed again once its keys
// are erased. So it has a durable file of its own beside that charter's link, for good.
package attestdir

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/sectors"
)

const (
	headSize     = 4 + 1 + 2
	slotSize     = headSize + chain.MaxAttestationSize
	slotsPerFile = 256
	// slotsPerWrite wait in memory. Written one by one, each would cost a whole page.
	slotsPerWrite = 128
	// maxWaiting bounds those that a failing disk leaves in memory.
	maxWaiting = 64 * slotsPerWrite
	fileName   = "%012d.att" // by its first height
)

// Entry is the content of a slot.
type Entry struct {
	chain.Attestation
	// Checked says that this node has verified it. Otherwise it is a peer's word.
	Checked bool
}

func (e Entry) encode() []byte {
	slot := make([]byte, slotSize)
	if e.Checked {
		slot[4] = 1
	}
	binary.BigEndian.PutUint16(slot[5:], uint16(copy(slot[headSize:], e.Append(nil))))
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
	return slot
}

func isIntact(slot []byte) bool {
	return len(slot) == slotSize && binary.BigEndian.Uint32(slot) == crc32.ChecksumIEEE(slot[4:])
}

func decode(slot []byte, height uint64) (_ Entry, ok bool) {
	if !isIntact(slot) {
		return Entry{}, false
	}
	a, err := chain.DecodeAttestation(slot[headSize:min(slotSize, headSize+int(binary.BigEndian.Uint16(slot[5:])))])
	return Entry{a, slot[4] == 1}, err == nil && a.Height == height
}

// Slots is a folder of slots. It is safe for concurrent use.
type Slots struct {
	fs      vfs.FS
	folder  string
	mu      sync.RWMutex
	waiting map[uint64][]byte // the slots that have yet to be written, by height
	pruned  uint64            // the first height of the first file that may exist
	// unwritten is a height that lies beyond the end of its file, or zero. The newest is looked up at each message about it.
	unwritten atomic.Uint64
}

// NewSlots does not touch the disk. The slots of a bad sector count as empty, and can be filled again.
func NewSlots(fs vfs.FS, folder string) *Slots {
	return &Slots{fs: sectors.Wrap(fs, slog.New(slog.DiscardHandler)), folder: folder, waiting: map[uint64][]byte{}}
}

func (s *Slots) place(height uint64) (path string, offset int64) {
	return s.fs.PathJoin(s.folder, fmt.Sprintf(fileName, height-height%slotsPerFile)), int64(height%slotsPerFile) * int64(slotSize)
}

// Read returns what can be read of so many heights from one on, in order.
func (s *Slots) Read(from, count uint64) (entries []Entry) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for count > 0 {
		run := min(count, slotsPerFile-from%slotsPerFile)
		var stored []byte
		for i := range run {
			slot := s.waiting[from+i]
			if slot == nil {
				if stored == nil {
					stored = s.readRun(from, int(run))
				}
				slot = stored[int(i)*slotSize:][:slotSize]
			}
			if e, ok := decode(slot, from+i); ok {
				entries = append(entries, e)
			}
		}
		from, count = from+run, count-run
	}
	return entries
}

// readRun returns some slots of one file, with zeros for what cannot be read.
func (s *Slots) readRun(from uint64, slots int) []byte {
	data := make([]byte, slots*slotSize)
	if from > 0 && from == s.unwritten.Load() {
		return data
	}
	path, offset := s.place(from)
	file, err := s.fs.Open(path)
	count := 0
	if err == nil {
		count, err = file.ReadAt(data, offset)
		file.Close()
	}
	if count == 0 && (err == io.EOF || errors.Is(err, os.ErrNotExist)) {
		s.unwritten.Store(from)
	}
	return data
}

// Put fills an entry's slot.
func (s *Slots) Put(e Entry) error { return s.set(e.Height, e.encode()) }

// Clear empties that of a height.
func (s *Slots) Clear(height uint64) error { return s.set(height, make([]byte, slotSize)) }

func (s *Slots) set(height uint64, slot []byte) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting)%slotsPerWrite == 0 {
		err = s.flush()
	}
	if len(s.waiting) < maxWaiting || s.waiting[height] != nil {
		s.waiting[height] = slot
	}
	return err
}

// Flush durably writes the slots that are only in memory. Those that cannot be written stay there.
func (s *Slots) Flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.flush()
}

// FlushBelow is [Slots.Flush] if a slot below a height is only in memory.
func (s *Slots) FlushBelow(height uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for waiting := range s.waiting {
		if waiting < height {
			return s.flush()
		}
	}
	return nil
}

// IsWaiting reports whether a height's slot is only in memory.
func (s *Slots) IsWaiting(height uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.waiting[height] != nil
}

func (s *Slots) flush() (failure error) {
	var run []byte
	for _, last := range slices.Sorted(maps.Keys(s.waiting)) {
		if run = append(run, s.waiting[last]...); s.waiting[last+1] != nil && (last+1)%slotsPerFile != 0 {
			continue
		}
		first := last + 1 - uint64(len(run)/slotSize)
		err := s.writeRun(first, run)
		for height := first; err == nil && height <= last; height++ {
			delete(s.waiting, height)
		}
		failure, run = cmp.Or(failure, err), nil
	}
	s.unwritten.Store(0)
	return failure
}

func (s *Slots) writeRun(from uint64, run []byte) error {
	path, offset := s.place(from)
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if errors.Is(err, os.ErrNotExist) && durable.MkdirAll(s.fs, s.folder) == nil {
		file, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(run, offset)
	return cmp.Or(err, file.Sync(), file.Close(), durable.SyncDir(s.fs, s.folder))
}

// Prune removes the files that lie wholly below a height. It costs nothing if it has done so before.
func (s *Slots) Prune(below uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if below -= below % slotsPerFile; below <= s.pruned {
		return nil
	}
	s.pruned = below
	maps.DeleteFunc(s.waiting, func(height uint64, _ []byte) bool { return height < below })
	names, err := s.fs.List(s.folder)
	for _, name := range names {
		var first uint64
		if _, other := fmt.Sscanf(name, fileName, &first); other == nil && first < below {
			err = cmp.Or(err, s.fs.Remove(s.fs.PathJoin(s.folder, name)))
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
