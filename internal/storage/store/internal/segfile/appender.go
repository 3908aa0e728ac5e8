package segfile

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// PageSize is a multiple of every alignment that a direct write needs.
	PageSize = 4096
	// minDirect is the size from which an append passes the page cache by: see journal/store-at-size.md.
	// Smaller ones cost little, and readers find them in memory.
	minDirect = 1 << 20
	// Records are gathered into writes of about these sizes. The first stays in a core's cache.
	GatherBuffered, GatherDirect = 32 << 10, 4 << 20
)

// appender writes the records of the active segment. Each byte is copied once, since a vfs.File
// may change what it is given and a direct write needs aligned memory.
type appender struct {
	file     vfs.File
	direct   *os.File // the same file, once a large append has opened it
	Buffered bool     // It cannot be opened so.
	memory   []byte
}

// write appends records at an offset, which is the file's end.
func (a *appender) write(offset int64, records []Record) error {
	total := 0
	for _, r := range records {
		total += r.Size()
	}
	if total >= minDirect && a.direct == nil && !a.Buffered {
		a.direct = openDirect(a.file)
		a.Buffered = a.direct == nil
	}
	gather := GatherBuffered
	if total >= minDirect && !a.Buffered {
		gather = GatherDirect
	}
	for len(records) > 0 {
		count, size := 0, 0
		for ; count < len(records) && size < gather; count++ {
			size += records[count].Size()
		}
		data := a.buffer(offset, size)
		for _, r := range records[:count] {
			data = append(append(data, r.Head[:]...), r.Body...)
		}
		if err := a.flush(offset, data, gather == GatherDirect); err != nil {
			return err
		}
		offset, records = offset+int64(size), records[count:]
	}
	return nil
}

// buffer returns room that lies in its pages as the offset does in the file's.
func (a *appender) buffer(offset int64, size int) []byte {
	if len(a.memory) < size+PageSize {
		a.memory = make([]byte, size+size/4+PageSize)
	}
	start := (uintptr(offset) - uintptr(unsafe.Pointer(unsafe.SliceData(a.memory)))) % PageSize
	return a.memory[start:start]
}

// flush writes whole pages directly, and the parts of pages at either end through the cache.
func (a *appender) flush(offset int64, data []byte, direct bool) error {
	first := min(int(-offset&(PageSize-1)), len(data))
	last := first + (len(data)-first)&^(PageSize-1)
	if direct && first < last {
		_, err := a.direct.WriteAt(data[first:last], offset+int64(first))
		if a.Buffered = errors.Is(err, syscall.EINVAL); !a.Buffered { // Some file systems refuse only the write.
			if err == nil {
				_, err = a.file.WriteAt(data[:first], offset)
			}
			if err == nil {
				_, err = a.file.WriteAt(data[last:], offset+int64(last))
			}
			return err
		}
	}
	_, err := a.file.WriteAt(data, offset)
	return err
}

// close keeps the memory for the next file.
func (a *appender) close() error {
	err := a.file.Close()
	if a.direct != nil {
		err = errors.Join(err, a.direct.Close())
	}
	*a = appender{memory: a.memory}
	return err
}
