// Package wal is a small write-ahead log that can tell a torn tail from damage.
//
// Every append is one frame and is synced before the next begins, so a power
// cut can tear only the last frame, which nobody was told is durable. Any other
// bad frame means that the log has lost something it promised to keep.
package wal

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/sectors"
)

// ErrDamaged is returned by [Log.Append] until a damaged log has been rewritten.
var ErrDamaged = errors.New("the write-ahead log is damaged and must be rewritten")

// Log is one log file. It is read whole when opened, so its owner keeps it
// small with [Log.Rewrite]. It is not safe for concurrent use.
type Log struct {
	fs      vfs.FS
	path    string
	file    vfs.File
	size    int
	damaged bool
	created bool
	failure error
}

// Open returns the log at path and its frames, oldest first, all of them
// durable. A missing log is created, and a torn last frame is dropped. If
// [Log.Damaged], the frames are those before the damage and the file is left as
// it is, so that the damage is still known after another crash.
func Open(fs vfs.FS, path string) (*Log, [][]byte, error) {
	l := &Log{fs: fs, path: path}
	var frames [][]byte
	data, hasBadSector, err := readLog(fs, path)
	switch {
	case err == nil:
		frames, l.damaged = decodeLog(data)
		l.size, l.damaged = len(data), l.damaged || hasBadSector
	case errors.Is(err, os.ErrNotExist):
		l.created = true
	default:
		return nil, nil, err
	}
	if l.damaged {
		return l, frames, nil
	}
	// What was just read may exist only in the page cache, where after a failed
	// fsync another fsync would not save it. So it is written anew.
	if err := durable.MkdirAll(fs, fs.PathDir(path)); err != nil {
		return nil, nil, l.fail(err)
	}
	if err := l.replace(frames); err != nil {
		return nil, nil, err
	}
	return l, frames, nil
}

// Verify reads a log that is not open and changes nothing. It returns
// [ErrDamaged] if [Open] would find damage.
func Verify(fs vfs.FS, path string) error {
	data, hasBadSector, err := readLog(fs, path)
	if err != nil {
		return err
	}
	if _, damaged := decodeLog(data); damaged || hasBadSector {
		return ErrDamaged
	}
	return nil
}

// Read returns the frames that [Open] would, and changes nothing.
func Read(fs vfs.FS, path string) ([][]byte, error) {
	data, _, err := readLog(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	frames, _ := decodeLog(data)
	return frames, err
}

// readLog returns a log's bytes. One that cannot be read, or is in another
// release's format, is not damaged: it must not be rewritten. One with a bad sector
// is damaged wherever that lies, though zeros at its end look like a torn frame.
func readLog(fs vfs.FS, path string) (data []byte, hasBadSector bool, err error) {
	data, hasBadSector, err = sectors.ReadFile(fs, path)
	if name, ok := formatOf(data); err == nil && ok && name != magic {
		err = fmt.Errorf("%w %q", diskerr.ErrFormat, name)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, fmt.Errorf("cannot read %s: %w", path, diskerr.Explain(err))
	}
	return data, hasBadSector, err
}

// Damaged reports whether frames that were once durable have been lost.
func (l *Log) Damaged() bool { return l.damaged }

// Created reports whether [Open] found no log, not even an empty one.
func (l *Log) Created() bool { return l.created }

// Size returns the length of the file in bytes.
func (l *Log) Size() int64 { return int64(l.size) }

// Append adds a frame, durably. After a failed write every later one fails too.
func (l *Log) Append(frame []byte) error {
	switch {
	case l.failure != nil:
		return l.failure
	case l.damaged:
		return ErrDamaged
	}
	n, err := l.file.Write(encodeFrame(frame, l.size))
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return l.fail(err)
	}
	l.size += n
	return nil
}

// Rewrite atomically and durably replaces all frames, and any damage, with one frame.
func (l *Log) Rewrite(frame []byte) error {
	if l.failure != nil {
		return l.failure
	}
	return l.replace([][]byte{frame})
}

func (l *Log) replace(frames [][]byte) error {
	contents := encodeLog(frames)
	err := l.closeFile()
	if err == nil {
		l.file, err = durable.Replace(l.fs, l.path, contents)
	}
	if err != nil {
		return l.fail(err)
	}
	l.size, l.damaged = len(contents), false
	return nil
}

// Close releases the file. It writes nothing.
func (l *Log) Close() error {
	l.failure = fmt.Errorf("the write-ahead log: %w", os.ErrClosed)
	return l.closeFile()
}

func (l *Log) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (l *Log) fail(err error) error {
	l.failure = fmt.Errorf("cannot write %s: %w", l.path, diskerr.Explain(err))
	return l.failure
}
