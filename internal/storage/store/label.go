package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// The label says whose a store is, and for how long it keeps blobs. It lies outside
// the index and is read first, so a start that is a mistake changes no byte.
//
//	format's name | genesis hash 32 | window i64 | cut: block hash 32, window i64 | CRC-32C of all that u32
const labelFile = "label"

// forGood is the window of an archive.
const forGood = time.Duration(math.MaxInt64)

// ErrShorter means that the options would delete blobs that the store was set to keep.
var ErrShorter = errors.New("this node was set to keep blobs for longer than it is now")

type label struct {
	Genesis chain.Hash
	Window  time.Duration
	Cut     cut
}

// cut says that blobs were deleted by a shorter window, as of some tip, before the index could record it.
// They stay expired under any window. The label has a place for it, since a full disk has no room for more.
type cut struct {
	Tip    chain.Hash
	Window time.Duration
}

// isAt goes by as much of the hash as the tally has.
func (c cut) isAt(tip chain.Hash) bool { return c.Window > 0 && [8]byte(c.Tip[:]) == [8]byte(tip[:]) }

func (s *Store) ownLabel() label {
	if s.options.Archive {
		return label{Genesis: s.genesis.Hash(), Window: forGood}
	}
	return label{Genesis: s.genesis.Hash(), Window: s.window()}
}

func (l label) encode(format string) []byte {
	data, _ := binary.Append([]byte(format), binary.BigEndian, l) // It fails only for types of no fixed size.
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// readLabel returns nil if the label is missing or damaged.
func (s *Store) readLabel() (*label, error) {
	l, itsFormat, err := s.readLabelAndFormat()
	if itsFormat == leaving4 {
		return nil, errLeaving4
	}
	return l, err
}

func (s *Store) readLabelAndFormat() (l *label, itsFormat string, err error) {
	data, err := durable.ReadFile(s.fuse.fs, s.fuse.fs.PathJoin(s.fuse.dir, labelFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, "", s.fuse.readFailed(err)
	}
	end := len(data) - crc32.Size
	if end <= 0 || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return nil, "", nil
	}
	for _, name := range []string{format, format9, leaving4} {
		if l = new(label); decodeNamed(data[:end], name, l) {
			return l, name, nil
		}
	}
	return nil, "", s.fuse.readFailed(fmt.Errorf("%w of its label, which is neither %s nor %s", diskerr.ErrFormat, format, format9))
}

// checkLabel reports a label that the next start will have to write again.
func (s *Store) checkLabel() error {
	if l, err := s.readLabel(); err != nil || l != nil {
		return err
	}
	return fmt.Errorf("the store's label: %w", ErrDamaged)
}

// writeLabel records the chain and the window of this start. It keeps a cut while the index is being rebuilt, and so has not recorded it.
func (s *Store) writeLabel() error {
	own := s.ownLabel()
	if s.rebuild.Load() != nil {
		own.Cut = s.cut
	}
	if l, err := s.readLabel(); err != nil || l != nil && *l == own {
		return err
	}
	return s.replaceLabel(format, own)
}

func (s *Store) replaceLabel(format string, l label) error {
	file, err := durable.Replace(s.fuse.fs, s.fuse.fs.PathJoin(s.fuse.dir, labelFile), l.encode(format))
	if err == nil {
		err = file.Close()
	}
	return s.fuse.writeFailed(err)
}

// noteCut overwrites the label with the cut that this start's window makes at a tip, if that window is a shorter one.
func (s *Store) noteCut(tip chain.Hash) error {
	l, err := s.readLabel()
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
		l.Cut = cut{tip, own.Window}
	}
	s.cut = l.Cut
	file, err := s.fuse.fs.OpenReadWrite(s.fuse.fs.PathJoin(s.fuse.dir, labelFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		if _, err = file.WriteAt(l.encode(format), 0); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil { // The fuse stays whole, since room may still be made.
		return fmt.Errorf("%w in %s: %w", ErrWrite, s.fuse.dir, diskerr.Explain(err))
	}
	return nil
}

// admit refuses a store that is another chain's or another release's, or that these options would
// cut short. It only reads. A store without a blob or a block has nothing to lose, and is anybody's.
func (s *Store) admit() error {
	l, err := s.readLabel()
	if err != nil {
		return err
	}
	if l == nil {
		if err := s.checkIndexFormat(); err != nil {
			return err
		}
	}
	names, err := s.fuse.fs.List(s.segments.dir)
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return s.fuse.readFailed(err)
	case !slices.ContainsFunc(names, isNumbered) && !s.mayBeUnmounted(l):
		return nil
	case l == nil && s.hasOnlyBlobs(names):
		return nil
	case l == nil:
		return s.admitUnlabelled()
	case l.Genesis != s.genesis.Hash():
		return s.otherChain(l.Genesis)
	case l.Window <= s.ownLabel().Window || s.options.Shorten:
		return nil
	case l.Window == forGood:
		return shorter("storage.archive")
	case !s.outlasts(l.Window, s.ownLabel().Window):
		// The old window has kept no more than the chain does, unless a charter that is not known has a shorter retention.
		if _, _, err := s.boundsByCatalog(); !errors.Is(err, chain.ErrUnknownCharter) {
			return err
		}
	}
	return shorter(fmt.Sprintf("storage.keep = %q", l.Window))
}

// hasOnlyBlobs reports whether no index or catalog is left that another chain or release could use, and [Store.setAside] would keep every blob.
func (s *Store) hasOnlyBlobs(names []string) bool {
	index, err := s.fuse.fs.List(s.fuse.fs.PathJoin(s.fuse.dir, "index"))
	if err != nil && !errors.Is(err, os.ErrNotExist) || slices.ContainsFunc(index, isNumbered) {
		return false
	}
	return !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, catalogSuffix) || isNumbered(name) && !strings.HasSuffix(name, segmentSuffix) && !(strings.HasSuffix(name, shelfSuffix) && s.options.Archive)
	})
}

