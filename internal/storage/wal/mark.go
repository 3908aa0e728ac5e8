package wal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// Mark is a file in memory that has the digest of a log's frames. No backup holds it and no reboot
// leaves it, so a log that matches it has not been put back. The zero Mark matches nothing.
//
// It has two digests. They differ only during a write of the log, when a killed process may leave either.
// A short note of the log's owner follows them, padded with zeros.
type Mark struct {
	FS   vfs.FS
	Path string
}

// MaxNote is the size of the longest note.
const MaxNote = 512

type digest [sha256.Size]byte

// void is the digest of no log.
var void = digest{1}

// unproved returns what a mark has in the place of d until its log is proved. That proves nothing, but shows if the log is put back.
func (d digest) unproved() digest { return sha256.Sum256(d[:]) }

// with returns the digest of a log that has some more frames.
func (d digest) with(frames ...[]byte) digest {
	for _, frame := range frames {
		sum := sha256.Sum256(frame)
		d = sha256.Sum256(slices.Concat(d[:], sum[:]))
	}
	return d
}

// read returns the digests and the note in the mark, if there is one.
func (m Mark) read() (_ []digest, note []byte, _ error) {
	if m.FS == nil {
		return nil, nil, nil
	}
	data, err := durable.ReadFile(m.FS, m.Path)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(data) < 2*sha256.Size {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, m.explain(err)
	}
	return []digest{digest(data[:sha256.Size]), digest(data[sha256.Size:])}, data[2*sha256.Size : min(len(data), 2*sha256.Size+MaxNote)], nil
}

// Void has the mark, if there is one, match no log. Its note stays.
func (m Mark) Void() error {
	digests, note, err := m.read()
	if digests == nil {
		return err
	}
	return m.write(void, void, note)
}

// write changes the mark, or else removes it. A missing mark only costs time at the next start, but a stale one would prove an old log.
func (m Mark) write(before, after digest, note []byte) error {
	if m.FS == nil {
		return nil
	}
	data := slices.Concat(before[:], after[:], note, make([]byte, MaxNote-len(note)))
	err := m.overwrite(data)
	if errors.Is(err, os.ErrNotExist) && m.FS.MkdirAll(m.FS.PathDir(m.Path), 0o700) == nil { // A logout can empty /dev/shm.
		err = m.overwrite(data)
	}
	if err != nil {
		if removal := m.FS.Remove(m.Path); removal != nil && !errors.Is(removal, os.ErrNotExist) {
			return m.explain(err)
		}
	}
	return nil
}

// overwrite is one call that changes one page, so a killed process leaves all of it or none.
func (m Mark) overwrite(data []byte) error {
	file, err := m.FS.OpenReadWrite(m.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func (m Mark) explain(err error) error {
	return fmt.Errorf("cannot use the mark %s: %w", m.Path, err)
}
