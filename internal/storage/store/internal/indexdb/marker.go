package indexdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// WitnessFile, beside the index, is that of the [marker].
const WitnessFile = "witness"

// marker remembers, outside the index, a batch that the index made durable:
//
//	sequence u64 | ^sequence u64
//
// It is not synced. After a power cut it may be behind or unreadable, but it
// is never ahead of an index that is whole.
type marker struct {
	fs   vfs.FS
	path string
	file vfs.File
}

// check fails if a batch later than sequence was once durable.
func (w *marker) check(sequence uint64) error {
	data, err := durable.ReadFile(w.fs, w.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(data) < 16 {
		return nil
	}
	if seen := binary.BigEndian.Uint64(data); seen == ^binary.BigEndian.Uint64(data[8:]) && seen > sequence {
		return fmt.Errorf("it ends at batch %d, but batch %d was durable", sequence, seen)
	}
	return nil
}

func (w *marker) note(sequence uint64) (err error) {
	if w.file == nil {
		if w.file, err = w.fs.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	_, err = w.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, sequence), ^sequence), 0)
	return err
}

func (w *marker) close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