// labelOnlyBlobs is for a store without a label. If it has only blobs, it needs one before it has an index again, or a start
// that ends in between would leave it refused. The blobs are set aside first, since only the missing label says that they must be.
func (s *Store) labelOnlyBlobs() error {
	names, err := s.fuse.fs.List(s.segments.dir)
	if err != nil {
		return s.fuse.readFailed(err)
	} else if !slices.ContainsFunc(names, isNumbered) || !s.hasOnlyBlobs(names) {
		return nil
	}
	if err := s.setAside(location{}, 0); err != nil {
		return err
	}
	return s.writeLabel()
}

// checkIndexFormat fails only if there is an index in a format that this release does not know.
func (s *Store) checkIndexFormat() error {
	probe := newStore(s.fuse.fs, s.fuse.dir, s.genesis, Options{}) // It logs nothing.
	switch err := probe.load(true); {
	case err == nil:
		return probe.Close()
	case errors.Is(err, diskerr.ErrFormat):
		return err
	}
	return nil
}

// mayBeUnmounted reports whether a store without files of blobs would get a shorter window
// although its index does not show it to be empty. Its blobs may be on a disk that comes back.
func (s *Store) mayBeUnmounted(l *label) bool {
	if l == nil || l.Genesis != s.genesis.Hash() || !s.outlasts(l.Window, s.ownLabel().Window) {
		return false
	}
	probe := newStore(s.fuse.fs, s.fuse.dir, s.genesis, s.options)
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
				"check the genesis file and the release, or else move the store away", s.fuse.dir)
		} else if err != nil {
			return err
		}
		held, left = s.Bounds(), s.Bounds()
		err = errors.Join(s.expire(&left, s.index.brief), s.Close())
	}
	if errors.Is(err, chain.ErrUnknownCharter) { // Under those charters, all blocks but the tip may have left the window.
		left, err = Bounds{Earliest: held.Tip.Height}, nil
	}
	return cmp.Or(err, s.checkWindow(held, left))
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

func (s *Store) otherChain(genesis chain.Hash) error {
	return fmt.Errorf("%w: %s was made for genesis %s, not %s; use that genesis file, or another home",
		ErrOtherChain, s.fuse.dir, genesis, s.genesis.Hash())
}
