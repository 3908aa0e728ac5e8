package migration

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

var errNotWhole4 = errors.New("has format 4, and its index is not whole: run the release that wrote it until it has rebuilt the index, and then upgrade")

func (m *migration4) notWhole() error {
	return fmt.Errorf("the store in %s %w", m.Fuse.Dir, errNotWhole4)
}

func (m *migration4) hasCopy() (bool, error) {
	_, err := m.fs.Stat(m.path(IndexCopy))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, m.Fuse.ReadFailed(err)
	}
	return err == nil, nil
}

// renewCopy replaces the copy that an interrupted migration has left, since the old release may have run meanwhile.
// That copy is used only if the old index is gone, and no catalog shows that a block has been committed since.
func (m *migration4) renewCopy(left *labelfile.Label) (*labelfile.Label, error) {
	l, unusable := m.copyIndex()
	if l != nil || unusable != nil && !errors.Is(unusable, errNotWhole4) {
		return l, unusable
	}
	if has, err := m.hasCopy(); !has { // The swap is done, unless the index still has format 4.
		return left, cmp.Or(err, unusable)
	}
	if numbers, err := m.Catalog.List(); err != nil {
		return nil, m.Fuse.ReadFailed(err)
	} else if len(numbers) > 0 {
		return nil, m.notWhole()
	}
	return left, nil
}

// swapIndex puts the copy in the index's place. Neither is ever half there and taken for whole.
func (m *migration4) swapIndex() error {
	if has, err := m.hasCopy(); !has {
		return err
	}
	err := m.setAside("index")
	if errors.Is(err, syscall.EBUSY) { // It is a volume of its own.
		if err = m.refillIndex(); err == nil {
			err = m.setAside(IndexCopy)
		}
	} else if err == nil || errors.Is(err, os.ErrNotExist) {
		err = m.move(IndexCopy, "index")
	}
	if err == nil {
		err = m.fs.RemoveAll(m.path(indexdb.UnusedIndex))
	}
	return m.Fuse.WriteFailed(err)
}

func (m *migration4) setAside(name string) error {
	if err := m.fs.RemoveAll(m.path(indexdb.UnusedIndex)); err != nil {
		return err
	}
	return m.move(name, indexdb.UnusedIndex)
}

func (m *migration4) move(from, to string) error {
	return cmp.Or(m.fs.Rename(m.path(from), m.path(to)), durable.SyncDir(m.fs, m.Fuse.Dir))
}

// refillIndex durably replaces the files of the index by those of the copy.
func (m *migration4) refillIndex() error {
	index := m.path("index")
	each := func(dir, prefix string, do func(name string) error) error {
		names, err := m.fs.List(dir)
		for _, name := range names {
			if err == nil && strings.HasPrefix(name, prefix) && name != "lost+found" {
				err = do(name)
			}
		}
		return cmp.Or(err, durable.SyncDir(m.fs, index))
	}
	for _, prefix := range []string{"MANIFEST", ""} { // Without its manifest, what is left of an index does not open.
		if err := each(index, prefix, func(name string) error { return m.fs.RemoveAll(m.fs.PathJoin(index, name)) }); err != nil {
			return err
		}
	}
	return each(m.path(IndexCopy), "", func(name string) error {
		return vfs.Copy(m.fs, m.fs.PathJoin(m.path(IndexCopy), name), m.fs.PathJoin(index, name))
	})
}
