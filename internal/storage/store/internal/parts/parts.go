// Package parts puts the files of one store together, and checks that they belong together.
// The store, its salvage and its migration all work on one [Set]. It takes no lock.
package parts

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Set is all the parts of one store.
type Set struct {
	Genesis     *chain.Genesis
	Fuse        *folder.Fuse
	Index       *indexdb.Index
	Ledger      *ledger.Ledger
	Segments    *segfile.Segments
	Catalog     *catfile.Catalog
	HeaderFiles *hdrfile.Files
	Labels      labelfile.Labels
}

// New returns those of the store in dir. It does not touch the disk. The logger may be nil.
func New(fs vfs.FS, dir string, g *chain.Genesis, logger *slog.Logger) *Set {
	logger = cmp.Or(logger, slog.New(slog.DiscardHandler))
	s := &Set{Genesis: g, Fuse: &folder.Fuse{FS: sectors.Wrap(fs, logger, segfile.NoWait), Dir: dir, Logger: logger}}
	s.Index, s.Segments, s.Labels = indexdb.New(s.Fuse, g), segfile.New(s.Fuse), labelfile.Labels{Fuse: s.Fuse}
	s.Ledger = ledger.New(g, s.Fuse, s.Index)
	s.Catalog = catfile.New(s.Segments.Dir, s.Ledger)
	s.HeaderFiles = hdrfile.New(s.Ledger, s.Catalog)
	return s
}

// Close releases the files of a set that has been loaded. If the fuse has blown, it says why.
func (s *Set) Close() error {
	err := errors.Join(s.Segments.Roll(), s.Catalog.Close(), s.Index.Close())
	return cmp.Or(s.Fuse.Err(), err)
}

// Load opens the index and reads the state from it.
func (s *Set) Load(readOnly bool) error {
	if err := s.Segments.Cold.Load(readOnly); err != nil {
		return err
	}
	if err := s.Index.Open(readOnly); err != nil {
		return err
	}
	st, err := s.Index.LoadState()
	if err == nil {
		err = s.Index.LoadDamage()
	}
	switch {
	case err != nil:
	case st == nil:
		st = &indexdb.State{Genesis: s.Genesis.Hash(), Bounds: indexdb.Bounds{Tip: s.Genesis.Anchor(), Earliest: 1, Kept: 1}, Swept: 1}
	case st.Genesis == s.Genesis.Hash():
		err = s.Ledger.CompleteTips(st)
	case st.Tip.Height == 0 && st.Rebuild == indexdb.RebuildState{}: // It holds no block of that chain.
		st.Genesis, st.Tip, st.Backfilled = s.Genesis.Hash(), s.Genesis.Anchor(), [indexdb.MaxSpans]indexdb.Span{}
	default:
		err = s.Fuse.OtherChain(st.Genesis, s.Genesis.Hash())
	}
	switch {
	case err != nil:
	case st.Rebuild == indexdb.RebuildState{} && (st.Sequence > 0 || readOnly):
		err = s.checkVolume(st)
	case readOnly:
		err = fmt.Errorf("%w: start the node, and let it finish", folder.ErrRebuilding)
	}
	if err != nil {
		_ = s.Index.Close() // The first error says more.
		return err
	}
	s.Ledger.Show(st)
	return nil
}

// CheckIndexFormat fails only if there is an index in a format that this release does not know.
func (s *Set) CheckIndexFormat() error {
	probe := New(s.Fuse.FS, s.Fuse.Dir, s.Genesis, nil) // It logs nothing.
	switch err := probe.Load(true); {
	case err == nil:
		return probe.Close()
	case errors.Is(err, diskerr.ErrFormat):
		return err
	}
	return nil
}
