// Package labelfile is what a store says of itself outside its index: its format, its chain and its retention.
package labelfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// The label says whose a store is, and for how long it keeps blobs. It lies outside
// the index and is read first, so a start that is a mistake changes no byte.
//
//	format's name | genesis hash 32 | window i64 | cut: block hash 32, window i64 | CRC-32C of all that u32
const Name = "label"

// ForGood is the window of an archive.
const ForGood = time.Duration(math.MaxInt64)

type Label struct {
	Genesis chain.Hash
	Window  time.Duration
	Cut     Cut
}

// Cut says that blobs were deleted by a shorter window, as of some tip, before the index could record it.
// They stay expired under any window. The label has a place for it, since a full disk has no room for more.
type Cut struct {
	Tip    chain.Hash
	Window time.Duration
}

// IsAt goes by as much of the hash as the tally has.
func (c Cut) IsAt(tip chain.Hash) bool { return c.Window > 0 && [8]byte(c.Tip[:]) == [8]byte(tip[:]) }

func (l Label) encode(format string) []byte {
	data, _ := binary.Append([]byte(format), binary.BigEndian, l) // It fails only for types of no fixed size.
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, folder.Castagnoli))
}

// The names that earlier formats have in a label.
const (
	// Format9 is that of b930fe78.
	Format9 = "barge.store.9"
	// Leaving4 says that the migration from format 4, which has no label, is under way.
	Leaving4 = "barge.store.4, being migrated"
)

// ErrLeaving4 is why such a store cannot be read.
var ErrLeaving4 = errors.New("the store's migration is unfinished: start the node, and let it finish")

// Labels reads and writes the label and the tally of the store that a fuse guards.
type Labels struct{ Fuse *folder.Fuse }

// Read returns nil if the label is missing or damaged.
func (f Labels) Read() (*Label, error) {
	l, itsFormat, err := f.ReadWithFormat()
	if itsFormat == Leaving4 {
		return nil, ErrLeaving4
	}
	return l, err
}

// ReadWithFormat is [Labels.Read], and also returns the name of the label's format, which may be an earlier one.
func (f Labels) ReadWithFormat() (l *Label, itsFormat string, err error) {
	data, err := durable.ReadFile(f.Fuse.FS, f.Fuse.FS.PathJoin(f.Fuse.Dir, Name))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, "", f.Fuse.ReadFailed(err)
	}
	end := len(data) - crc32.Size
	if end <= 0 || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], folder.Castagnoli) {
		return nil, "", nil
	}
	for _, name := range []string{folder.Format, folder.Format10, Format9, Leaving4} {
		if l = new(Label); folder.DecodeNamed(data[:end], name, l) {
			return l, name, nil
		}
	}
	return nil, "", f.Fuse.ReadFailed(fmt.Errorf("%w of its label, which is not %s or an earlier one", diskerr.ErrFormat, folder.Format))
}

// Check reports a label that the next start will have to write again.
func (f Labels) Check() error {
	if l, err := f.Read(); err != nil || l != nil {
		return err
	}
	return fmt.Errorf("the store's label: %w", folder.ErrDamaged)
}

// Replace durably writes a label that names a format.
func (f Labels) Replace(format string, l Label) error {
	file, err := durable.Replace(f.Fuse.FS, f.Fuse.FS.PathJoin(f.Fuse.Dir, Name), l.encode(format))
	if err == nil {
		err = file.Close()
	}
	return f.Fuse.WriteFailed(err)
}

// Overwrite changes it in place, for a disk that has no room for another file.
func (f Labels) Overwrite(l Label) error {
	file, err := f.Fuse.FS.OpenReadWrite(f.Fuse.FS.PathJoin(f.Fuse.Dir, Name), vfs.WriteCategoryUnspecified)
	if err == nil {
		if _, err = file.WriteAt(l.encode(folder.Format), 0); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil { // The fuse stays whole, since room may still be made.
		return fmt.Errorf("%w in %s: %w", folder.ErrWrite, f.Fuse.Dir, diskerr.Explain(err))
	}
	return nil
}
