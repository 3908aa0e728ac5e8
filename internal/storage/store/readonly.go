package store

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

var errReadOnly = errors.New("the store was opened only to be read")

// OpenToRead opens the store in dir without creating, migrating, repairing or pruning anything. Every write to it fails.
func OpenToRead(fs vfs.FS, dir string, g *chain.Genesis, options Options) (*Store, error) {
	s := newStore(fs, dir, g, options)
	l, itsFormat, errLabel := s.readLabelAndFormat()
	blank, err := s.isBlank()
	switch err = cmp.Or(errLabel, err); {
	case err != nil:
	case (l == nil || itsFormat == leaving4) && !blank && s.openIndex4():
		err = s.read4()
	case itsFormat == leaving4:
		err = errLeaving4
	case blank:
		s, err = Open(vfs.NewMem(), "store", g, Options{})
	default:
		err = s.load(true)
	}
	if err != nil {
		return nil, err
	}
	s.readOnly = true
	s.recallCharters()
	return s, nil
}

// isBlank reports whether the store has no file of blobs, of headers or of an index.
func (s *Store) isBlank() (bool, error) {
	for _, folder := range Folders(s.fuse.fs, s.fuse.dir) {
		if names, err := s.fuse.fs.List(folder); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, s.fuse.readFailed(err)
		} else if slices.ContainsFunc(names, isNumbered) {
			return false, nil
		}
	}
	return true, nil
}

// lockless keeps Pebble from writing its lock file when it only reads. A reader holds the lock of the home.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// LastCataloged returns the commit at which a closed store would end if its index were rebuilt, or nil. It changes nothing.
func LastCataloged(fs vfs.FS, dir string, g *chain.Genesis) (*chain.Proof, error) {
	top, err := newStore(fs, dir, g, Options{}).catalog.last(0)
	if top == nil {
		return nil, err
	}
	return &top.Proof, nil
}
