package catfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// A file of the catalog begins with a slot for each of its heights. An entry that does not fit its slot goes on in the
// file's tail, after the last slot, and the slot then ends with that offset as a u64. So an entry costs its own size, whatever the charter.
const (
	SlotSize    = 256
	pointerSize = 8
	// slottedSuffix marks a file with such slots. One with the bare [CatalogSuffix] is of format 9, and has those of [SlotSize9].
	slottedSuffix = "-256" + CatalogSuffix
	// MaxEntrySize is more than any entry has. A damaged slot must not cost more memory.
	MaxEntrySize = 1<<20 + 128*chain.MaxBlobsPerBlock
)

func (c *Catalog) SlotOf(number uint64) int {
	if _, old := c.Old.Load(number); old {
		return c.OldSlotSize
	}
	return SlotSize
}

func (c *Catalog) Path(number uint64) string {
	if _, old := c.Old.Load(number); old {
		return folder.NumberedPath(c.FS, c.Dir, number, CatalogSuffix)
	}
	return folder.NumberedPath(c.FS, c.Dir, number, slottedSuffix)
}

func (c *Catalog) Offset(height uint64) int64 {
	return int64(height%EntriesPerFile) * int64(c.SlotOf(height/EntriesPerFile))
}

// UpTo returns the contents of a height's file, with empty slots for all later heights.
func (c *Catalog) UpTo(file vfs.File, height uint64) (io.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int64(c.SlotOf(height / EntriesPerFile))
	later, tail := min(c.Offset(height)+size, info.Size()), min(EntriesPerFile*size, info.Size())
	return io.MultiReader(io.NewSectionReader(file, 0, later), bytes.NewReader(make([]byte, tail-later)), io.NewSectionReader(file, tail, info.Size()-tail)), nil
}

// List returns the numbers of the files, in order, and notes those of format 9. Every start calls it before it reads an entry.
func (c *Catalog) List() (numbers []uint64, err error) {
	names, err := c.FS.List(c.Dir)
	for _, name := range names {
		digits, slotted := strings.CutSuffix(name, slottedSuffix)
		digits, old := strings.CutSuffix(digits, CatalogSuffix)
		if number, err := strconv.ParseUint(digits, 10, 63); err == nil && slotted != old {
			if numbers = append(numbers, number); old {
				c.Old.Store(number, true)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// slot is the bytes of one, which are fewer where the file ends.
type slot struct {
	data []byte
	size int
}

// entrySize returns that of the entry with which the slot claims to begin, or zero if it can be none.
func (s slot) entrySize() int {
	if len(s.data) < entryHeadSize {
		return 0
	}
	size := int64(entryHeadSize)
	for field := range slices.Chunk(s.data[entryHeadSize-12:entryHeadSize], 4) {
		size += int64(binary.BigEndian.Uint32(field))
	}
	if size == entryHeadSize || size > MaxEntrySize || min(size, int64(s.size)) > int64(len(s.data)) {
		return 0
	}
	return int(size)
}

// tail returns where the entry goes on, and for how many bytes. Both are zero if it fits.
func (s slot) tail() (offset, bytes int64) {
	size := s.entrySize()
	if size <= s.size {
		return 0, 0
	}
	return int64(min(binary.BigEndian.Uint64(s.data[s.size-pointerSize:]), 1<<48)), int64(size - s.size + pointerSize)
}

// readSlots returns those of some heights of one file.
func (c *Catalog) readSlots(file vfs.File, first uint64, count int) ([]slot, error) {
	size := c.SlotOf(first / EntriesPerFile)
	data := make([]byte, count*size)
	n, err := file.ReadAt(data, c.Offset(first))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	slots := make([]slot, count)
	for i := range slots {
		slots[i] = slot{data[min(i*size, n):min((i+1)*size, n)], size}
	}
	return slots, nil
}

// readEntry returns the bytes that a height's slot claims for its entry, unchecked, or nil if the file does not have them all.
func (c *Catalog) readEntry(file vfs.File, height uint64) ([]byte, slot, error) {
	slots, err := c.readSlots(file, height, 1)
	if err != nil {
		return nil, slot{}, err
	}
	s := slots[0]
	offset, bytes := s.tail()
	if bytes == 0 {
		return s.data[:s.entrySize()], s, nil
	}
	data := make([]byte, s.entrySize())
	copied := copy(data, s.data[:s.size-pointerSize])
	if n, err := file.ReadAt(data[copied:], offset); int64(n) < bytes {
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return nil, s, err
	}
	return data, s, nil
}

// placeOf returns where an intact entry of some size goes on in the open file, or else the end of its tail.
func (c *Catalog) placeOf(height uint64, size int) (int64, error) {
	old, s, err := c.readEntry(c.file, height)
	if offset, bytes := s.tail(); bytes > 0 && len(old) == size && c.decode(old) != nil {
		return offset, nil
	}
	return c.tail, err
}

// writeEntry puts an entry into the open file. If it does not fit its slot, it goes on at an offset.
func (c *Catalog) writeEntry(height uint64, data []byte, at int64) error {
	if size := c.SlotOf(c.number); len(data) > size {
		rest := data[size-pointerSize:]
		if _, err := c.file.WriteAt(rest, at); err != nil {
			return err
		}
		c.tail = max(c.tail, at+int64(len(rest)))
		data = binary.BigEndian.AppendUint64(data[:size-pointerSize], uint64(at))
	}
	_, err := c.file.WriteAt(data, c.Offset(height))
	return err
}

// withFile calls f with a file that is open for reading, unless it is missing.
func (c *Catalog) withFile(number uint64, f func(vfs.File) error) error {
	file, err := c.FS.Open(c.Path(number))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		err = errors.Join(f(file), file.Close())
	}
	if err != nil {
		return c.fuse.ReadFailed(err)
	}
	return nil
}

// Presence says for each height of a file whether the file is long enough for an entry that its slot names.
type Presence [EntriesPerFile]bool

// Present checks no entry. With trustLast it takes a file for whole if it has its last one: see [Catalog.InsertEntry].
func (c *Catalog) Present(number uint64, trustLast bool) (*Presence, error) {
	p := new(Presence)
	return p, c.withFile(number, func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		isWhole := func(s slot) bool {
			offset, bytes := s.tail()
			return s.entrySize() > 0 && offset+bytes <= info.Size()
		}
		if trustLast {
			if last, err := c.readSlots(file, (number+1)*EntriesPerFile-1, 1); err != nil {
				return err
			} else if isWhole(last[0]) {
				*p = Presence(slices.Repeat([]bool{true}, EntriesPerFile))
				return nil
			}
		}
		slots, err := c.readSlots(file, number*EntriesPerFile, int(min(info.Size()/int64(c.SlotOf(number))+1, EntriesPerFile)))
		for i, s := range slots {
			p[i] = isWhole(s)
		}
		return err
	})
}

// SlotSize9 is that of the catalog's files. They are read and written as they are, until they are pruned.
func SlotSize9(g *chain.Genesis) int {
	first := g.CharterAt(1)
	return 739 + len(g.ChainID) + 64*len(first.Validators) + 89*first.MaxBlobs
}
