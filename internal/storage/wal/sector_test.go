package wal

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badPage is a disk on which one page of a file cannot be read until that file is replaced.
type badPage struct {
	vfs.FS
	path  string
	start int64
}

func (d *badPage) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err == nil && path == d.path {
		file = &fileWithBadPage{File: file, start: d.start}
	}
	return file, err
}

func (d *badPage) Rename(from, to string) error {
	if to == d.path {
		d.path = ""
	}
	return d.FS.Rename(from, to)
}

type fileWithBadPage struct {
	vfs.File
	start, position int64
}

func (f *fileWithBadPage) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *fileWithBadPage) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n > 0 && offset < f.start+4096 && offset+int64(n) > f.start {
		return 0, syscall.EIO
	}
	return n, err
}

func TestACopyWithABadSectorIsDamagedAndIsReplacedByTheOther(t *testing.T) {
	for _, start := range []int64{0, 4096} { // The second page has only the end of the last frame.
		disk := &badPage{FS: vfs.NewMem(), start: start}
		var damaged bool
		config := MirrorConfig{FS: disk, Paths: [2]string{"data/first", "data/second"}, Choose: func(copies [2]Copy) (int, error) {
			damaged = copies[0].Damaged
			return 1, nil
		}}
		m, _, err := OpenMirror(config)
		if err != nil {
			t.Fatal(err)
		}
		frame := bytes.Repeat([]byte{7}, 3000)
		if err := errors.Join(m.Append(frame), m.Append(frame), m.Close()); err != nil {
			t.Fatal(err)
		}
		disk.path = config.Paths[0]
		if err := Verify(disk, config.Paths[0]); !errors.Is(err, ErrDamaged) {
			t.Errorf("with byte %d bad, Verify says %v", start, err)
		}
		m, frames, err := OpenMirror(config)
		if err != nil || !damaged || len(frames) != 2 {
			t.Fatalf("with byte %d bad it has %d frames; damaged: %v: %v", start, len(frames), damaged, err)
		}
		if err := errors.Join(m.Close(), Verify(disk, config.Paths[0])); err != nil {
			t.Error(err)
		}
	}
}
