package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// ErrShorter means that the options would delete blobs that the store was set to keep.
var ErrShorter = errors.New("this node was set to keep blobs for longer than it is now")

func (s *Store) ownLabel() labelfile.Label {
	if s.options.Archive {
		return labelfile.Label{Genesis: s.genesis.Hash(), Window: labelfile.ForGood}
	}
	return labelfile.Label{Genesis: s.genesis.Hash(), Window: s.window()}
}

// writeLabel records the chain and the window of this start. It keeps a cut while the index is being rebuilt, and so has not recorded it.
func (s *Store) writeLabel() error {
	own := s.ownLabel()
	if s.rebuild.Load() != nil {
		own.Cut = s.cut
	}
	if l, err := s.labels.Read(); err != nil || l != nil && *l == own {
		return err
	}
	return s.labels.Replace(folder.Format, own)
}

// noteCut overwrites the label with the cut that this start's window makes at a tip, if that window is a shorter one.
func (s *Store) noteCut(tip chain.Hash) error {
	l, err := s.labels.Read()
	own := s.ownLabel()
	switch {
	case err != nil || s.options.Archive:
		return err
	case l == nil:
		l = &own
	case !s.outlasts(l.Window, own.Window):
		return nil
	}
	if l.Cut.Tip != tip || l.Cut.Window > own.Window {
		l.Cut = labelfile.Cut{Tip: tip, Window: own.Window}
	}
	s.cut = l.Cut
	return s.labels.Overwrite(*l)
}

// admit refuses a store that is another chain's or another release's, or that these options would
// cut short. It only reads. A store without a blob or a block has nothing to lose, and is anybody's.
func (s *Store) admit() error {
	l, err := s.labels.Read()
	if err != nil {
		return err
	}
	if l == nil {
		if err := s.parts.CheckIndexFormat(); err != nil {
			return err
		}
	}
	names, err := s.fuse.FS.List(s.segments.Dir)
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return s.fuse.ReadFailed(err)
	case !slices.ContainsFunc(names, folder.IsNumbered) && !s.mayBeUnmounted(l):
		return nil
	case l == nil && s.hasOnlyBlobs(names):
		return nil
	case l == nil:
		return s.admitUnlabelled()
	case l.Genesis != s.genesis.Hash():
		return s.fuse.OtherChain(l.Genesis, s.genesis.Hash())
	case l.Window <= s.ownLabel().Window || s.options.Shorten:
		return nil
	case l.Window == labelfile.ForGood:
		return shorter("storage.archive")
	case !s.outlasts(l.Window, s.ownLabel().Window):
		// The old window has kept no more than the chain does, unless a charter that is not known has a shorter retention.
		if _, _, err := s.boundsByCatalog(); !errors.Is(err, chain.ErrUnknownCharter) {
			return err
		}
	}
	return shorter(fmt.Sprintf("storage.keep = %q", l.Window))
}

// hasOnlyBlobs reports whether no index or catalog is left that another chain or release could use, and [salvage.Salvager.SetAside] would keep every blob.
func (s *Store) hasOnlyBlobs(names []string) bool {
	index, err := s.fuse.FS.List(s.fuse.FS.PathJoin(s.fuse.Dir, "index"))
	if err != nil && !errors.Is(err, os.ErrNotExist) || slices.ContainsFunc(index, folder.IsNumbered) {
		return false
	}
	return !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, catfile.CatalogSuffix) || folder.IsNumbered(name) && !strings.HasSuffix(name, segfile.SegmentSuffix) && !(strings.HasSuffix(name, segfile.ShelfSuffix) && s.options.Archive)
	})
}

// labelOnlyBlobs is for a store without a label. If it has only blobs, it needs one before it has an index again, or a start
// that ends in between would leave it refused. The blobs are set aside first, since only the missing label says that they must be.
func (s *Store) labelOnlyBlobs() error {
	names, err := s.fuse.FS.List(s.segments.Dir)
	if err != nil {
		return s.fuse.ReadFailed(err)
	} else if !slices.ContainsFunc(names, folder.IsNumbered) || !s.hasOnlyBlobs(names) {
		return nil
	}
	if err := s.salvage.SetAside(segfile.Location{}, 0, mostStaged(s.genesis.NewestCharter())); err != nil {
		return err
	}
	return s.writeLabel()
}

// mayBeUnmounted reports whether a store without files of blobs would get a shorter window
// although its index does not show it to be empty. Its blobs may be on a disk that comes back.
func (s *Store) mayBeUnmounted(l *labelfile.Label) bool {
	if l == nil || l.Genesis != s.genesis.Hash() || !s.outlasts(l.Window, s.ownLabel().Window) {
		return false
	}
	probe := newStore(s.fuse.FS, s.fuse.Dir, s.genesis, s.options)
	if probe.load(true) != nil {
		return true
	}
	defer probe.Close() // It has only read.
	return probe.Bounds().Tip.Height > 0
}

// admitUnlabelled asks the catalog, or else the index, what the label would have said. Every commit gives
// up all that has left the window, so if more has left this start's window, then that is a shorter one.
func (s *Store) admitUnlabelled() error {
	held, left, err := s.boundsByCatalog()
	if err == nil && held.Tip.Height == 0 {
		if err = s.load(true); errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRebuilding) {
			return fmt.Errorf("the store in %s has no label, no index and no catalog that is of this chain and this release: "+
				"check the genesis file and the release, or else move the store away", s.fuse.Dir)
		} else if err != nil {
			return err
		}
		held, left = s.Bounds(), s.Bounds()
		err = errors.Join(s.expire(&left, s.index.Brief), s.Close())
	}
	if errors.Is(err, chain.ErrUnknownCharter) { // Under those charters, all blocks but the tip may have left the window.
		left, err = Bounds{Earliest: held.Tip.Height}, nil
	}
	return cmp.Or(err, s.checkWindow(held, left))
}

// admitHeld is [Store.checkWindow] for the bounds of an index that has been read.
func (s *Store) admitHeld(held Bounds, header func(height uint64) (*chain.Brief, error)) error {
	left := held
	if err := s.expire(&left, header); err != nil {
		return err
	}
	return s.checkWindow(held, left)
}

// checkWindow refuses a start that would leave less than a store without a label holds.
func (s *Store) checkWindow(held, left Bounds) error {
	if left.Oldest() > held.Oldest() && !s.options.Shorten {
		return shorter("storage.archive or storage.keep")
	}
	return nil
}

func shorter(setting string) error {
	return fmt.Errorf("%w, and no other node may have them: put %s back, or run barge prune to delete the older blobs", ErrShorter, setting)
}

// labelInPlace names this release's format in an earlier release's label, on a disk that has no room for a new one.
// It reports whether that release now refuses the store, so that files may move to where it would not find them.
func (s *Store) labelInPlace() bool {
	l, itsFormat, err := s.labels.ReadWithFormat()
	if err != nil || l == nil || itsFormat == folder.Format {
		return err == nil
	}
	return s.labels.Overwrite(*l) == nil || s.spend(s.labelSpare()) && s.labels.Overwrite(*l) == nil
}
