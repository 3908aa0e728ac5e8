package attestdir

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const sectorBytes = 4096

// badSector is a disk on which the second sector of a file fails until all of it is written.
type badSector struct {
	vfs.FS
	isBad *atomic.Bool
}

type badFile struct {
	vfs.File
	isBad    *atomic.Bool
	position int64
}

func (d badSector) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return &badFile{File: file, isBad: d.isBad}, err
}

func (d badSector) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return &badFile{File: file, isBad: d.isBad}, err
}

func (f *badFile) spoils(p []byte, offset int64) bool {
	return f.isBad.Load() && offset < 2*sectorBytes && offset+int64(len(p)) > sectorBytes
}

func (f *badFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *badFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.spoils(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f *badFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset <= sectorBytes && offset+int64(len(p)) >= 2*sectorBytes {
		f.isBad.Store(false)
	}
	if f.spoils(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}

func TestABadSectorIsFoundAndCostsOnlyItsOwnSlots(t *testing.T) {
	disk := badSector{vfs.NewMem(), new(atomic.Bool)}
	s := NewSlots(disk, "slots")
	put := func(height uint64) {
		t.Helper()
		_ = s.Put(Entry{Attestation: chain.Attestation{Height: height, Signers: chain.Set{1}}})
		if err := s.Flush(); err != nil {
			t.Fatalf("slot %d: %v", height, err)
		}
	}
	for _, bad := range []bool{true, false} {
		for height := uint64(1); height < slotsPerFile; height++ {
			put(height)
		}
		disk.isBad.CompareAndSwap(false, bad)
		if paths, err := Damaged(disk, "slots"); (len(paths) == 1) != bad || err != nil {
			t.Errorf("with a bad sector %t, it finds %v, %v", bad, paths, err)
		}
		if lost := slotsPerFile - 1 - len(s.Read(1, slotsPerFile-1)); (lost > 0) != bad || lost > sectorBytes/slotSize+2 {
			t.Errorf("with a bad sector %t, it lacks %d slots", bad, lost)
		}
	}
}

// cutWithinASlot returns the damage that is found once the first of two files has been cut to a size.
func cutWithinASlot(t *testing.T, size int) []string {
	disk := vfs.NewMem()
	s := NewSlots(disk, "slots")
	for height := uint64(1); height < slotsPerFile+3; height++ {
		_ = s.Put(Entry{Attestation: chain.Attestation{Height: height, Signers: chain.Set{1}}})
	}
	errFlush := s.Flush()
	path, _ := s.place(1)
	data, errRead := durable.ReadFile(disk, path)
	file, errWrite := durable.Replace(disk, path, data[:size])
	paths, err := Damaged(disk, "slots")
	if err = errors.Join(errFlush, errRead, errWrite, err); err != nil {
		t.Fatal(err)
	}
	file.Close()
	return paths
}

// No start mends that, if the peers have pruned the slot meanwhile.
func TestWhatAFullDiskHasCutShortIsNoDamage(t *testing.T) {
	if paths := cutWithinASlot(t, 10*sectorBytes); len(paths) > 0 {
		t.Errorf("it finds %v", paths)
	}
}
