package backup

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// copier writes files durably, for a backup or a restore.
type copier struct {
	ctx     context.Context
	fs      vfs.FS
	report  func(bytes int64) // may be nil
	buffer  []byte
	folders map[string]bool // in which names have been made
}

func newCopier(ctx context.Context, fs vfs.FS, report func(int64)) copier {
	return copier{ctx, fs, report, make([]byte, 256<<10), map[string]bool{}}
}

// fill makes a new file, and syncs its contents. It returns their size and checksum.
func (c *copier) fill(path string, from io.Reader) (file, error) {
	out, err := c.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return file{}, err
	}
	f, err := c.pour(out, from)
	if err == nil {
		err = out.Sync()
	}
	return f, errors.Join(err, out.Close())
}

func (c *copier) pour(to io.Writer, from io.Reader) (f file, _ error) {
	for {
		n, errRead := from.Read(c.buffer)
		if n > 0 {
			f.Size, f.Checksum = f.Size+int64(n), crc32.Update(f.Checksum, castagnoli, c.buffer[:n]) // The write may change the buffer.
			if _, err := to.Write(c.buffer[:n]); err != nil {
				return f, err
			}
			if c.report != nil {
				c.report(int64(n))
			}
		}
		if errors.Is(errRead, io.EOF) {
			return f, nil
		} else if err := cmp.Or(errRead, c.ctx.Err()); err != nil {
			return f, err
		}
	}
}

// makeParent makes the folder of a file, and notes it for [copier.syncFolders].
func (c *copier) makeParent(path string) error {
	folder := c.fs.PathDir(path)
	if c.folders[folder] {
		return nil
	}
	err := durable.MkdirAll(c.fs, folder)
	if err == nil {
		c.folders[folder] = true
	}
	return err
}

// syncFolders makes the names of all files so far durable.
func (c *copier) syncFolders() error {
	for _, folder := range slices.Sorted(maps.Keys(c.folders)) {
		if err := durable.SyncDir(c.fs, folder); err != nil {
			return err
		}
	}
	return nil
}
