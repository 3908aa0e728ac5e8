package store

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/migration"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

var errReadOnly = errors.New("the store was opened only to be read")

// OpenToRead opens the store in dir without creating, migrating, repairing or pruning anything. Every write to it fails.
func OpenToRead(fs vfs.FS, dir string, g *chain.Genesis, options Options) (*Store, error) {
	s := newStore(fs, dir, g, options)
	l, itsFormat, errLabel := s.labels.ReadWithFormat()
	blank, err := s.isBlank()
	switch err = cmp.Or(errLabel, err); {
	case err != nil:
	case (l == nil || itsFormat == labelfile.Leaving4) && !blank && migration.OpenIndex4(s.parts):
		err = migration.Read4(s.parts)
	case itsFormat == labelfile.Leaving4:
		err = labelfile.ErrLeaving4
	case blank:
		s, err = Open(vfs.NewMem(), "store", g, Options{})
	default:
		err = s.load(true)
	}
	if err != nil {
		return nil, err
	}
	s.readOnly = true
	s.recent.reset(s.Bounds().Tip)
	s.recallCharters()
	return s, nil
}

// isBlank reports whether the store has no file of blobs, of headers or of an index.
func (s *Store) isBlank() (bool, error) {
	for _, path := range Folders(s.fuse.FS, s.fuse.Dir) {
		if names, err := s.fuse.FS.List(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, s.fuse.ReadFailed(err)
		} else if slices.ContainsFunc(names, folder.IsNumbered) {
			return false, nil
		}
	}
	return true, nil
}

// LastCataloged returns the commit at which a closed store would end if its index were rebuilt, or nil. It changes nothing.
func LastCataloged(fs vfs.FS, dir string, g *chain.Genesis) (*chain.Proof, error) {
	top, err := newStore(fs, dir, g, Options{}).catalog.Last(0)
	if top == nil {
		return nil, err
	}
	return &top.Proof, nil
}

// FindStaged lets [Store.StagedRow] answer for a store that was opened only to be read. It reads all that follows the last commit.
func (s *Store) FindStaged() error {
	numbers, err := s.segments.List()
	if err != nil {
		return err
	}
	staging := s.ledger.State().Staging
	s.staged.reset(staging)
	for _, from := range segfile.StartsFrom(staging, numbers) {
		if s.segments.IsCold(from.Segment) {
			continue
		}
		if err := s.segments.Scan(from, func(at segfile.Location, r segfile.Record) error {
			s.staged.add(s.genesis.NewestCharter(), at, r)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
